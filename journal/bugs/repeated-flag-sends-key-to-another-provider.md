# A repeated flag sent one provider's key to another

**Who found it.** A tester who followed the manual as a newcomer.

**How it showed.** With `--api-key-env` or `--model-name` after each of two `--model` flags, every
pool got the last value.

**Cause.** Click keeps the last value of an option that is not declared repeatable.

**Fix.** The entry point refuses any such option that is given twice, in every command. Pairing each
flag with the `--model` before it was rejected, since it would change the meaning of command lines
that work today.

**Cost.** A script that overrides a flag by repeating it must give it once.

**Test.** `tests/cli/test_careful_commands.py`.
