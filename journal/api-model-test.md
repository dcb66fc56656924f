# Random API calls against a model

The simulator drives `Engine`, so it never runs the client library or the dispatcher, where three wrong answers were. `api_model_test`
makes 400 random calls per seed on two embedded and two attached clients. It compares each outcome, value block and token, and the
holders and waiters, with a model that shares no code with the engine.

Determinism comes from a round trip to each master after every step, and from generating no deadlock. Two steps make their own
race: calls behind a write while the disk and the links are paused, and a cancel from a new thread.

| Planted bug, 20 seeds | First generator | Final generator |
|---|---|---|
| A cancel reaches the next transaction | caught | caught |
| A rollback with `orphan` does not convert down | caught | caught |
| A rollback lowers an explicit conversion | escaped | caught |
| An end overtakes the write of a released lock | escaped | caught |

The first generator drew locks uniformly, so few locks got the four calls that those bugs need. The final one prefers the lock with
the latest request, varies the weights by seed, and gives the paused-disk step locks of its own. Seeds 1,000 to 1,149 pass.
`scripts/plant-bugs build 'api/*'` repeats the table's last column.

The test found the second bug itself: the `orphan` option of a release and `adopt_orphan` share a flag. It also showed that a
request under a delegation passes waiters with which it is compatible, although rule 3 of the grant rule would queue it. No
conflicting request is overtaken, but the outcome depends on the delegation, so the generator omits such requests.

It has no faults, no deadlocks and no recovery calls, and does not check blocking notices.

## Prepares, pages and crashes

`prepared_model_test` does the same for persistent locks, with two lockspaces, refused and interrupted prepares, and crashes of one or two nodes. Its sessions also change three pages under ordinary, persistent, adopted and
prepared locks, and its handlers recover those pages by the manual's steps, with the logs of the failed nodes alone. Each grant must yield the latest version, and a commit number that is at least as high.

`scripts/plant-bugs build 'prepared-model/*'` takes out the fixes of PAGE-1 to 4 and PREP-1, 2, 4, 5 and 6 in turn, and the default eight seeds catch each. Three class 1 fixes have no such bug:
no decision depends on PREP-3's flag since the fix of PREP-4, PREP-7 needs 2^25 locks, and PAGE-5 changed only the manual. The pages found no new bug in 256 seeds, but showed that the manual omitted one refusal.
