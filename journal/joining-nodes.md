# Nodes that join with a name and an address

## The problem

A trial of 0.5.0 as a platform team would run it needed a generated file for each pod, and a wildcard certificate made from a dummy node. A pod that had gone stayed a warning until an operator forgot it.

Little of that was in the design. Nodes already enrolled in the ledger, and the others learnt of them there. Three things stood in the way: a node took its own description from the file, its peers demanded its address in the certificate, and an entry outlived its node on purpose.

## The choices

**The description comes from the command line.** `stoker node FILE NAME --join KIND --address A` adds one node to that process's copy of the configuration. I considered templates in the file, and `--like NODE`. Both need the file to foresee each kind of pod, and a node has only three settings that matter.

**Nodes check only the authority of each other's certificates.** All nodes share one certificate and key, and a server already accepted any client of that authority, with every right. So the name kept nobody out. The greeting's cluster identity is what catches a wrong address. The other ways were a certificate for each pod, which puts the authority's key on the network, and one fixed name in every certificate, which would have broken certificates that users had made. The ledger's members and clients still check names.

**The hosts remove the entry, and not the node.** A node that deleted its own entry would be quicker, but it can be killed or lose the ledger first, so the hosts would need the same logic anyway. The node only marks its entry as stopping. That ends the warning at once, and a host removes the entry after 30 s of silence.

**A silent node is first presumed to be stopping.** My first design removed it after ten minutes of silence, as drained nodes are removed. But one host may be alone in not hearing it. The others would then have seen a working node vanish, and started its calls again. Now the host only marks the entry. A node that is alive corrects it within a poll, and all that it has lost is a moment of new work.

## What I found on the way

| Trap | What was done |
|---|---|
| An address belongs to its latest claimant, and the earlier entry is only hidden. Pods reuse addresses, so a dead one came back as a warning when its successor was removed | Hosts remove hidden entries of joined nodes |
| A name belongs to its latest claimant too, so a pod could put a server out of use | A joining node refuses a name that is taken |
| With no entry and no line in the file, a pool's calls fail | The last entry of a pool stays |
| A restore enables tokens once every host of the file has shown its note of revocations. A joined host may have been alone in seeing one | The first such host leaves a mark, which backups and notes carry. A restore then waits for the operator |
| Each host's share of unjudged growth, and of the copying between cells, was one over the hosts of its file | Both count joined hosts |

The mark has one gap. If every listed host was down from before the first host ever joined until the restore, and the backup is older still, nothing has it.

## What is left

- A new `models` node takes no servers from the others. It gets the next ones that need a node.
- Each host's name leaves a receipt of its bills in the ledger, of under 100 bytes, which is never removed.
- Nothing was run on Kubernetes.
