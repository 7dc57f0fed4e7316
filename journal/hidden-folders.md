# Hiding folders and not files

## The problem

Workers have a mount namespace in which the key and the cluster's file were covered one by one. The kernel takes the cover off a file that is replaced. So each forker woke 20 times a second to renew its covers, and a new file was still in view for up to 50 ms. The node woke as often to look for new mounts, and a tool could write beneath a volume that it had not been given yet.

## Folders

A folder's cover outlasts whatever happens inside it. So the data folder and the folders of the key and the file are covered once, and a node refuses a layout in which tools need one of them. inotify on each file was weighed, but it only shortens the gap.

The working directory has to be refused as well as code: a process that is already in a folder still sees beneath its cover. The whole data folder is covered because a ledger member may make its own folder after the node has started.

`stoker init` wrote its file beside the app, and now writes to `stoker-cluster/`. The remote benchmark and the audit each had to move too. Certificates are now hidden with the key.

A folder can itself be moved away and replaced. The node watches for that with inotify, and exits. Watching every folder above it would catch a moved link too, but `/tmp` is often among them, and each temporary file would wake the node. That is left as a limit.

## Mounts

The kernel marks an open `mountinfo` when mounts change. A sandbox asks with one `poll` before each call, and holds calls until the change has been passed on. Only clusters that hide folders pay for that.

Agents and running calls need the mount too, with no timer. `mountinfo` is always readable, so the event loop cannot wait on it directly. It waits on an epoll that asks only for the mark. Each poll uses the mark up, so the loop and the calls have an open table each.

| wake-ups a second for hiding, when idle | before, from the 50 ms period | now, in `tests/cluster/test_private_files.py` |
|---|---|---|
| each forker | 20 | 0 |
| the node | 20 | 0 |
