# CLIENT-6: lock.mode outlasted a rollback

Found by an independent model's test of the socket and the Python clients. `lock.mode` read EX while the rollback's
acknowledgement was late, and for good after `TRYAGAIN`.

**Cause.** Python changed modes only on a successful reply, and an error reply omitted the changes.

**Fix.** Each lock records the lowest mode to which each savepoint can return it, which limits `mode` from the call on. The
node pushes `rolled_back` before an error reply. Pushing the changes early would not do alone, since the release can take
effect before the push is read.

**Tests.** `clients/rollback_stale_mode.py`. Scripts are in `tests/regression`.

**Cost.** One new push. During a rollback, `mode` can be lower than the mode that an explicit conversion keeps.
