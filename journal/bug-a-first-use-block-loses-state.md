# A restore lost state that a first-use block touched

**Found by** a tester of the fixes to stateful objects.

**How it showed.** A block read a file and `USERS[-1]` into a dict. After a restart it ran again, and took the next call's user. A header that a method set before a block set another was gone, and so were plain words that a block had read into a dict.

**Cause.** A global that starts empty could be a block's guard, so it never counted as the object's state. A client's headers were left out whenever a block named any `headers`. Only a bare text was tested for plain words.

**Fix.** Such a global is state unless a block makes it or it holds resources. Headers are compared when a block begins and ends, and saved if other code has changed them. A dict of plain words is saved.

**Cost.** Where a file's secret is read straight in among the object's entries, the call is refused. A block that reads a changed global is no longer a first-use block, so what it makes is saved, even a table or a file's text, or refused if it cannot be. `open-objects.md` has what is still lost.

**Tests:** `test_it_is_carried_without_the_file_s_secret` and `test_a_file_s_secret_that_cannot_be_left_out_is_refused` in `tests/workflow/test_inside_resources.py`.
