# `acquire_all` without deadlocks

## Problem

`acquire_all` sent all its requests at once. Two calls on the names a and b could get one each, whatever their order in the argument, and then needed the
deadlock detector. Sequential calls in sorted order are safe, but a `ticketing` booking makes up to five round trips that way.

## Options

| Option | Verdict |
|---|---|
| Try-locks in the client. After a conflict, release the later names, wait for that one, and try again. | Not built. A queue returns its lock IDs at the call, so they cannot change. It also holds locks that the application never sees, with notices and conflicts of their own. |
| `prefetch_lock` for the later names, then one blocking call each | Not built. It wakes the caller once per name, and serves no event loop. |
| The engine suspends each request until the previous one is granted, and reserves its name meanwhile | Chosen. A reservation is revocable, so it is no edge of a cycle. The states of a claimed reservation existed already. |

`request_locks` promises that each request has its own position at once, so it stays. `request_ordered_locks` is the new counterpart.

## What the details needed

- **A master refused to reserve EX on a valid value,** since a crash would invalidate it for a lock that nobody had asked for. A sequence has asked, and says so with
  `kClaimed`. Without that, every lock with a value or a page would take its own round trip.
- **Any request without a position fails after 8.5 s.** A suspended one may wait much longer behind a queued one, so it leaves that list meanwhile.
- **Wrong guess: that a limit may refuse a request when its turn comes.** Four of 1,500 seeds got `retryable` in a healthy cluster. The call had accepted it, so it now waits in the backlog.
- **A persistent grant lets its successor proceed before the log has it,** so the grants of one call can share a write.
- **The client's fast path serves only the names before the first that needs the engine.** Otherwise a call would hold a later name while it waits.
- **A range lock had no reservation at first,** so 100 free ranges took 100 round trips. A range has no value, so its reservation needs only the overlapping locks and requests.
- A sequence longer than the request window reserves as it advances, and takes one round trip per window.

## The cost

A refused reservation sends no blocking notice. So names that other nodes cache are taken one after another, where the old call waited for them together.
`request_locks` remains for callers that prefer the risk of a deadlock.

## Measurements

`ticketing` with 4 nodes on 4 shared CPUs, 2,000 transactions a second and `--round-trip-us 500`. Lock times of three alternating runs, in µs:

| Variant | Interlock, median | p99 | Valkey, median | p99 |
|---|--:|--:|--:|--:|
| One request at a time | 1,565 to 1,622 | 3,424 to 3,604 | 2,310 to 2,327 | 5,505 to 5,603 |
| `--acquire-all` | 664 to 709 | 1,180 to 1,278 | 668 to 721 | 950 to 1,884 |

Both then take one round trip. The benchmark gives each Valkey request a name of its own, so none of them ever waits for a holder.
