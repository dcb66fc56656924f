# API-29: `pthread_cancel` aborted the process

Class 2. An independent model's test of host conditions found it.

**Effect.** A thread that was cancelled in a blocking call ended its process with `terminate`.

**Cause.** Calls reached cancellation points such as `poll` and `write`, and the forced unwind met `noexcept` frames.

**Fix.** No call is a cancellation point. Each public function that can make a system call disables cancellation until it returns, as do the
destructors and the C functions that call visitors. An unwind instead would leave a request that the node still grants.

**Tests.** `tests/regression/api/thread_cancel.py` and `HostProcessTest.NoCallIsCancellationPoint`.

**Cost.** Two atomic operations per call. A cancelled thread waits until its call ends. The SQLite extension's own file calls are not covered.
