# A dict in a model arrived changed

**Who found it.** A tester of objects and values.

**How it showed.** A `defaultdict` had another factory, and a `TypedDict` another order.

**Cause.** Pydantic makes both from the annotation, and the comparison looked only at items.

**Fix.** From rules 5, another factory is refused, and the order is put back after reading. Refusing the order would have refused any message that is appended to a model with its keys in another order.

**Cost.** A Pydantic type that holds a `TypedDict` is parsed twice.

**Test.** `tests/workflow/test_exact_conversions.py`.
