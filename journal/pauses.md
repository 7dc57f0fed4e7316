# Pausing agents after long calls

## The problem

A pool at its limit must make someone wait. Holding a turn at its start lasted up to five minutes at the usual loads. Holding a step before it runs makes it late if it proves short, and a crowd that woke at once gave short steps of 176x.

## The rule

While a pool with [prices](prices.md) is at its limit, the result of a tool call that took over 2 s may reach its agent late. The agent with the least slack goes on first. No step's length is guessed, since the call has ended.
