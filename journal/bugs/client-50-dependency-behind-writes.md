# CLIENT-50: a dependency outlasts its wait behind many commands

Class 2. A model's review of the fix of [CLIENT-44](client-44-stale-group.md) found this remainder.

**Effect.** A sibling task has 40 writes of 8 KiB in flight when a parent stops awaiting its child. A request for the parent's lock then closes a false cycle.

**Cause.** The node looks ahead only 256 commands or 128 KiB for `LOCK.UNDEPEND`.

**Attempt.** That look-ahead was the attempt. A longer one only moves the limit to the 4 MiB of buffered input. A fix needs a second channel, or a
client that holds its other commands back.

**Test.** `tests/regression/clients/stale_dependency_behind_writes.py`.

**Resolution.** [Explicit owners](../lock-owners.md): a child shares nothing with its parent but a transaction, so there is no edge to withdraw.
