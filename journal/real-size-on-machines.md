# One cell of real size, on many machines

## The questions

`production-real-size` has 40,000 watched sessions of 2 MB beside a million stored ones of 4 KB. One machine holds about a fifth of its traffic, and [it has never run past its preparation](production-on-machines.md#a-rehearsal-with-sessions-of-2-mb). These need more machines:

1. With no fault, is the run valid, and where does its time go? What do the chats of 2 MB and the million cost the hosts, the model nodes and the members?
2. What does each fault cost, one at a time? A machine of hosts goes silent, then the ledger's leader, then a machine of instances. A member is starved, has a slow disk, and is replaced with an empty one beside the million. Every node is deployed, and a tenth of the machines go at once.
