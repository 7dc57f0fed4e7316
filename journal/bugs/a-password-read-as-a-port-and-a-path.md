# A password that read as a port and a path was logged

**Who found it.** The fixer of [redaction that ate a tool's output](redaction-eats-a-tools-output.md), as that fix's cost.

**How it showed.** `http://me:1234/abcd@proxy:3128` went to the log whole.

**Cause.** It has the form of `http://shop:8080/ann@example.com`, which must be kept.

**Fix.** Two things now show that it is a login. One is a port or an IP address after the `@`, which no address of mail has. The other is a variable of the environment that begins with the same URL, since that is where such secrets are usually kept. A first try looked for the URL anywhere in a variable, and so blanked harmless ones that pytest's own variable quoted.

**Cost.** A path such as `/git@host:22` is blanked. Each URL with a port and a later `@` costs a look at the environment, about 45 µs. A password before a bare name, in a URL from elsewhere, is [still logged](../open-objects.md#a-password-that-reads-as-a-port-and-a-path).

**Test.** `test_what_reads_as_a_port_and_a_path_is_a_password_if_a_server_follows` and the next in `tests/observe/test_logs.py`.
