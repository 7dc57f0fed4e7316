# Four ordinary Pydantic programs were refused

**Found by** a tester of values. All four were regressions of the checks of rules 3.

| How it showed | Cause | Fix |
|---|---|---|
| An `AfterValidator` could not drop a dict's keys | Rules were never allowed to, lest a `TypedDict` lose keys unseen | They may, unless the annotation has something else that could lose a key |
| A Pydantic dataclass with bytes ignored `extra="ignore"` | Such a class is read by msgspec, and its config was not asked | It is asked |
| `Base64Bytes` in such a class was decoded twice | msgspec decoded it, and then Pydantic | Such a field is left to Pydantic |
| A future of a model with a `serialization_alias` could not be passed on | It was written under a key that its class does not read | The second way of writing uses the key that is read |

My first fix of the keys also let a `to_lower` rule merge two of them, which an older test caught. An event is not read back, so one with
such an alias is still written under it. A client that reads it as that class now gets an error, where it used to get the field's default.

**Tests.** `tests/workflow/test_validators.py`, from `test_a_rule_may_drop_a_dicts_keys_but_a_typed_dict_may_not` on.

**Cost.** None.
