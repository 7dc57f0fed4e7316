# A server must serve its pool's model

## The problem

SGLang and llama.cpp answer whatever `model` a request names. When a server of another model took one of two addresses, 15 of 30 committed replies were that model's, with no warning.
SGLang's source also shows that an adapter's bare name selects the base model, although `/v1/models` lists that name.

## Options

| Option | Why not |
|---|---|
| Compare the reply's `model` | SGLang repeats the request's, and a hosted API answers an alias with a dated name |
| Require the list to have the name, everywhere | Hosted APIs leave aliases out, and llama.cpp lists a file |
| Match names loosely, by prefix or date | A guess: `qwen-7b` and `qwen-7b-base` differ |
| Compare only with the first list | A controller that restarts forgets it, and a hosted API's list changes |
| Check only at probes | A server that keeps answering is never probed, so a swap behind a proxy would never show |
| Read the list after a reply only if it is a second old | It saves little, and leaves a second of wrong answers |

## The design

A server must list the name. Only where that cannot be asked of it is it held to its first list. One that fails gets an experiment in place of a guess:
if it refuses a made-up name and knows the real one, it chooses by name, and its list does not matter. The verdict is kept until the list changes.

SGLang's and llama.cpp's lists are read after each reply, and replies that end together share a reading. On idle real servers over loopback that took a median of 1.4 ms for SGLang and 0.5 ms for llama.cpp.
vLLM and hosted APIs refuse unknown names themselves, and pay nothing.

## What is left

An unknown server that takes any name, lists several models and has never listed the pool's, is held to its first list only until its controller restarts. A list of one model [is stored](bugs/a-restart-hid-a-change-of-model.md).
If an unknown server refuses its list with 403 or 429, the last reading stands while its replies name no new model. One that repeats the request's name could change its model unseen in that time.

## Two refusals are no proof

The first version took a refused made-up name, and any answer but 404 to the real one, for proof. A review found that a server which refuses everything for a
moment, as behind a proxy with a stale key, passes that, and its wrong list was then trusted for good. Now the real name must be answered between two refusals
of the made-up one, and SGLang and llama.cpp are not asked. That costs one more one-token request when a list changes.
