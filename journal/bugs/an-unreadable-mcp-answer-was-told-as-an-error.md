# An MCP answer that could not be read was told as the tool's error

**Who found it.** A tester of the clients. It was a regression from 0.5.0, which raised.

**How it showed.** A payment succeeded, and its answer had a part of an unknown type or did not fit the tool's output schema. The result began with `Error: `, which invites a model to pay again.

**Cause.** So that a server would survive its own errors, we caught all that the client can raise, and not only the errors that the server sent.

**Fix.** Only the server's errors are results. An unreadable answer raises `McpServerLost` again. Output schemas are not checked, since only text is passed on. The first fix missed half an emoji, for which the client makes up an error in the server's name.

**Cost.** After an unreadable answer the server is restarted, and the model is told so.

**Test.** `test_an_answer_that_is_no_error_is_never_shown_as_one`.
