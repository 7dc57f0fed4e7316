# A change inside a resource was accepted, and lost at a restore

**Found by** a tester of stateful objects.

**How it showed.** A header on a client in a `cached_property`, a counter in the app's subclass of a client, and a list in a module that was loaded by path all went back to their first values. So did a file that `start` had put in a global, and `write` then skipped its work.

**Cause.** A resource that a call had made was left out with all that was in it. Also, a change that began with `self`, as in `self.api.headers[k] = v`, was taken for a change to the object, so even the import's client was not watched for it.

**Fix.** Such a resource gets an image of its own (`insides.py`) when its first-use block or its cached property ends, or else when its call does. A later change that would be saved in the import's resource is refused in this one. A global that one function opens without testing, and another uses, is refused as one that `__init__` opens already was. Where the import or a first-use block makes one too, that holds only if the function takes an argument, so that plain reconnecting goes on working.

**Rejected.** The changes could be saved, and applied when the resource is made again. But `_client = None` in a `log_out` method changes nothing in a restored process, so the old user's header would land on the next client.

**Wrong guesses.** Comparing a client's headers as `copy` sees them refused a method that only read them, because httpx notes their encoding on first use. A value in a resource now counts as changed only if it is also unequal. The first version kept every watch in one table, which would have kept a shared worker's objects alive whenever a client held its owner. The resource now holds its own watch.

**Cost.** A program that sets a header on a lazy client before each request is refused, although it lost nothing. It must make the client at import, or use `functools.cache`. This applies to rules 3 only.

**Test:** `tests/workflow/test_inside_resources.py`, and `test_a_shared_object_s_cached_resource_is_watched_and_freed_with_it`.
