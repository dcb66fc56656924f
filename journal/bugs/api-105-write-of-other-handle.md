# API-105: a release overtook its process's write on another handle

**Found by** a model-run tester.

**Symptom.** A process held EX in one lockspace and wrote through its handle of another. The next holder saw the write
land under its own lock.

**Cause.** The write barrier, the wait of a closed client and the fast path's write count were per handle.

**Fix.** The library counts writes per process. While there is one, it flags each release, conversion and end, and
`ProcessTable` then adds a wait for each sibling to the barrier: first until the node has read the sibling's earlier
operations, then for its writes. A closed client always waits so. The node knows a process by its ID, or across PID
namespaces by a random token. Running the sibling's operations at once was rejected, since they may in turn depend on
this client's.

**Test.** `tests/regression/api/release_overtakes_write_of_other_handle.py`.

**Cost.** Outside a queue, a release also waits for the writes of the process's other handles, such as its other SQLite
connections. The fix needs the new library and node. No layout changes.
