# The advice on etcd's versions was out of date

**How it showed.** The manual called 3.5.26 good enough. etcd's changelog has two later fixes that matter here: 3.5.35 syncs the folder of a snapshot that a member has received, and 3.5.36 keeps `--force-new-cluster` from ruining a member whose data is ahead of its log. `commit_whole_log` does not check for that.

**Fix.** The manual recommends 3.5.36, and says to copy a member's folder before `force-start --alone`. The older releases are not refused, since they are what Debian and conda-forge ship.

**Not done.** No build after 3.5.30 could be had, so none was run. Pull requests for 3.5.37 and 3.6.18 restore the peers' timeouts, which should end the two minutes of silence after a partition. The copy of the changelog that I read lists 3.5.37 as unreleased and without that change, so the manual does not promise it.
