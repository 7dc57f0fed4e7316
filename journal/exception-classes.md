# A tool's exception class in a framework's agent

## The problem

A program written for LangGraph or Pydantic AI says `except Declined`, or `retry_on=Declined`. Inside Stoker the tool runs elsewhere, and the journal kept only the class's short name. The agent got a `CallFailed` that was also a built-in class, so the clause was passed over without a word. With an `except Exception` after it, the program gave another answer than it gives outside.

## The options

| Option | Verdict |
|---|---|
| Pickle the exception | Rejected unbuilt. A sandbox could then run code in an agents' worker, and many exceptions do not unpickle, because their constructors do not take their `args` |
| Store the full name, and import it | Rejected unbuilt. A sandbox would choose what a worker imports |
| Find any class by its short name | Rejected earlier. Two libraries' `Error` would be mixed up, and a subclass that the worker lacks would hide its bases |
| Store the full names of the class and its bases, and join those that the worker has defined | Chosen |

The search walks `__subclasses__` from `Exception`, along the stored names only. So it imports nothing, runs no constructor, and finds classes that were defined inside functions.

The earlier objection was that the result depends on what a worker has imported. That matters only to an agent that imports the class after the call has failed, since an agent cannot name a class that is not defined. The manual says to import it at the top.

## What is left out

Attributes are not stored. They often hold a request with its credentials, and every app would begin to write them to the ledger. Reading one that the instance alone had raises an `AttributeError` that names the fix. One that the class defines, such as `errno`, gives the class's default.

Plain agents get a plain `CallFailed` as before, since their `except` clauses would otherwise change meaning.

## Found on the way

A call that failed because its argument had failed lost even the built-in class. The test now covers a direct call, an argument and a child agent.
