# Hiding a node's files broke ordinary tools

**Found by** a tester of sandboxes, on clusters with no TLS or tokens.

**How it showed.** Under root without `CAP_SYS_ADMIN`, a tool could not unpack another user's archive, write in that user's folder or become `nobody`. Where mounts are private, a tool
wrote beneath a volume that had been mounted after the node's start.

**Cause.** The user namespace mapped one user. A mount namespace gets later mounts only from mounts that are shared.

**Fix.** A fork that stays outside the user namespace maps every id, where the node may. Root then gives up the capabilities that it did not have before, since a new namespace grants them all.
Hiding is undone for a cluster with neither TLS nor tokens: it has no key, and a tool can ask its hosts for anything.

**Tests.** `test_a_user_namespace_changes_no_right_over_files`, `test_an_open_cluster_s_tools_see_a_volume_that_is_mounted_later`.

**Cost.** An open cluster's tools can read its file and its ledger's folders, as they could in format 2.

For a cluster with TLS or tokens, see `tools-write-beneath-a-later-volume.md`.
would not reach the workers that hold objects. A readable key is the worse fault, so hiding stays there.
