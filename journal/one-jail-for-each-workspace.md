# One bubblewrap for each workspace, with a small first process inside

## The problem

A user's trial showed that a tool's command could read the node's environment and files, and call its API. Stop killed the shell and the development server together with the command.

## The options

| design | one command | why, or why not |
|---|---|---|
| A new bubblewrap for each command | 14.5 ms, against 2.1 ms for `subprocess` | Each has a loopback of its own, so a test cannot reach the shell's server. |
| One bubblewrap that runs only bash | not built | The worker would read all the output, and nothing would drain a server's log or watch the limits between calls. |
| One bubblewrap whose first process is ours | 2.4 ms for `run`, 0.43 ms for `shell` | Chosen. It costs 7 MB for each workspace. |

That process cuts output where it is made, so 100 MB never reaches the worker. `read` and `write` are commands too, which leaves links and `..` to the kernel and needs no checks of paths.

A delegated cgroup cannot be assumed, and `RLIMIT_AS` and `RLIMIT_DATA` bound one process and count what it has only reserved. So the first process adds up its descendants ten times a second, and sleeps while only an idle shell is there. That is a soft limit, and the manual says so.

## Stopping one command

Only an interactive bash gives up a whole command line and lives on. A plain SIGINT is not enough, since bash goes on with the line if the program catches the signal, as pytest does. So the shell gets SIGUSR1, whose trap runs once the program has ended and sends the SIGINT then.

## Through a cluster

`benchmarks/commands.py --count 60`, at a load of about 11 on 32 cores. Cells are the least, median and most milliseconds of three rounds.

| | one line | 1 MB | 100 MB |
|---|---|---|---|
| `subprocess` | 1.5, 2.1, 2.2 | 6.5, 6.7, 7.1 | 208, 217, 222 |
| bare `bwrap` | 12.6, 14.5, 14.9 | 18.6, 19.5, 19.8 | 206, 209, 229 |
| a method that runs nothing | 6.4, 7.0, 7.7 | | |
| `run` | 9.3, 10.2, 11.4 | 18.1, 18.5, 19.4 | 131, 131, 141 |
| `shell` | 7.1, 8.1, 8.8 | 14.7, 15.8, 16.8 | 111, 119, 127 |

The floor is the command plus one commit, and a small `run` is 1 ms above that. The worst gap is a new workspace's first command: 64, 78 and 93 ms, most of it Python's start. Not importing `typing` took the first process's start from 64 to 57 ms, in 30 alternate runs on a busier machine, where an empty Python took 18. Cached bytecode would gain about 5 ms more, and `json` with what it imports costs 15. I left those, since a workspace pays once.

A later run, beside other work, was slower throughout: 3.4, 20.2, 13.5, 17.2 and 13.6 ms down the first column, and 118 ms for a first command. So the gain of 7 ms was not shown through the cluster.

## What went wrong

- The benchmark's check of every answer found what the tests had not: after `yes | head`, bash added a complaint about `tcsetattr` to the output. Its prompts now go to a pseudo-terminal that nothing else uses.
- `restarted` was first reported by the next command of any kind. In the example, the planner's `git ls-files` took the news, and the developer who used the shell never heard it. Now only `shell` reports it.
- With Stoker installed as editable, pytest inside found Stoker's plugin in the environment but not its source, and would not start. The package is now shown too.
