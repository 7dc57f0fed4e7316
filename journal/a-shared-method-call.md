# Where a shared method call's CPU goes

At a quarter of the peak's size, shared stateful workers used 1.8 times the CPU that they did at 7b4c84e. The guess was that the worker's own bookkeeping had grown.

To see, a real worker counted its bytecodes with `sys.settrace`, over 400 concurrent calls of a plain `shared="all"` counter that awaits one sleep.

| code | bytecodes a call |
|---|---|
| `workflow/objects`, mostly the four looks at the app | 3,665 |
| `workflow/objects/graph`, which reads and writes the snapshot | 1,500 |
| asyncio | 736 |
| all of `sandbox/` | 643 |
| the rest | 701 |
| in all | 7,245 |

The guess was wrong. `sandbox/` is 9% of the count, and its largest function has 115, so nothing was changed there. The largest functions are `surfaces._variables` (848), `Imported.changed` with `changed_holders` (716) and `Settings.changed` (592). The count leaves out system calls and the garbage collector.

Since then, the variables of all libraries' modules and classes are compared in one pass in C, and so are the settings. Only a mismatch is looked into. With the shorter ways in the graph's reader and writer, such a call fell from 232 to 159 µs in one process, and from 291 to 202 µs of a real worker's CPU. Each is one run on a busy machine.
