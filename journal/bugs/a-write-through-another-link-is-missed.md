# A write through another hard link was missed

**Who found it.** The manual listed it as a limit, and a reviewer counted it as lost data.

**How it showed.** In a watched directory, `ln a b; echo new > b; rm b` left the old `a` in the store. So did a link in an excluded folder, or outside.

**Cause.** inotify tells only the folder of the name that was used, and only folders were watched.

**Fix.** Every file has a watch of its own, which hears of a write through any name. I first meant to delete the watcher, since a whole scan sees this and needs less code. But [a scan of 50,000 files](../durable-directories.md) takes 904 ms where the watcher takes 3, at every call. Looking again at files with several names is not enough either, because a link can come and go between two scans.

**Cost.** A watch for each file, where there was one for each folder. A node reaches its share of `max_user_watches` sooner, and then scans whole. So does a tree with a file that its owner may not read.

**Test.** `test_a_write_through_another_name_is_saved` in `tests/workspace/test_hidden_changes.py`.
