# The fault suite on real processes

`tests/test_fault_*.py` was written after the engine, from its documents and public interfaces. All
times below were taken on a 32-core machine with a load average of 40 to 140, and are provisional.

## Design

**What a test observes.** `check_survival()` wraps a fault in three checks, so that each test states
only the fault and the nodes that must lose.

- Every node masters one resource with a value, a holder, two conversions and three waiters, all on
  survivors. Afterwards the queue is served one by one, and its order and values are compared.
- One session per node increments counters on the disk under table and row locks. A counter value that
  two writers were both acknowledged for, or a valid value block that differs from the disk, is a
  violation. This needs no clock. The load cannot deadlock, so any error on a survivor fails the test.
- The survivors must still be the same incarnations.

`test_fault_checks.py` shows that each of the three can fail. This load is light, because Python drives
it. `test_fault_bench.py` adds a heavier one with the history checker.

**Namespaces have no names.** `ip netns add` leaves a file behind when a test is killed, and needs unique
names. Here each namespace lives as long as a `cat` that reads a pipe from the test. The filter is in
a router namespace, so that a sender cannot tell that its packet was dropped.

**A write that is already on its way.** A node that resumes can refuse its queued I/O by itself, so that
alone does not test the fence. A proxy holds the write's bytes until the successor has written, and
releases them while the old holder is still paused. With the unfenced build the block is overwritten.

**Timing.** Most tests double the default periods. The deadlock bound and the 3 s disk outage are claims
about the defaults, so those tests keep them. The `bench` tests began with the defaults too. Under the
sanitizers at a load average of 140, their 8 nodes were evicted for silence with no fault injected. They
now use the doubled periods under a sanitizer, and those with 8 nodes run only in the optimized build,
with the defaults ([review](review.md)).

## Faults found

| Symptom | Cause | Fix |
|---|---|---|
| A write that waited through a disk outage was acknowledged by an image restored from a backup. | The data client compared only the image ID, which a backup shares. Only the control client compared revisions, and it lost the race. | The export description has the record revision, and the data client refuses one below its node's. |
| A rejecting firewall 130 ms after a start: the first node alone evicted running nodes within 4 ms. | A slot says "established" some renewals after its node begins to grant. Until then the first joiner was a majority by itself. | Members that the observer has heard from count in that majority's denominator. The new unit test failed for 4 of 20 seeds before. |
| In a lasting 5-3 split with rejects, a winner was evicted (`heartbeat_age_ms=264 refused_nodes=[0]`). Seen once, under ASan. | One refusal plus a short stall counted as a crash, even when the refused node was a loser that had just rejoined. | A stall is a crash only if every running established member is refused. The new unit test failed for 20 of 20 seeds before. |
| After a kill under ASan, 136 cycles outlived 2 s, and the median resolution was 1.5 s. | The detector ran one slice per loop iteration. The backlog after a rebuild makes the graph larger and the iterations slower at once. | One more slice per 0.4 ms of delay, up to 32. See below. |
| A full disk gave only "the disk reported an I/O error". | A completion event carries a code and no message. | The node logs the cause. The socket's reply is still generic. |
| `interlock bench` waited a minute, then said "the cluster did not settle". | A node that was evicted during start-up kept waiting for its peers. | It stops at once, with the cause of the eviction. |

**The detector's slices.** Six runs of the optimized build on 2 to 4 cores for each variant did not
separate them, so the measure is a deterministic test: 5,000 cycles, and a resolver that runs every 10 ms.

| Variant | Time to the last victim |
|---|---|
| One slice per call | 3,970 ms |
| Delay counted from the detector's deadline | 1,280 ms |
| Delay counted from the last call that left work | 240 ms |

The second was a wrong guess: every report that arrives moves the deadline to the present.

## Not faults

- The overload test first saw a node grow by 24 to 34 MiB, against a limit of 16. There were two causes,
  both bounded. A client that reads slowly fills its connection's buffers: the node stayed at 81 to
  86 MiB from 2 to 8 million refusals. And the resolver builds a graph of all 40,000 waits, in rounds
  that overlap while a member is late: it rose in steps of 15 to 25 MiB, to at most 63 MiB in four runs
  of 12 million refusals. The test now reads its replies, and has a case with 1,000 locks per node.
- A lock on a resource that has a value never gets an upgrade right, by design.

## Open

About 40 runs of `interlock bench` had random schedules of some 20 overlapping faults and repairs in 10 s, at
60,000 requests/s. The checker's first messages for each run showed no violation of exclusion or order. Two schedules of the
`deadlocks` workload had cycles that outlived 2 s: in 5 of 7 runs before the slice change, and 4 of 6 after
it. Those four ran at a load average above 120, where recovery took 6 to 19 s; the last two runs passed.
One of them was repeated twice on an idle machine, as the case `faults/overlapping` of `scripts/benchmark`,
with no violation: the longest cycles lasted 1,022 and 1,063 ms. It is:

    interlock bench --workload deadlocks --rate 60000 --resources 300000 --duration 11 --seed 12 \
      --fault pause:5@0.30 --fault isolate:3@0.32 --fault pause:1,6,0@1.32 --fault resume:5@1.40 \
      --fault kill:4@2.22 --fault resume:1,6,0@2.42 --fault heal:3@2.82 --fault restart:4@3.62 \
      --fault leave:6@3.94 --fault pause:7@3.96 --fault restart:6@3.99 --fault resume:7@4.01 \
      --fault leave:1,5@4.96 --fault restart:1,5@5.26 --fault kill:2@6.46 --fault leave:7,0,4@6.66 \
      --fault restart:2@7.86 --fault restart:7,0,4@9.16

Faults that follow each other keep one rebuild from ending, and with it the names whose shard moved at
the first fault. One such request was still waiting after 5 s.
