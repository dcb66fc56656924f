# CLIENT-49: four more deadlocks through with blocks were missed

Class 2. An independent model's test of the clients found it.

**Effect.** Each had no victim within 8 s.

| Cause | Fix |
|---|---|
| A `hold_at_least` that waited in the client behind another call reported no blocks. | Every wait for a request uses one function. |
| A transaction with a request of its own could not also wait for a child. | [CLIENT-33](client-33-many-child-tasks.md). |
| A child that polled with `wait_for` never lasted until the update. | The first 64 waits of a client look for their parents at once. |
| A block that `wait_for` entered stayed in the scope of the finished task. | It passes to the caller, as on Python 3.12. |

**Failed attempt.** The first fix passed the blocks of every task to the one that had awaited it. A model's review showed false victims, since a
producer can hand its block to a consumer, and a leak of one callback for each closed client.

**Tests.** `tests/regression/clients/undetected_deadlocks.py`, `block_transfer.py` and `closed_clients_leak.py`.

**Cost.** One done callback for each task of `wait_for` that uses a client.
