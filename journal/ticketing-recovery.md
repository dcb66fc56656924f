# Recovery in the ticketing example

[A page-caching database](ticketing-engine.md) has replaced this design.

## Problem

A booking writes several seats and a ticket. Fencing stops a dead server's writes, but leaves them
half done. Another server must repair them before anyone reads those rows, also when that server
dies in turn, when the dead server restarts at once, and after a cold start.

Only the chosen options were built. The others were rejected by reasoning.

## When to repair

| Option | Verdict |
|---|---|
| Repair, then `complete_recovery()` | Simplest, and safe. But everything that the dead node blocks waits for the repair. |
| Adopt the locks, complete, then repair | Chosen. Only the dirty rows wait. It also shows `adopt_lock`, which a database with a long log needs. |

Adoption opens a gap. Once the dead server's recovery is complete, nobody is asked to read its log
again, so the death of the recovering server would lose the repair. Copying the records to that
server's own log needs free rows there. Instead each record has an owner, the handler durably
changes it in place before `complete_recovery()`, and every handler searches all logs by owner.

## A restart before the repair

A restarted server would overwrite its old log. A log per incarnation needs an allocator. Instead a
server holds EX on its log's lock while it runs, and the handler adopts that lock with the rows. As
a side effect, "the server is ready" implies "its bookings are repaired", which the demo waits for.

## Finish or undo

A booking with all its seats written is finished, and any other is undone. Both are idempotent,
since an undo clears only seats that carry the booking's own ID, and IDs are never reused. A booking
costs two flushes: after the log record, and after the rows. Clearing the record needs no third,
because a record that reappears after a power loss describes a complete booking. The power-loss
argument is not tested here: the cold start kills processes, which keeps the page cache.

## Making the faults certain

A kill at a random time often finds no half-written booking, and the audit would then pass with no
recovery at all. So the server signals itself at a named point of a reserved booking. With
`--skip-recovery`, the audit finds at least those two partial bookings.

For `--skip-row-locks` to fail reliably, buyers must collide. They choose among 40 seats, and that
range moves by one seat per order. One default run on a loaded machine confirmed 19,072 bookings in
12 s, and retried over 6,000 deadlocks. On 2 cores it confirmed 4,407.

## What went wrong

The recovery scenarios passed on their first run. The audit's node logged its join into the demo's
output, so the demo now sets the default log level to warning.
