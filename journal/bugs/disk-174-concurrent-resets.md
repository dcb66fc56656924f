# DISK-174: concurrent `reset-voters` commands all succeeded

Found by a model-run tester of the operator's tools. Tokens could be below the `--highest-token` of one of them.

**Cause.** A command waited until the voters voted, with whichever record.

**Fix.** `reset-voters`, `restore` and `migrate` then read the record, and fail if its epoch is below their own.

**Test.** `disk/concurrent_resets_ignore_highest_token.py`, which repeats a race and is therefore manual.
