# CLIENT-49: four more deadlocks through with blocks were missed

Class 2. An independent model's test of the clients found it.

**Effect.** Each had no victim within 8 s.

| Cause | Fix |
|---|---|
| A `hold_at_least` that waited in the client behind another call reported no blocks. | Every wait for a request uses one function. |
| A transaction with a request of its own could not also wait for a child. | [CLIENT-33](bug-client-33-many-child-tasks.md). |
| A child that polled with `wait_for` never lasted until the update. | The first 64 waits of a client look for their parents at once. |
| A block that `wait_for` entered stayed in the scope of the finished task. | It passes to the awaiting task. |

**Test.** `tests/bugs/clients/undetected_deadlocks.py`.

**Cost.** One done callback for each awaited task that uses the client.
