# Ten quarter cells beside one

## The question

This was written before the machines started. [A quarter cell is valid and right](last-runs-on-machines.md) on the default settings. What do ten of them cost over one, in CPU for a step and in overhead at p99? The targets are 1.1 and 1.25 times. Ten whole cells need 3,400 cores, and ten quarter cells need 780.

The calm window is seconds 480 to 900, with a burst from 600 to 740. Then every cell, and the single one too, loses a machine of hosts, its ledger's leader and a machine of instances, and is deployed.
