# Odd passwords in URLs reach the log

**Who found it.** A tester of the redaction of logs.

**How it showed.** A password such as `1234/abcd`, or one with `://` or `","`, was logged whole.

**Cause.** The pattern gave up wherever the text could also be an innocent URL followed by an `@`.

**Fix.** It now gives up only if what follows the colon could be a port. Even then, a path before the `@` is blanked unless the scheme is one of the web's.

What is left cannot be decided from the text: `http://me:1234/abcd@proxy` has the form of `http://shop:8080/ann@example.com`. [Blanking both](redaction-eats-a-tools-output.md) ruined ordinary lines. No HTTP client accepts that password until it is escaped, and it is then blanked.

**Cost.** An address such as `oci://registry:5000/image@sha256:...` loses its host and path in the log.

**Test.** `test_only_the_credentials_of_a_url_are_blanked` in `tests/observe/test_logs.py`.
