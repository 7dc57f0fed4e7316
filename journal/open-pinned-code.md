# Open: keeping a node's code as it started

A tester of deploys found these on real nodes. No fix has been tried, and none has a test yet. All but the fourth and sixth are new with the pinning of code and the changes beside it.

1. `uv`, `cp -al` and `chown` change the ctime of a running node's libraries. Later imports are then refused, and sessions fail.
2. A tool that writes a module in the app's folder and imports it runs an earlier session's code after a restart.
3. Pinning replaces custom loaders, so beartype's checks are off.
4. Releases still mix through `sys.path.insert`, an editable finder or `pkgutil`.
5. Once the old environment is deleted, a shared tool cannot start a subprocess.
6. With its working folder deleted and its forker killed, a host exits, and a sandbox runs out of workers.
7. After a tool sets `RLIMIT_FSIZE`, `import numpy` fails.
8. The redaction of logs breaks a `StreamHandler` subclass that formats to a dict or has no stream.
