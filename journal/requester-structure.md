# The structure of the requester

## Problem

`Requester` had 85 methods in eight files, divided by topic, and five classes wrote `LockRecord`: two five-valued states,
ten flags and two untagged unions, with no list of the legal combinations and no assertion. Demotion, persistent locks and
sessions were all about to add states.

## Method

Eight scripts first recorded their messages and events (`tools/simulator/tests/transcripts`). Traces of random seeds were
rejected as transcripts: one changed timer reorders the rest of the run, so their diffs cannot be read.

The diff after the split showed the intended changes, and four incidental ones: lower attempt numbers, the notices of a
delegation oldest first, NL in the release of an unused reservation, and a restoration report one slice later. The third is
a small fix, since an unused EX reservation had counted as a write against delegation.

## One writer

| Option | Verdict |
|---|---|
| One sub-record per class, each with a friend | Padding takes the record from 88 to 96 bytes or more. |
| No union at all | 104 bytes. |
| `LockTable` hands out const records, and updates its indexes in each mutator (chosen) | 88 bytes. `MasterLink` and `RevocableGrants` each get one field through a passkey. |

Two fields still have two meanings. Each has one writer and a tag: the handle or epoch of `MasterBinding`, and the grant
time or acknowledgement.

## One revocable grant

Four encodings became one record with five kinds. Two observations made that possible:

- A claimed reservation and a prefetched release are the same state: the application owns the lock, the master treats it as
  revocable, and its release needs no acknowledgement. They differ only in their deadline.
- Delegations and reservations had borrowed a request record, which every function that ends a request had to recognize.
  Without one, a lock can have a reservation in flight and the application's request at once.

The second decided how a gated request uses its reservation. The master knows the reservation by its lock ID, so the request
must take over that record when it is submitted. Granting it at once would let every pipelined client bypass the gate.
Instead it waits with the reservation attached, and a recall meanwhile returns the reservation.

## One flow control

The gate and the window had two definitions of a new transaction. They cannot share one threshold: a transaction that holds
only a delegated table lock has passed the gate, but must still meet the window, or no `ticketing` transaction ever would. So
there is one classification with four levels, and one function that applies both signals. A request is refused only when it is
submitted, never after it has waited.

The cost is that a delegated grant now allocates a request record like any other.

## The name index of a large transaction

The first `hold_at_least` built the whole index, with one heap allocation per lock.

| Option | Verdict |
|---|---|
| Build it in slices | The call needs its answer at once, and a linear search of 16 million locks is as bad. |
| An ordered tree, filled as locks arrive | No rehash, but about 48 bytes for each lock of 88. |
| The master's segmented hash index, filled as locks arrive (chosen) | 10 to 21 bytes, and only for transactions above 32 locks. |

Open addressing is quadratic in equal keys, and a transaction may lock one table once per row. So equal locks are kept adjacent
in the transaction's list, and only the first is indexed.

## Short timeouts

A timeout of 0 expired before the master's answer, and so failed on free locks. Mapping 0 to a try-lock alone would leave 1 µs
worse than 0, and would wait for seconds behind a paused master. So a timeout bounds the wait in a queue, and the first answer has
at least 20 ms. A try-lock has 250 ms, which covers the gate's 200 ms. One floor of 250 ms for both was rejected, because a
timeout of 50 ms must still end on time when the master is silent.

## Size

The directory grew from 3,595 to 3,959 lines without tests, although read-ahead (125 lines) and the duplicate tables went. The
expectation was that it would shrink. Each class costs a header, a constructor and its references, and the same commit added the
transition tables, the name index, the staged restoration and the handling of demoted masters.
