# A second tenant is refused beside llama.cpp

**Who found it.** A tester who followed the manual.

**How it showed.** The command advised `shared_cache`, though calls worked.

**Cause.** The command and the calls used two tests.

**Fix.** Both use `takes_tenants`.

**Cost.** None.

**Test.** `test_llamacpp_takes_a_second_tenant`.
