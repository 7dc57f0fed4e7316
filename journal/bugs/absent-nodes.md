# A node that missed a deploy failed sessions, and a removed one never went away

**Found by** a tester of the operator's tools.

**How it showed.**

1. A sandbox that was frozen through a deploy came back and was given the new version's calls. Eleven of twelve sessions failed with `NotFound`, despite `retries=5`. A host in that state took shards and parked their sessions.
2. After a node was removed, each start of a host opened new sessions on the old version for a minute.
3. A new node with a removed one's address, or its sandbox's name, was ready and got no work.

**Cause.** The directory was read as the truth about the present, but it only records what each name last said. Versions were consulted once, when a session opened, in the hope that every node that mattered was there to be asked.

**Fix.** Work goes only where its version is, so that hope is not needed.

- `Dispatch.place` overrules a policy that picks a sandbox without the version. With no such sandbox the call waits, and the status says why. A sandbox that gets such a call all the same asks for a free retry. A missing *tool* still fails.
- Controllers move queued calls only between sandboxes with the same versions. With the free retry alone, an idle old sandbox would keep taking calls from the queues of the busy new ones and sending them to the back.
- A host is unfit while another has live sessions of a newer version that it lacks. "Lacks a version that another host has" is the obvious rule, and would give every shard to the first host of a rolling deploy.
- A host that starts no longer counts every entry as just heard. The first fix also required that some sandbox had *enrolled* with the version, heard or not. After a restart of every node, the dead sandbox's entry then put new sessions on the old version for a moment, in 2 runs of 9. Now a host that starts takes no shard until it has heard each node that enrolled without its version, or 1.25 s have passed.
- Each entry has a serial number, and an address or an instance belongs to its latest claimant. Deleting the rival entry at enrolment was the first idea. While an instance moves between two live nodes, they would delete each other twice a second.

**Cost.** If most hosts miss a deploy, the rest carry every shard until those have it. Calls of a version that no sandbox has now wait, where they failed.

**What a second tester found in that fix.** A removed *host* still counted as heard, because a new host takes every stored beat for a live one during its first second. Only a beat that has been seen to change counts now. A removed sandbox's
entry still made version 1 look like somebody's own. And only the up-to-date host remembered that its version was needed, so after its restart a session stayed parked on the outdated one. Now whichever host has such a session says so.

**Test.** `tests/host/test_absent_nodes.py`.
