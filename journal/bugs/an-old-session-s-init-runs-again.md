# A restore ran an `__init__` again that format 2 never did

**Found by** a reviewer of changed tests, on real processes.

**How it showed.** A session of format 2 made an object after the upgrade. Its `__init__` read a URL with a password into the environment, and opened a file for writing. One restart emptied the file.

**Cause.** Old sessions run `__init__` again where format 2 did. We asked that by today's test for a secret, which also looks at the value, and format 2 went by the name alone. Format 2 also forgot a variable that a library had loaded once the app removed or assigned it, and we did not.

**Fix.** A variable counts only if it did in format 2.

That alone broke two of my own tests, since running `__init__` again had hidden another bug. A secret that `__init__` loaded and then removed or assigned was still saved by its name, which no restore could resolve. New sessions had the same mistake.
Now it changes nothing if `__init__` or a library assigns the same secret, as in `os.environ["KEY"] = os.getenv("KEY")`. My first version let any code assign any variable so, and a tester showed that a method's choice of a model then followed a later `.env`. I also first covered only `__init__`, and the same tester showed that a method's change left an old session's object unrestorable. After any other change, the secret counts as one that a new process lacks: an old session saves it, as format 2 did, and a new one is refused at once.

**Tests.** `test_an_old_session_s_init_runs_again_only_where_it_did` and the four after it in `tests/workflow/test_deploying_objects.py`.

**Cost.** None in speed. An `__init__` that format 2 did run again still is, with its effects.
