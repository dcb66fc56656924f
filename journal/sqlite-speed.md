# The speed of a SQLite commit

The target was 5 times one node's rate on 8 nodes, and twice stock SQLite's. Both are missed;
[the measurements of 89dadcf](measurements-89dadcf.md#sqlite) have the medians. The figures here are single runs of `scripts/benchmark
'sqlite/disjoint/[18]-nodes'` with temporary switches, on an idle 32-vCPU virtual machine. Equal runs differed by up to 4%.

## The disk path

| On commit 3e0ac19 | 1 node, commits/s | 8 nodes |
|---|---|---|
| Without the following three changes | 580 | 2,450 |
| With all three | 993 | 3,257 |
| Without sending the flush together with its writes | 734 | 2,906 |
| Without passing an attached process's buffers in its mapped segment | 796 | 2,858 |
| Without skipping `fallocate` on allocated pages | 971 | 3,383 |

nbdkit runs a connection's commands on many workers, so the early flush names the number of writes that it follows. NBD's FUA flag
would also save the round trip, but a write cannot return the image's position.

I expected the most from `fallocate`, and it gained nothing, because this host's ext4 has no journal. It stays: on an ext4 with one,
200 rewrites with `fdatasync` caused 200 journal commits with the call, and none without.

## Where the time goes

| µs per commit | 1 node | 8 nodes |
|---|---|---|
| The durable log write | 726 | 1,497 |
| Locks and value blocks | 57 | 474 |
| Checkpoints, spread over their commits | 183 | 292 |
| Everything | 1,028 | 2,545 |

A local `fdatasync` of three blocks takes 220 µs. The remaining 500 µs of a log write are probably the seven thread wake-ups
between the connection and the device. With 8 writers, each also waits for the running `fdatasync`, and then for a longer one of its
own. Twice stock SQLite would need about 900 µs for everything. The faster disk path helps one node most, so it lowered the
ratio from 4.2 to 3.3.

## What did not help

| Change | 8 nodes, with and without |
|---|---|
| Concurrent `fdatasync` calls instead of a group commit | 3,358; 3,257 |
| The disk client's thread spins for 200 µs before it sleeps | 3,312; 3,088. It costs up to a core per node, and gained nothing on contended keys. |
| Prefetching the segment's lock (2b48e34, removed) | 3,088; 3,146 |
| Home versions in value blocks, so that a checkpoint reads less (2b48e34, removed) | 3,088; 3,095 |

Not tried: a log write in one NBD command, a larger log, and checkpoints on another thread.

## The two modes

`scripts/benchmark --repeats 1 'sqlite/[dc]*/[18]-nodes*' 'sqlite/[dc]*/stock'`, in three alternating rounds on a 32-vCPU virtual
machine. Other tenants disturbed the first two: the vCPUs waited 2.0 and 1.5 s for 89dadcf, and 6.7 and 4.6 s for f485df6. In the
third they waited less than 0.2 s.

| Commits/s | 89dadcf | f485df6, `concurrent=1` | f485df6, default | Stock, 8 processes |
|---|---|---|---|---|
| Disjoint, 1 node | 664, 808, 796 | 438, 610, 789 | 517, 612, 873 | |
| Disjoint, 8 nodes | 2,788, 2,673, 2,898 | 1,245, 1,481, 2,870 | 228, 226, 439 | 3,611, 4,044, 5,205 |
| Contended, 1 node | 737, 882, 1,065 | 584, 747, 868 | 683, 742, 894 | |
| Contended, 8 nodes | 231, 292, 400 | 267, 294, 366 | 223, 290, 364 | 3,721, 3,741, 5,372 |

On contended keys the default mode only equals the queues per page, but its p99 is 31 ms against 111 ms. Arrival order moves the
writer lock to another node at every commit, and that node first reads the changed pages.

At d139766 each page took its own round trips, and that case reached 253, 156 and 320, against 337, 274 and 359 for 89dadcf. A
queued writer now locks and loads the pages of its previous transaction in one batch. Not tried: requesting the access lock with
that batch, and the segment with the pages' EX.

### On a quiet host

The same cases in three alternating rounds, in which the vCPUs waited for at most 0.3% of the time that they ran.
[Performance](../docs/performance.md#sqlite) has their medians.

| Commits/s | 89dadcf | b5a1bc7, `concurrent=1` | b5a1bc7, default | Stock, 8 processes |
|---|---|---|---|---|
| Disjoint, 1 node | | 820, 731, 758 | 763, 876, 766 | |
| Disjoint, 8 nodes | 3,510, 3,143, 2,932 | 2,948, 3,030, 2,734 | 631, 532, 432 | 5,240, 4,924, 4,896 |
| Contended, 1 node | | 872, 740, 920 | 753, 769, 746 | |
| Contended, 8 nodes | 414, 361, 347 | 450, 418, 411 | 452, 432, 448 | 4,818, 4,406, 5,514 |

With `concurrent=1`, the median is 6% below 89dadcf's on disjoint keys and 16% above it on contended ones; both ranges overlap.
On contended keys and 8 nodes, the median p99 is 122 ms at 89dadcf, 74 ms with `concurrent=1` and 25 ms by default. Stock SQLite has 0.4 ms,
but its longest transaction takes over 3 s.

## After 0.4.0

The target was stock SQLite's rate on 8 nodes. Temporary timers gave these times for one connection on three nodes, with the disk image in memory, on a busy host.

| µs per commit | Calls | Three samples |
|---|--:|---|
| Durable writes | 1.07 | 520, 785, 823 |
| The comparison of the pages' versions with the disk: the log's index, and then the home frames | 2 reads | 353, 442, 425 |
| Lock requests, in sequence | 11 | 378, 449, 402 |
| `get_value` and `set_value` | 11 | 75, 66, 76 |
| Checkpoints, with their writes | 0.03 | 104, 166, 134 |

The comparison came after 0.2.0, and keeps a stale value block from losing a commit. So it stays.

| Option | Result |
|---|---|
| Values with grants and releases | Built, and not kept. It removed 8 of the 11 calls, which cost 3 to 5 µs each while the node is awake. No gain showed beside the noise. |
| Pages with grants | Not built. With disjoint keys no page moves, and a commit reads no page from the disk. |
| Read the index and the home frames at once | Not built. A checkpoint between the two reads could hide a newer version. |

Three rounds on a 32-vCPU virtual machine then gave 1,960, 1,886 and 1,766 commits/s on 8 nodes, against stock SQLite's 4,433, 4,248 and 4,718. **The target is missed.**
Without the comparison, by a temporary switch, it was 2,346, 2,284 and 2,393. The durable writes alone took 2.3 ms per commit, and stock's rate leaves 1.8 ms for everything.
So no change to the extension that keeps one durable write per commit reaches it.
