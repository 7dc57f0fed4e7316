# What a data folder remembers

## The problem

`up` and `dev` wrote the folder's `cluster.toml` from the command line alone, at each start and whenever `up` restarted a node.
`stoker token` added a tenant to that file, so the token was lost and the cluster stayed open. For the same reason a start
without `--model` put stand-ins under sessions that had begun on a real model.

## The file

| Option | Verdict |
|---|---|
| Refuse `stoker token` on such a folder | It leaves no way to close the cluster, and every other edit is still lost |
| Keep tenants in a second file | The same for other edits, and two places to look |
| Never write the file again | Ports get taken, `--model` must be able to change, and `dev` and `up` lay nodes out differently |
| Start from the file, apply the command line, and list every difference | Chosen |

The list comes from comparing the two configurations field by field, so a key that is added later cannot be dropped in silence
either. Stand-ins take their last ports again, or their URLs would be on the list at every start.

The port stays with the command line, because scripts rely on 7420 being the default. The other options default to the file.

A token that worked only after a restart would leave the cluster open while its owner thought it closed. So `up` and `dev` watch
the file, and restart their hosts together. One at a time would leave an open host running meanwhile.

## The ledger's record

A file can be lost, replaced by an older one, or absent, as after a restore into a new folder. So the ledger records which pools
a real model has served, and the tenants. A backup carries that record.

Lost tenants are not put back from the record at an ordinary start, because deleting a table is how a token is revoked. The
start is refused, and `allow_open` says that it is meant. Only a restore into a folder with no tenants takes them from the record.

Data of 0.3.0 has no record. Its directory lists each model server, and only stand-ins take retention hints, which tells the two
apart. A server that was down at the last start is not listed. For a folder, its file then decides. A backup that lists no model
server is taken to have had real ones, since a wrong refusal costs one option and a wrong start costs the sessions.

Nothing in such a backup shows whether there were tokens. Sessions have tenants, but an operator of an open cluster can name
tenants too. So that restore only warns.
