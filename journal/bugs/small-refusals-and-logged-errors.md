# Small refusals and logged errors

| how it showed | cause | fix |
|---|---|---|
| A stopping host logged "TaskGroup is shutting down" | A large record came after the host's tasks were cancelled, and before they had ended | Work that comes then ends as if cancelled |
| `AttributeError` in a connection's `_release` | Cancelling a turn that has just been granted does nothing | A lost connection drops the bytes that it held |
| A revocation stayed for 40 s after its session ended | No fault. Its holder was gone, and with `lease_grace_s` a new host cannot know that no other has renewed that lease | The trials allow the grace for such a holder, and for no other |
| `stoker drain` refused the name of a `dns+http://` entry | Only its instances had names | An entry's drain covers its addresses, also later ones |
| One server could be added to a pool under two names | Nothing compared addresses | The second is refused, unless its model, rank or key differs. A cluster's file is not checked, since files that work today must go on working |
| A gateway session under a spare id was lost by a restore with more shards | A spare id depends on the count of shards | A new one is stored under its own id and tenant. Spare ids are only read |
| LangChain's `create_agent(system_prompt=)` at import refused a second tenant | It gives the message a random id | A message's id does not count as a name |
| `stoker forget` failed just after its node had stopped | The node's silence had not been noticed | The command tries for 10 s |
| Removing the last server of a pool failed every session that called it | A pool with no server does not exist | It is refused unless that server has been drained |
