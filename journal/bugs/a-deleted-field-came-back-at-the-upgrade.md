# A deleted field came back at the upgrade from 0.4.0

**Who found it.** A tester of upgrades.

**How it showed.** A dataclass had used up its coupons with `del self.coupons`. After the upgrade it had them once more.

**Cause.** Format 3 does not tell a deleted field from one that a deploy has added, and both got their defaults.

**Fix.** A field that a method of the class deletes gets no default then. Such code must cope with its absence, so this is right in either case.

**Cost.** A deletion by `delattr`, or from outside the class, is not seen.

**Test.** `test_a_field_that_format_3_lacks_may_have_been_deleted` in `tests/workflow/test_removed_classes.py`.
