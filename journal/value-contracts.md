# Four rules for values

**The problem.** 0.4.0 listed nineteen known issues with values, and most gave a wrong answer with no error. They came from three places in which the codec guessed. It replaced a model's iterators by lists that could rewind. It counted the classes at each place of a value, to notice a union that had picked another member. And it ran each default factory under a profiler, to see whether it read the clock. Each fix there had added cases to the list.

**The decision.** Refuse by type what cannot be done exactly (`encoding/shapes.py`), in front of the same writer and reader. docs/values.md has the rules.

| option | result |
|---|---|
| A new, small codec with one comparison | In the design's prototype, 126 of 228 test values were unchanged, and 22 were silently read otherwise. Journals hold digests of the bytes, so the old codec would have had to stay beside it |
| Refuse unclear unions when the app loads | It would reject 21 of openai's 273 models, `Response` among them, and 7 of mcp's 158 |
| Refuse them only for plain JSON (chosen) | All 431 load. Those 28 cannot be a client's type |

**The bytes did not change.** 5,486 random values of random types were written as an argument, a result, an event and a prompt, and read as an agent's argument, under rules 1, 2 and 3, by 0.4.0 and by the new code. All 16,458 rows were the same, refusals included, but for the notes that counted classes, which no journal's digest covers.

**What went wrong on the way.**

- The first list refused an alias generator that reaches a `TypedDict`. That kept 43 of mcp's models from loading. A `TypedDict` is compared key by key, so a lost key is already refused, and only dataclasses are on the list now.
- The prototype refused any converted plain data if the type had an unclear union anywhere. OpenAI's client leaves integers in `float` fields, so that would refuse a real `Response`. Only the union at the place of the conversion counts now.
- A clear union is not enough. If its tags have defaults, JSON with no tag fits both records, and Pydantic takes the first. A model's reply may well leave out an optional tag. Such JSON is refused.
- The check for iterators first ran after notes were applied, and applying them serializes the value. A validator's endless iterator then hung the test. It runs straight after the read.
- A client's dict with `bytes` for a Pydantic model's field is written as base64, which the model takes as the bytes themselves. That is refused too.

**Text for bytes.** A host cannot tell Python's text from base64, so the Python client always sends an envelope, within which only a text with a `binary` note stands for bytes. A new field in the notes would have been plainer, but a 0.4.0 host refuses unknown ones during a rolling upgrade. The cost is 23 bytes and one level of nesting.

**An event's notes.** A graph whose serializer writes only names has exponentially many paths. Taking no notes below a serializer would silently lose the zones under one that merely wraps. So the walk follows the JSON, and visits a part that the JSON does not show only once.

**A repeat after a rename.** The digest of a message covered its notes, which named classes. Notes no longer name them, and the digest covers only the plain JSON, so that a new client can repeat what an old one sent. The cost is that a reused id whose value differs only in a zone or an unset field counts as a repeat, and not as a `Conflict`.

**What did not shrink.** The three files and their branches came to about 800 lines, and the rules and the [short check](simple-values.md) added about 600. The rest serves promises that stay, such as zones before validators, unset fields and long numbers, or is frozen for rules 1 and 2.
