# `certs` and `init` overwrote keys

**Who found it.** A tester of the operator's tools.

**How it showed.** With `ca.key` present and `ca.crt` absent, `certs` replaced the only key. `init`
beside another cluster's file replaced that cluster's certificate. `cell init` turned TLS on in a
running cluster that had none.

**Cause.** Each command tested for one file and wrote several.

**Fix.** An authority is made only if neither of its files exists, and its key must match its
certificate. A cluster's first certificate never replaces one. `cell init` renews a certificate only
where there is one.

**Cost.** To run `init` again in a folder, move its `tls` folder away too.

**Test.** `tests/cli/test_careful_commands.py`.
