# A release that was copied in mixed with the old one

**Who found it.** A tester of known limits.

**How it showed.** One release kept a price in euros and the next in cents, and a session answered "2000 euros". Either a host's workers were replaced after the copy, or the copy came during a node's first import.

**Cause.** Only sandboxes checked the import's data files, since an audit hook would slow a host's agents for good. And a node copied its code only after the import.

**Fix.** A host watches the built-in `open` during the import, and exits if a later import would read other data. A node refuses to start if a module that its first import read differs from the copy. Copying before the import would refuse nothing, but an import may generate the code that it then loads. Data files are compared up to 64 MiB, where it was 1 MiB.

**Cost.** The app's own modules are read once more. A host does not see a file that compiled code opens.

**Test.** `tests/workflow/test_mixed_releases.py`.
