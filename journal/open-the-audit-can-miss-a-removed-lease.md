# The audit can miss a removed lease

**Who found it.** The audit's own suite, on the final code.

**How it showed.** The job `without-lease` removes the safeguard that keeps an object in one place, and must then break `one_holder`. On seed 801465636 all 31 checks held, after 6 cuts, 10 pauses, 7 kills and 33 moves of a holder. The other four removed safeguards were caught. The machine's load was between 20 and 35.

**Cause.** It was not traced, and the job was not run again. A guess is that no fault fell while a holder's call was running, since the schedule draws its faults at random and a seed does not fix their timing.

**What it means.** It shows no fault in Stoker, but one clean run of `leftovers` is weaker evidence for the lease than it looks. No fix was tried. It has no expected-to-fail test, since the miss depends on timing and a strict one would fail CI whenever the job did its work.
