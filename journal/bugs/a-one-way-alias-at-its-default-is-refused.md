# A client could not send a model whose one-way aliased field had its default

**Found by** a tester of clients. It was a regression from 7b4c84e.

**How it showed.** With `page_size: int = Field(20, serialization_alias="pageSize")`, opening a session with `Query(text="wifi")` was
refused: "a Query has no field 'pageSize'". The other kinds of alias did the same.

**Cause.** The client's trial passed, since the ignored key gave the default again. The host then refused the key as unknown.

**Fix.** The host accepts such a key if it says what the field holds anyway, which serves older clients too. It does not count the key as
giving the field, so a default such as `date.today` is still refused in plain JSON. A writer that knows the class sends such a default under
the key that is read. Before, a tool would have worked it out again on its own day. The same way of writing now carries a field with a
`validation_alias` that was given, which used to be refused.

**Test.** `tests/workflow/test_aliases.py`.

**Cost.** A given field is still refused if it is read only from an `AliasPath`, or if it has a `validation_alias` and its model's own code
sees the keys first. That code may expect the written key.
