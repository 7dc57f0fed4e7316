# A lost shell's `set -e` was not noticed

**Who found it.** A tester of workspaces.

**How it showed.** The shell was replaced with no refusal, so `cd build; rm -f ./*` emptied the top folder.

**Cause.** Its options were read in a command substitution, where bash turns `-e` and `-v` off.

**Fix.** The prompt passes `$-` in.

**Cost.** None.

**Test.** `test_a_lost_shells_options_count_as_changes` in `tests/workspace/test_like_bash.py`.
