# A validator's endless iterator was read for ever

**Found by** a tester of clients. It was a regression from 7b4c84e.

**How it showed.** A field was `Annotated[Iterable[str], AfterValidator(itertools.cycle)]`. Every opening of its agent filled a worker's
memory for 5 s, and was then refused.

**Cause.** Any iterator in an `Iterable` field was made a list on arrival.

**Fix.** Arrival draws at most 10,000 more items than the JSON has bytes. An iterator that goes on becomes a generator of those items and the
rest, so it loses none, and is refused if it is sent after it has been read to its end.

**What I rejected.** Listing only when a value is sent is simpler. But an agent that loops over a validator's `filter` and then passes the
model on would send it empty, with no error.

**Tests.** Those of an endless or long iterator in `tests/workflow/test_iterable_fields.py`.

**Cost.** The validator's code runs that far ahead of the agent. An endless iterator still cannot be sent, since it has no JSON.
