# The bugs of tokens, sessions and cells that stay open

Each has a line in the README's known issues. This page says which have no fix, and what was weighed for the others. [Tokens](tokens-at-use.md#what-no-design-can-close) has the proof for a host or cell that is cut off. The tests of cells and restores are in `tests/known/test_open_cluster.py`.

## Those with no fix

**A repeated message after 10,000 others, and a request with no generation after a long delay.** Clients choose the ids, and a session that drops events may live for ever, as a shard does. Bounded storage has fewer states than there are sets of ids, so two pasts must leave the same state although only one had some id. A request with that id is then answered alike after both. One answer is wrong, unless new ids are refused too. Digests of 8 bytes would move the limit and not remove it. A generation does remove it for sessions, since it carries a count.

**A restore with no host's folder revives a token.** [Hosts' own notes](bugs/a-restore-revived-tokens.md) now cover the usual restore. Without them, the backup is the same whether or not the token was revoked afterwards, and a restore has nothing else. Ending every token would lock the operator out at the worst moment, so it names them all. A host that was down during a revocation has no note of it either, and so installs the last token that it saw. Installing no successor would lock out an operator who had renewed their own token, and nothing tells the two cases apart.

**A forced ledger loses a shard that had arrived.** The old cell has deleted its copy, and the disks that had the new one are gone. This is the loss of later writes that any forced start risks. The shard is then in no cell, so its sessions wait and none is answered wrongly.

**A cell whose hosts' folders go back with its ledger serves shards that had left.** [Every other way back now leaves a sign](bugs/a-ledger-that-went-back-served-old-shards.md). This one is a cell that was switched off before the move, which is promised to start alone.

**A restored copy has the original's `step().key`.** A restore after a disaster needs that, or its steps would act twice. The backup cannot show whether the original still runs.

**Spending just before a cell is lost.** The other cells can know of it only if each step waits for them, and a cell is promised to go on alone.

## Those whose fix costs more than the bug

**The app's import can read a host's key.** A host imports the app into its own process, which holds the key and a client of the ledger. Covering the files would leave both within the import's reach, so the fix is a host that never imports the app. A tool runs as the node's user, so it can also edit the app, or Stoker itself, if those files are writable. Mounting only the app's modules read-only would not help, since a new file beside them can shadow any module. Mounting their folders would break tools that write there.

**A copy of a refused opening can still open its session.** Barring it takes a write for each refusal, just when the cluster is overloaded, and the waiting client's own retry looks the same. Deleting the id bars it.

**Timelines and counts of a session that has stopped.** Both are now mostly fixed. [What is left](open-agents-and-deploys.md) is listed with the bugs of agents.

**A second tenant in the file, beside a server that cannot be shared.** [A refusal in `stoker token` was built and undone](bugs/commands-accepted-servers-that-could-not-serve.md), and nothing checks an edit by hand. The sessions park, name the cause and lose nothing.

## One that did not repeat

A starved host once logged uvloop's errors for TLS writes on a closed connection. Under uvloop 0.24, a small server that was starved on purpose wrote to 800 clients that closed or reset at random moments, and logged none. It checked `is_closing` first, as Stoker's own links do.

**A new host with no ledger knows no budget.** The audit's `books_in_a_deploy` saw one request served past a spent budget, beside 120 refusals. Its host had started 6 s before, and two of three members had just been killed. Release 0.5.0 does the same. No fix was tried. A 503 would close it, but would stop every tenant that has a budget, whose calls with no key are promised to go on with no ledger. Reading all totals before a host is ready would be better. Test: `tests/known/test_open_budgets.py`.

**A model call waited while its shard kept moving.** The audit's `growing` failed `all_finish` once, on seed 405741259 and a machine with twice as much work as cores. A call of 7 s lost four attempts, the first to a cut of its server. It was then not sent for two minutes, while shards were moved between cells about every 4 s. Once the moves had stopped and the nodes had restarted, it was sent after 30 s and its session finished with the right answers. The job had held in its run before. The cause was not traced, no fix was tried, and there is no test. A guess is that the call was suspected of crashing servers, and that each move began the wait before its next attempt again. A later test in `tests/known/test_hosts.py` showed just that: a call that has lost four servers is sent within 40 s if its shard stays, and not in two minutes of moves 10 s apart.
