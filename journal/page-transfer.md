# A page travels with its lock

## Problem

A write-back engine on the public API moved a hot dirty page through the disk: 5.9 ms a move, of which the locks took 0.7. The target was an
8 KiB page in two round trips plus 50 µs.

Moving the bytes is easy. The hard part is the answer "read the disk". A value block may become invalid at any failure, and that is always safe.
For a page, a missing record must not mean "the disk is current" while some node has, or died with, an unwritten version. That node may
hold no lock at all, and may have been the master too. Yet a page that was never touched must say `on_disk`.

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
|---|---|
| A large value block | Each page passes through the master, twice the bytes, and in the stream ahead of heartbeats. It is lost with the master. |
| A page descriptor at the master, with its own restore, witness record and handover | A new state in every recovery path. [The value rule](value-rule.md) was made to remove exactly those. |
| The dirty page's node keeps its lock in EX until a waiter inherits the duty to write | Cancelled grants and readers must then inherit it too, and hand it back. |
| A stamp in the value block. Without one, ask every member | No new state, but a cold read costs 30 messages on 16 nodes. One paused or unrecovered node stalls all cold reads. |
| The same, but an ordinary CW lock marks each unwritten page, and a try-lock tests for it first (chosen) | Restores, witnesses and retention already keep that lock. A cold read costs one round trip. |

The master's part is about 25 lines: the unconditional grant and the hint. Takeover, handover and the witness are unchanged.

## Wrong guesses

- **"The newest surviving copy is current."** It is, unless a failed node had a later version and its recovery wrote that to the disk. Making that safe needs an acknowledged invalidation
  and a recovery handler that never errs. Instead the grant says `copy_or_disk`, and the application compares two versions.
- **"The application's version can name the bytes."** After a lost version 5, another node writes a different version 5. So the stamp is the library's.
- **"A guard is just a lock."** After two crashes its resource is frozen until the recovery ends. A member's release then waits for the guard, the recovery for that member's
  page, and nothing moves. Guards are therefore granted unconditionally. They conflict only with probes, which need no exclusion.
- **"A handler can skip a page that a member holds."** The member's grant may still be in flight, and be judged after the recovery has ended.
- **The first write barrier** put a missing guard into the scope of the whole queue, so it delayed the releases of unrelated locks. It now has a scope of its own.

## Hops

With a stamp alone, a contended move takes six hops: request, notice, release, grant, fetch, page. Letting the master forward the fetch takes five. Naming the waiter in advance, so that the
holder sends the page beside its release, takes four, the same as the lock alone. `PageTransferTest` counts them, and fails without the hint.

[Direct grants](direct-grants.md) came later, and carry the value. That makes it three. Along a queue, though, the master's hint arrived after the
attachment: three moves took five hops. The holder now sends the page to its successor, and they take three.

## Measurements

`page_benchmark 0 100`, a release build, three nodes in one process on 3 CPUs of a busy 32-core host. Four threads spin there, so the tails show the host.
Ranges of the medians of six runs, in µs, from a request until the grant:

| Added round trip | One query | Lock alone | With 8 KiB | With 64 KiB | 8 KiB through the disk |
|--:|--:|--:|--:|--:|--:|
| 0 | 23–58 | 48–89 | 63–88 | 209–336 | 1,086–3,166 |
| 100 | 122–266 | 260–333 | 273–360 | 325–525 | 1,945–2,681 |

"One query" is `locate`, from three of the runs: one round trip and one pass through the session. An 8 KiB page adds about 15 µs to the lock's own handoff. Against two of the fastest
queries plus 50 µs, it meets the target on loopback (96), and lies on both sides of it at 100 µs (294). Its p99 was 173 to 326 µs and 447 to 708 µs.

With direct grants, six runs at a load average of 82:

| Added round trip | One query | Lock alone | With 8 KiB | With 64 KiB | 8 KiB through the disk |
|--:|--:|--:|--:|--:|--:|
| 0 | 29–119 | 39–92 | 60–107 | 146–217 | 4,198–6,395 |
| 100 | 120–172 | 207–246 | 236–263 | 306–407 | 3,554–7,690 |

The median at 100 µs now meets the target (290) in each run. Its p99, 341 to 1,040 µs, does not, and neither does that of the lock alone. No quiet host was measured.

## Checks

`page_protocol_test` passed seeds 0 to 3,199 at its first run, so the planted bugs had to show that it sees anything. Two of 16 escaped:

- A confirmation of an old version that drops a newer copy. The workload confirmed under the lock, so no confirmation was ever late. It now confirms up to 5 ms later.
- A release that does not wait for its guard. The guard is prefetched with the grant, so the window is rarely open. A scripted test now holds the guard's link.

## The stop that wrote to page blocks

A stopping node woke the threads of its own process by writing to the first word of every block of their segment. Page blocks have no wait word, so that
overwrote 4 bytes of a page that a thread was copying. The first fix discarded a page whose copy ended after the stop. That answered rightly but kept the data race,
and ThreadSanitizer reported it in about one leave of 25 under page load. Now the client marks the blocks that have a wait word, and the node wakes only those.
The same load then passed 75 leaves. The marks were first a list under a mutex, and a thread that stalled in a signal handler then delayed the first call of every other. They are now a bitmap.
