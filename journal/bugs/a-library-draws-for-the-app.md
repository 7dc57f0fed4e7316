# Tenants shared a temporary folder that Pydantic had made for the app

**Found by** a tester of sandboxes.

**How it showed.** With `Field(default_factory=tempfile.mkdtemp)` in settings that were made at import, one tenant's tool listed another's file.

**Cause.** A draw was judged by the nearest frame outside the standard library, which was Pydantic's.

**Fix.** It is judged by the module that is being imported. What a library draws during its own import still does not count.

**Test.** The Pydantic case of `test_tenants_do_not_share_what_the_import_draws`.

**Cost.** With several tenants, more apps have each worker run the end of their import.

**Still open.** The same tester showed that this repeats start-up code: an app that drew a `uuid4()` and then emptied its work folder lost files at each new worker (`known/test_sandboxes.py`).
A value that is each worker's own needs the code that uses it to run again, and a `uuid4()` can name a folder. Tenants' reading each other's files is the worse fault, so the rule stays, with an upgrade step.
