# The exact comparison refused values that the last release carried

**Found by** a tester of clients, who ran the same programs on both releases.

| How it showed | Cause | Fix |
|---|---|---|
| A price of `Decimal("19.90")` failed its tool, and 19.99 did not. | Its model writes it as a float, and decimals are compared by their spelling. | A model's own serializer may write an equal value. An unequal one is still refused. |
| A client could not send `Box(b"a")` for `Box[bytes]`. | An instance does not know its parameter, so it was checked as `Any`. | Such fields need only keep their JSON. Not comparing them at all, my first fix, let a `__post_init__` reverse a list twice. |
| A model whose serializer adds a key got a 400. | Unknown keys are refused. | A key is taken if the model writes just that key and value. |
| A dataclass that kept its futures in a second attribute "held a chat". | Only fields were filled. | Attributes that hold no record are copied and filled too. |
| A repeated `open` or `send` was a conflict if its dict had another order. | Keys were sorted for the digest, and notes were not. | The notes' digests are added up. |
| An `open` of 60,000 rows "took over 5 s". | Stoker's own work on values was excused only inside an agent. | It is also excused in the check of a value over 256 KiB. A small value still cannot hold a worker for longer. |
| An event could not be read by a model that counts its set fields. The last release failed too. | An event's JSON has every field, and notes are applied after validators. | If it is refused, it is read without its unset fields, and kept if it writes the same JSON. |
| A `TypedDict` with a Pydantic rule lost its order. | It was built in the declared order. | It takes the order of its JSON. |

For the price I first tried to think of a way to carry the zero. Writing it as text would give an HTTP client a number for nine prices
and a string for the tenth.

**Tests.** `tests/workflow/test_clients_records.py`, `test_tool_arguments.py`, `test_large_values.py` and `tests/host/test_repeats.py`.

**Cost.** A large value can hold a worker for 45 s while it is checked, where it was 5 s.

**A test that failed now and then.** The test of large values shortens the limit to a quarter of a second. With four million other objects
in the process, one run in thirty was charged 0.8 s in a frame outside the code for values, which is what a full collection there would do. I had blamed the cap on
excused time. The test now freezes what other tests have left, and its limits are the same.
