# The protocol of the three voters

**Problem.** One disk service gave every lease and stored the membership record, so its pause stopped all grants.

## Options

Measured on one host before the work, as the gap between heartbeats when one process was killed or paused.

| Option | Gap | Verdict |
|---|--:|---|
| One service | The whole outage | Stays the embedded default |
| etcd, election timeout 1 s | 1,054 to 1,684 ms | Every lease lapses |
| etcd, 100 ms | 125 to 204 ms | Fits once into the lease, but a second election does not. Each heartbeat is a replicated `fsync`. |
| libraft, 100 ms | 145 to 218 ms | Archived upstream |
| Send to three, finish at the second reply | 6 to 13 ms | **Chosen**, with one CASPaxos register for the record |

A lost state is handled by the crash vectors of Michael et al., "Recovering Shared Objects Without Stable Storage" (DISC 2017).
[The internals](../docs/internals/arbiter.md) have the protocol. A randomized model of the design had passed 30,000 seeds. Four of its rules changed.

| The model's rule | Now | Why |
|---|---|---|
| A heartbeat read reports a revision that is known to be committed | It reports an upper bound, and whether that is committed | A member takes "no later revision" as the confirmation of its [view lease](view-lease.md). A lower bound would confirm a view that a majority has replaced. The model had no view lease. |
| The fencer tracks when it first read each slot, per voter and run | A fence's reply has the time since the voter's last accepted heartbeat | No read after the fence, and membership knows nothing of voters. It costs an assumption about the voters' clock rates. |
| A recovered record is a vote | It is none if the promise is higher | See below |
| A reader's write-back takes a new ballot | It repeats the proposal under its own ballot | Readers then do not abort a swap in progress |

## What the random test found in the first implementation

`ArbiterRandomTest` runs the real classes, 3 simulated seconds per seed, in about 9 ms.

| Defect | Failing seeds | Fix |
|---|--:|---|
| Recovery merged the replies of both peers without comparing their runs. A wiped voter then took the state of a superseded clone. | 95 of 2,000: lost swaps and fences | The two replies must be a quorum |
| After that fix: a peer was asked only once, and a late registration of a dead process superseded its run. The third voter waited for ever. | 3 of 2,000 | Ask both until the merge |
| Only voting voters told a peer that it was superseded. | 1 of 2,000, also a deadlock | All do |
| Only a record *copied from a peer* lost its vote. But a superseded clone had accepted ballot 21 itself, while its successor promised 22 without that record. | 1 of 3,000: two records with one revision | After each recovery, a record below the promise is no vote |

The last defect is also in the model, whose seeds never reached it. After the fixes, 31,000 seeds had no violation.

## Planted defects

| Defect | Failing seeds of 1,000 |
|---|--:|
| Vote without recovery | 959 |
| Recover from one peer | 439 |
| Ignore the runs in a quorum | 467 |
| Read without write-back | 333 |
| Report an uncommitted revision as committed | 23 |
| Shorten the lease wait from one voter's time | 480 |
| Shorten it past the start of the voter's run | 684 |
| Reply before the store | 242 |
| Recover from a superseded run | 45 |

The first six correspond to the model's. Two more are caught by scripts: the recovered vote, and a member that ignores an uncommitted revision.
They are edits in `tools/planted_bugs`, so the product has no switch for them.

## Limits

- Two old states at once are not detected. A process that learns that it is superseded could refuse to answer its peers, but it forgets that at its restart. Not built.
- Two running processes with one ID that the peers both reach supersede each other every 50 ms. The other two voters carry on.
