# A client's `Reject` arrived as `Approve`

**Found by** a tester of clients.

**How it showed.** An agent read `Approve | Reject`, two models with the same fields and no tag. A client sent `Reject(order=7)`, and the
agent got `Approve(order=7)`. Between an agent and a tool the same value was refused. Also, `Patch(name="a", email=None)` sent under the
id of an earlier `Patch(name="a")` was taken for a repeat, and dropped.

**Cause.** The client checks a record against its own class, and the host checks the JSON against the annotation. Neither knew both. A
model with every field set had no notes, so it looked like an earlier client's repeat.

**Fix.** The client names the class of each part that is not plain data, in a note. The host refuses a value that was read as another
class of the same union (`encoding/unions.py`). A class that the annotation does not have is still read by its fields, since a client need
not share the agent's code. The same check covers enums, dates and decimals.

That puts an envelope around every record, which I had turned down before, because a host of format 2 reads an envelope as the value and
fills a dataclass with its defaults. That was already so for values with zones or unset fields, and only a line in the changelog warned of
it. Both released hosts refuse a query parameter that they do not know, so the client now adds `notes=1` to such a request.

I weighed reading the value again as the named class. The validators of the records around it would already have seen the wrong one.

**Tests.** `tests/workflow/test_clients_records.py`, the last of `tests/host/test_repeats.py` and of `tests/client/test_notes.py`.

**Cost.** About 40 bytes for each record, or for each run of them in a list. A new client cannot send records to an old host.

**What the first fix got wrong.** It gave each part a note, and refused a pair of bare names that shared any union. A tester got a `Reject`
past it in `list[Approve] | list[Reject]`, as a subclass, under a shared name, and inside a generic or a root model. A union in another
field caused false refusals, and the notes took 3.8 MB of rows over the limit of 16 MiB. The client now counts the parts of each class,
with its bases, at each place, and the host counts again wherever the annotation has a choice. That takes one note for a whole list, in
place of the 40 bytes a record above.

The next tester sent a `Push` for `ForcePush | Push`, and got the subclass, since I had counted with `isinstance`. A part now counts for
the nearest of its classes that is a member.
