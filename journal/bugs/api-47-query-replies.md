# API-47: large query replies stalled the other socket clients

**Found by** an independent model's test of the core.

**Effect.** Beside 2,000 `LOCK.QUERY` commands for a table with 5,000 holders, an unrelated `TIMEOUT 100` returned after 9 to 14 s. One `ORPHAN.LIST` of a million orphans delayed it by over 1 s.

**Cause.** The server's one thread fetched, decoded, sorted and formatted each whole list when its event arrived. The engine sorted a resource's locks in one step, encoded them again
for each query of the round, and copied a growing result at each doubling.

**Fix.**

- A list that exceeds one reply of the engine, 1.8 KiB, goes to `ListFormatter`'s thread. That returns a buffer with free space on both sides, so the connection adopts it without a copy.
  The reply still enters the output at one instant, so no push or fence can land inside it.
- One write sends at most 1 MiB, and the buffer is unmapped in slices.
- The engine orders the locks as they arrive, and encodes them in slices, once for all queries of a round. `EncodedList` consists of shared chunks of 256 KiB.

**Rejected.** Formatting in slices on the server's thread. The sort would need slices too, and pushes, a fence and a close would each need a state for a half-written reply.

| Case, on three CPUs | Before | After, built with `-O1` |
|---|--:|--:|
| Longest `TIMEOUT 100` beside 600 queries of 5,000 holders, s | 5.48 | 0.11 |
| Longest `PING` during a list of 100,000 orphans, as a fraction of that list's time; three trials | 0.62 to 0.71 | 0.006 to 0.012 |

**Cost.** A long list waits up to 1 ms more for the event loop, and behind the long lists of other connections.

**What remains.** These steps still grow, with the holders of one name or the locks of one prepared transaction: the master's pass over a queried resource, an owner's pass over the
locks under one delegation, and the listing and reply of `TXN.ADOPT`.

**Tests.** `tests/regression/api/query_replies_stall_socket.py` and `orphan_list_stalls_socket.py`.

What remains is listed as [API-63](api-63-query-steps.md).
