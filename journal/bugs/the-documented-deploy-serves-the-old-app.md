# The documented deploy served only the old version

**Found by** a tester who followed the manual.

**How it showed.** With `from support_v1 import app` and `newer = App(..., previous=[app])`, every node started and served version 1.

**Cause.** `load_app` took the global named `app` without looking at the others.

**Fix.** An app gives way to one in the same file that has it as previous. Two such successors are refused. `FILE:NAME` still gives exactly that
app. A failed import is now also placed at the app's own last line, and not inside a library.

**Test.** `workflow/test_loading.py`. **Cost.** None.
