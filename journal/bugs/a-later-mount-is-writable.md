# A volume that was mounted later was writable

**Who found it.** A tester of workspaces.

**How it showed.** A command overwrote a file on a volume that was mounted below a `readable` path after its workspace had started.

**Cause.** Bubblewrap marks only the mounts that exist as read-only, and lets later ones in.

**Fix.** Before the first command, a helper enters the jail's namespaces as their owner and makes its mounts private. If it cannot, no command runs. Watching the list of mounts would race with the command, and an outer `unshare` is forbidden where only bubblewrap may make user namespaces. A socket in `readable` can still be reached. The operator showed it, and the manual now says so.

**Cost.** One more bare Python at each start of a jail. A later volume, such as an automounter's, is not seen. One that comes in the moment between bubblewrap's start and the helper's is not covered.

**Test.** `test_a_volume_that_is_mounted_later_cannot_be_written` in `tests/workspace/test_like_bash.py`.
