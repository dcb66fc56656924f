# OPS-171: `--highest-token 010` was read as 8

A model-run tester named it as a lead. With a token from a zero-padded column, `accept-image`, `restore` and `reset-voters` let tokens fall below it.

**Cause.** CLI11 parses integers with base 0.

**Fix.** Each integer option of `interlock`, other than those of `bench`, `check` and `demo`, drops its leading zeros.

**Test.** `disk/highest_token_is_read_as_octal.py`.
