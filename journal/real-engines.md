# Running SGLang and vLLM without a GPU

## The problem

The `sglang` and `vllm` adapters had met only mocks, which were written from the same reading of the source as the adapters.
A mock cannot show that a page has gone. So `make test-real` now runs both engines, from their makers' wheels.

## How each runs

| | choice | why |
|---|---|---|
| vLLM's build | the PyPI wheel 0.36.0, which has GPU kernels only, with a worker of our own | conda-forge's newest listing needs CUDA and pins PyTorch 2.8, so it is far older. It was not tried |
| the worker | runs the model with `transformers`, and keeps keys and values in the scheduler's blocks | A worker that only sleeps would be shorter, but then no answer could be checked, and a wrong cache hit would pass. The same tests now run on every engine |
| SGLang's build | the PyPI wheel 1.0.1 on `torch_native`, with a placeholder `sgl_kernel` | An empty module was not enough: it imports names from it. It also imports `torchvision`, so it needs a matching pair of that and PyTorch |
| requirements | read from each wheel, less a pattern of GPU libraries | A copied list would go stale with the first upgrade |

vLLM refuses a CPU without Triton, and takes Triton for absent unless `CUDA_VISIBLE_DEVICES` is empty. With its own thread binding on
shared cores a token took 0.6 s. Unbound, on one thread and in the scheduler's process, it takes about 70 ms.

Each engine's tests take four to six minutes on two shared cores, so the servers are started once and shared.

## What the engines showed

| belief | result |
|---|---|
| SGLang counts its requests at `/get_load` | **Wrong.** 1.0.1 answers 404, so a long reply could not be told from a lost one. The adapter now reads `/v1/loads` first |
| a `max_tokens` that cannot fit is refused | True of SGLang. **vLLM 0.36 lowers it silently**, and says `length`. `ask` fails with `BadReply`, since the reply is short of the call's own limit |
| a named `tool_choice` gives arguments that fit the schema | Only with `strict: true`, on both. vLLM then ends with `stop`, and SGLang with `tool_calls` |
| llama.cpp aborts when the connection closes | Not an unstreamed reply while `/metrics` is read every 20 ms: it was still generating after 470 tokens. Read every 2 s, it aborts. The tests poll slowly |
| a reply that the engine aborts is not committed, streamed or not | Holds on both |
| salts keep caches apart, and the lowest priority starts first | Holds on both |
| work leaves a server whose scheduler is stopped or killed while its HTTP process lives | Holds on both |

Not run: a GPU, a host tier, data-parallel ranks, SGLang's pre-emption by priority, an abort between two tool calls, and two tenants through
the gateway. Salts are tested on the adapter alone.
