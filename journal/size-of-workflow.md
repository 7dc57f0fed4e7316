# What is left in `workflow/`

The contracts took `src/stoker/workflow` from 20,400 lines to 12,743, and the aim was under 12,000. My guess was that the closed list of annotations and "state is `self`" had left several hundred lines unreachable. That was wrong. This pass removed 82 lines and left 12,661, so the aim is missed.

## What went

I read all of `encoding/`, `objects/` and `replay/`, and listed the names that nothing uses. The two codecs each had their own schemas for unknown classes, marker for bytes and pause of the collector, which they now share. A wrapper around the older codec, some helpers with one caller and a few unused members went too. I found just one line that a contract had made unreachable, which read a Pydantic dataclass's aliases.

I also measured branch coverage over 2,748 tests of workflows, formats, rehearsals and notes, with their subprocesses. In those three folders 346 statements never ran, so deleting every one would hardly have met the aim. By reading, they are refusals, stubs, and paths that an accepted program or an old snapshot can still reach.

Two untested stretches stood out: the refusals of loop rules 1 and 2, and the operators of restored sets. `test_earlier_values.py` and `test_ordered_sets.py` now cover the main ones, and both files also pass on 0.4.0's source. Those 2,748 tests never run `notes.without_overruled`'s probe, or save a log record, a flag or a library's time zone.

## What remains

| lines | where | what it is for |
|---:|---|---|
| 2,786 | `encoding/`: checked, comparing, reading, writing, records, shapes, simple, digits, nesting | A value arrives as it was sent or is refused, for every kind of record, across msgspec and Pydantic. |
| 2,468 | `replay/` | The agent's loop, its pending calls, inbox, ending and watchdog. |
| 2,169 | the top level | The API that agents use, chats, loading apps and noticing changed code. |
| 1,505 | `objects/graph/`, snapshots, constructors, and `encoding/ordered.py` | Saving `self`, and opening it after a deploy. |
| 998 | `objects/`: guard, imported, imports, surfaces, settings, leftovers, resources, commons | Refusing a call that changes anything but `self`. |
| 671 | `encoding/`: notes, zones, matching, places | Time zones and unset fields, which JSON cannot say. |
| 611 | `encoding/`: values, models, exact | The codec of loop rules 1 and 2, and the parts that today's shares with it. |
| 420 | `objects/format2/`, older | Snapshots of formats 1 to 3. |
| 408 | `encoding/`: signatures, codecs, clients, outlines | Argument lists, the choice of codec, and clients' values. |
| 372 | `objects/`: lifecycle, kinds | Constructing, calling and restoring an object. |
| 253 | `encoding/`: holes, splicing | Futures inside arguments. |

## What I kept, and why

`exact.py` (51 lines) looks like a mere shortcut for old sessions. With it switched off, a negative integer of 4,300 digits is refused where it was written before, so it decides what a journal holds.

The two `is_installed` functions and the three ways to list a record's fields look like duplicates, but they answer differently. The old codec, for one, does not know attrs classes, and must not learn to.

Each larger cut withdraws something that the docs promise. Ending support for formats 1 to 3 and loop rules 1 and 2 would remove about 900 lines, by estimate, and is the only single cut that meets the aim. Without `zones.py` and `matching.py` (253 lines), validators would not see zones, and notes would not follow sorted items. Without `splicing.py` (124), a fan-out would check a large nested future once for each call.
