# Operations that grow with their input

## Problem

One call on the engine thread delays every session of its node, and a pause of a few tens of milliseconds demotes the node. The
loops of the engine and the dispatcher were searched for bounds that depend on a user's input. Granted locks of an ended
transaction, a closed client's locks, timeouts and the grants of a long queue already ran in slices.

## Pending and attached locks

A transaction's end and `cancel_requests` handled all of these at once, because each must take effect at the call: no
grant may follow a cancel, and an attached lock must stay usable.

| Option | Verdict |
|---|---|
| Hold the session's next operations until the last slice | On paper: grants still arrive from the masters, and one client's threads share one order. |
| Copy the lock IDs, and cancel them in slices | On paper: the copy is itself linear, and grants still arrive. |
| Number the requests, and record the last cancelled number (chosen) | The cancel takes constant time. A marked request ignores answers, as if they had crossed its cancel. |

A conversion or *hold at least* on such a lock first finishes its cancel, and deadlock detection leaves it out.
With the simulator's slices of 1 to 7, its checker found requests still pending after their cancel. That contract is worth
keeping, so the slice is always 1,024 here. The same run found a real fault: an acknowledged down-conversion was granted after
its transaction had ended.

The refusals at the 10 s bound also run in slices now.

## The waiters behind DDL

Each slice of grants ends with a packet to every node, which costs more than 64 grants. `hot-table` for 3 s at commit 83ced22 with
the size as a switch, on an idle 32-vCPU host; two runs with 5,000 holders, and one with 50,000.

| Slice | Last grant of 5,000, ms | p999 of `ticketing`, µs | Last grant of 50,000, ms | p999 |
|---|---|---|---|---|
| 64 | 5.3, 5.1 | 1,761, 1,654 | 22 | 2,129 |
| 256 | 2.8, 2.8 | 1,679, 1,720 | 17 | 2,818 |
| 1,024 (chosen) | 1.8, 1.5 | 1,597, 1,671 | 16 | 2,621 |

That is 0.3 µs per waiter at both sizes.

## Still linear

None of these was measured by itself. [The sweep](limits-sweep.md) has the measured ones.

| Operation | Grows with | Why it stays |
|---|---|---|
| A master looks for stalled range requests | the locks of one name | Only after 7.5 s of failure. |
| `interlock abort` | the node's transactions | One comparison each, for an operator's command. |
| A leave or a fence ends all requests | the node's locks | The node serves nobody afterwards. |
