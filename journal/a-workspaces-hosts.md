# A workspace's hosts and its image

## The problem

A workspace had no network, or all that its machine had. One that must install packages could therefore also reach the ledger and the metadata service. And all workspaces of a machine had the same toolchain.

## The list of hosts

**Chosen: nftables in the workspace's own network namespace.** The node sets the rules before slirp4netns gives the namespace a way out. Commands run in a user namespace below the one that owns it, so they cannot change them. If the rules cannot be set, no command runs.

Commands reach no resolver, since a query can carry data out. The node looks up the listed names, allows their addresses, and writes them to the workspace's `/etc/hosts`.

| Option that lost | Why not |
|---|---|
| tinyproxy or Squid | They filter by name and allow wildcards. But every program needs proxy settings, SSH and database clients need more, and each workspace needs another process |
| A proxy of our own | The same, and we would have to keep a parser of hostile input safe |
| Rules in the machine's own namespace | They need root, and slirp4netns's connections all come from the node's user |

Neither proxy was built or measured. The price of addresses is that a listed host on a CDN opens that CDN's other sites.

## The image

An image is a folder, which any tool can unpack from a container image. Stoker fetches nothing, so it needs no client for registries and no credentials.

The workspace's first process and its file operations are Python programs, and an image may have no Python or another C library. So the node's Python and its C library are shown under `/.stoker`, and started through their own loader. Bubblewrap binds the image's top-level entries one by one, so that `/workspace` needs no mount point in it. A link among them is made again, because a bind would follow it to the machine's file.

## How it is checked

`tests/workspace/test_hosts_and_images.py` uses servers of its own on the machine's loopback, and an image of bash, `cat` and `ls`. It was run only as root. No real registry, and no image with another C library, was tried.

## What is left

1. Wildcards, and filtering by name on shared addresses. Both need a proxy, which could be the list's only entry.
2. IPv6.
3. An address that a name no longer has stays allowed until the workspace's container ends.
