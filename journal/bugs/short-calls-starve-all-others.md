# A stream of short calls starved every other call

**Who found it.** A tester of overload.

**How it showed.** Twelve sessions on eight slots kept another's first call waiting while 2,700 later calls ran. A call with a photo of 2 MB was passed by 3,843.

**Cause.** A tenant's short and long lines tied however long a call had waited, and the short line won each tie. An image's bytes were counted as text, and that estimate set the call back without bound.

**Fix.** Calls that have waited for 10 s go in order of arrival, before any estimate is looked at. They have one slot for that, for half of the time. Letting all of them pass would turn any lasting backlog into one queue, with no shares for tenants. An estimate sets a call back by at most two minutes. A minute was tried first, and left a user's first call waiting for all of it.

**Cost.** Under a backlog, up to half of one slot on each instance is given without regard to shares. The benchmarks have not been run again.

**Test.** `tests/policy/test_starvation.py`.
