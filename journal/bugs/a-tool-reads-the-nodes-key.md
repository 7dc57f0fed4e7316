# A tenant's tool could read its node's key

**Found by** the audit, and shown by a tester of the client.

**How it showed.** A plain `read_file` tool, given the key's path by a tenant, returned the key that the ledger accepts for every tenant's data.

**Cause.** Workers had the node's user and its view of the files.

**Fix.** `workflow/hiding.py`. Each forker takes a mount namespace, with a user namespace if it needs one. It binds `/dev/null`, with devices
forbidden, over each private file, so that even root gets an error and not an empty file, and puts an empty tmpfs over each ledger folder. Workers drop the capabilities
that could undo that. The kernel's check for tracing then also closes `/proc/PID/root`, `fd` and `mem` of the node. A mount goes when its file is replaced from outside, so the forker
looks every 50 ms, and `stoker certs` now writes the key in place. A node of a cluster with TLS or tokens first tries all this in a throw-away process, and refuses to start if it fails. An open cluster [hides nothing](hiding-changes-ordinary-tools.md).

**Tests.** `cluster/test_private_files.py`, as root and as an ordinary user. The sandbox's own tests were also run once with hiding on.

**Cost.** A node starts one more short process, and a forker makes about a dozen `stat` calls twenty times a second and at each fork. Tools lose `sudo` under an ordinary user, and `mount` under root.
A secured cluster in a default Docker container needs a profile that allows user namespaces, or `hide_node_files = false`.

**Options that lost.** Landlock works in such a container, but can only allow. Hiding `cluster.toml` means allowing each of its neighbours by name, so a tool could not read a file that it had just
made in the app's folder, or directly in any folder above it. Another user for workers needs root, and changes who owns what tools write.

**What went wrong on the way.** At first a forker tried the namespace itself and went on if it failed. Where `unshare` is allowed and the mapping is not, that would leave it with no user at all.
The test first read every descriptor of the node, and with the fix turned off it hung on a pipe.

**Limits.** This stops a tool that is told which file to read, and a shell that tries `umount` or `/proc`. Code that is written to attack can still edit the app, which the host imports.
