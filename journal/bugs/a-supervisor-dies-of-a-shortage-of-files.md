# A supervisor died when it had no file descriptors left

The known case was `Folder.override`, which raised `EMFILE` and so ended the supervisor and its etcd. Catching it there would not have been enough, since `OpenLog.in_place` opens a file every second too. Reading the others showed something worse: `read_stamp` took any `OSError` for a blank stamp, so an `amend_stamp` in a short shortage could have written a stamp that had lost its founding.

**The rule** is that a job which a shortage ends is started again after a second (`system/shortages.py`). Each job that tends a running etcd is wrapped in it, so etcd stays up. The whole supervisor is wrapped too, and each try gets a new `Supervisor`. Carrying on with the old one was rejected: an error between two of its steps could leave a proof half spent, whereas a new one knows what a restarted process knows, and the admission rules already cover that. A stamp that cannot be opened for a shortage now raises.

The test sets a live supervisor's limit to 0 descriptors, with and without killing its etcd meanwhile.
