# CLIENT-40: close orphaned locks that finalizers had released

Class 2. An independent model's test of the clients found it.

**Effect.** Finalizers released 50 persistent locks on the client's thread. `close` on the main thread then left up to 49 of them as orphans.

**Cause.** Such a release cannot wait for its reply, and neither `close` nor the exit waited for it.

**Fix.** Both wait, for at most 10 s.

**Test.** `tests/regression/clients/finalizer_releases_lost_at_close.py`.

**Cost.** That wait, if the node hangs.
