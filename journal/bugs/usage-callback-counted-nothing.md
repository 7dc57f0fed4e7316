# LangChain's usage callback counted nothing

**Who found it.** A tester of the frameworks.

**How it showed.** It reported 0 of 60 tokens.

**Cause.** It counts by `model_name`, which replies lacked.

**Fix.** The pool's name is given.

**Cost.** None. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_langchain_counts_usage`.
