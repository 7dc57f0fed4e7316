# A lost class parked every call of its object

**Who found it.** A reviewer of the changed tests. It was a regression from 0.5.0.

**How it showed.** A deploy removed the class of one value on `self`. Calls that never touched that value parked too.

**Cause.** [An earlier fix](a-renamed-class-was-taken-for-another.md) parks an object as it loads, since `is` and `isinstance` give a wrong answer about a lost value without asking it anything. 0.5.0 let other calls go on, and gave those wrong answers.

**Fix.** A call parks when it reads an attribute of `self` that leads to a lost value. The attribute's name in `__dict__` is replaced with a subclass of `str`, which Python must compare at each look-up. So it holds for `getattr`, for threads and for libraries. Assigning or deleting the attribute does not park, so a method can replace the value, as in 0.5.0. `stoker upgrade check` still reports the object.

My first version emptied and refilled the object's own `__dict__`. That recursed for ever on Python 3.13, where such a dict keeps its class's keys, so the object now gets a new one.

Three other ways were weighed. The names in a method's code do not show which branch it takes. A descriptor changes the class for all the objects of a shared worker. Leaving the attribute out lets `hasattr` or a default in the class give a wrong answer.

**Cost.** Where a look-up cannot be watched, the object still parks as it loads, which is the safer of the two behaviours. That is so for slots, Pydantic models, classes with `restore`, and apps that name `vars` or `__dict__`. A call now parks midway, so what it did outside before that is done again.

**Test.** `test_a_value_whose_class_is_gone_parks_only_the_call_that_uses_it` and the next two in `tests/workflow/test_deploying_objects.py`.
