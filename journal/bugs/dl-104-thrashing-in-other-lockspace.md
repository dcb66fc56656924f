# DL-104: thrashing in one lockspace started a thrashing period in another

Found by a model-run test of 0.5.0. The notice paired the highest chained count of a round with its last cycle, whichever lockspace that had. `status` also named that cycle as the cause.

**Fix.** Each deadlock keeps its own chained count and its own victim. A round sends one notice for each lockspace, with the highest count among the deadlocks whose victim's name is in it. The message is unchanged.

Test: `deadlock/thrashing_period_in_other_lockspace.py`.
