# CLIENT-53: a block that outlasts its task counts as cached

Class 2. A model's review of the fix of [CLIENT-49](client-49-unreported-waits.md) found it. 0.3.1 has it too.

**Effect.** A child task enters a block on its parent's `AsyncExitStack`, and ends. A cycle through that block has no victim.

**Cause.** The client cannot tell which task will exit the block.

**Attempt.** Passing the block to the task that had awaited the child caused false victims: `false_former_waiter` and `false_pipeline`.

**Test.** `tests/regression/clients/block_transfer.py await_entry_late`.

**Resolution.** [Explicit owners](../lock-owners.md): the lock belongs to the task that entered its block, or to the transaction that the parent passes, as the test now does.
