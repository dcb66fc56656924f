# Persistent locks, early release and failing fast

## Problem

While a recovery handler replays a log, the failed node's write locks stay in force, and each transaction that meets one occupies a
session. Its read locks end earlier, which a prepared transaction cannot allow.

## Failing fast

| Option | Verdict |
|---|---|
| Refuse in the grant path | Misses the requests that were queued before the failure, and needs a search of the holders for each request. |
| A new status code | Every client would need a new case. `conflict` already means that the request would have had to wait. |
| Queue as usual, and let a background step tell the requester to withdraw (chosen) | One rule serves new and earlier requests, and the grant path gains one flag test. A request may see `queued` first. |

The master does not remove the request itself: a later one could then be granted while the owner still believes that it has a position.

A request that is compatible with the retained lock fails too if it is queued behind one that is not. That is the usual case on a table:
DDL waits for a retained CW, and every booking waits behind the DDL.

## Listing and releasing

A release is broadcast to the serving members instead of routed by name. That costs a message to each, but needs no directory state
during a rebuild, and shares its retry in a new epoch with the list. A master answers only when its witness bounds have become locks, so
that a bound cannot bring a released lock back. If the master then fails, the name is frozen until the recovery ends, which is safe.

Names without a witness cannot be listed or released. Releasing one would need a record of each released name that survives the
resource's expiry and further takeovers.

## Persistence

Only the master can retain a lock, so a persistent request bypasses delegations, reservations, upgrade rights and the sessions' fast path.
A down-conversion ends as granted at its timeout, with no answer, so it could report persistence that no master has recorded. It is
therefore an error to lower a lock and make it persistent in one request.

Of three planted bugs, 3,000 random seeds caught only a release that ignores the owner. A persistent request that uses a delegation, and a
restore that drops the flag, each need a scripted test, and now have one.

The two new fields of `interlock_request_options` would have fitted in its padding, which an older program need not have zeroed. They
follow it instead.
