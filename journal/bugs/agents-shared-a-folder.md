# One agent's `cd` moved the others

**How it showed.** Agents that share a workspace share its shell. After one changed the folder, the others' commands ran there, with no warning.

**Fix.** After each command the shell reports its place: `$PWD`, `$OLDPWD` and the stack of `pushd`. The workspace's first process keeps one place for each agent, and moves the shell before a command whose agent was elsewhere. If that folder is gone, the command is not run, since `rm -f *` would otherwise run somewhere else.

| Option | Why not |
|---|---|
| A shell for each agent | Agents could no longer share an activated environment or see each other's jobs, which the manual promises |
| An agent's first command starts wherever the shell is | A sibling's `cd` would still decide where it runs. It starts where its nearest ancestor is, as a child process does |
| Keep the places in a bash array | A command that unsets every variable would send everyone to the top folder in silence |
| Read `/proc/PID/cwd` | It resolves links, and has neither `cd -` nor `popd` |

At first an agent whose place was the shell's own was not moved. If the other had removed that folder and made it again, its commands ran in the deleted one. It now enters its folder again after any other agent's command, unless it has never left the top.

A shell counts as changed while any agent is away from the top folder, so its loss still holds that agent back.

**Tests.** `tests/workspace/test_sharing_a_shell.py`.
