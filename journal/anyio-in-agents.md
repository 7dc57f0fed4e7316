# anyio's task groups in an agent

## The problem

Pydantic AI runs each agent in an anyio task group, and the loop refused those, for the two reasons in `cancellation-like-asyncio.md`. A scope keeps its child scopes in a set, so it cancels their tasks in the order of addresses. It also cancels again at every turn of the loop, so around an `asyncio.TaskGroup` that is cleaning up, the loop never rests.

## Options

| Option | Verdict |
|---|---|
| Give `CancelScope` a hash that replays | Not built. It patches another project's class, and leaves the spin |
| Collect a scope's cancels, and apply them later in order | Not built. anyio checks a task's state just before it cancels, and a later cancel could lose an item that the task had been handed |
| **Cancel at once, and sort the wake-ups that this queued by their tasks' ages** | Chosen |
| Yield to the next entry after any long run of turns | Rejected earlier: it stalls a sound computation |
| **After 100 cancels of one task in a step, hold back only that scope's callback until the next step** | Chosen |

Both live in `replay/scopes.py`. The loop knows a scope's cancel by its message, as anyio itself does. Other agents pay one test of `None` for each turn. Sessions of earlier rules keep their order and their refusal.

## Tests

`tests/workflow/test_anyio.py` cancels 30 tasks 20 times and wants one order, replays a failed group whose eight clean-ups make calls, and has the program that used to spin.
