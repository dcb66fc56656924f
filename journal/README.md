# Journal

Each entry has one design decision: the problem, the options with their numbers, the failures and the wrong guesses. An entry describes the code of
its time. [The manual](../docs/README.md) describes today's. A *record* has measurements or findings, and decides nothing.

[`bugs/`](bugs) has the cause, the fix and the test of each bug, under its ID.

## Locks and the engine

| Entry | Status |
|---|---|
| [The baseline](baseline.md) | Record |
| [Placement of masters](placement.md) | In force |
| [Delegation](delegation.md) | In force |
| [Upgrade rights](upgrade-rights.md) | In force |
| [The fast path for delegated locks](fast-path.md) | In force |
| [Compatible requests are granted on arrival](compatible-requests.md) | In force |
| [Read-ahead for scans](read-ahead.md) | Removed; `prefetch_lock` remains |
| [Taking a conversion back](withdrawn-conversions.md) | In force |
| [The structure of the requester](requester-structure.md) | In force |
| [Memory layout](memory-layout.md) | Record sizes superseded by the next entry |
| [200 bytes per lock, and steps that do not grow](bytes-per-lock.md) | In force |
| [Returning memory after a burst](memory-return.md) | In force |
| [Huge pages for large tables](huge-pages.md) | In force |
| [Operations that grow with their input](slicing.md) | In force |
| [One budget for large operations, and a sweep of their sizes](limits-sweep.md) | In force |

## Features on top of plain locks

| Entry | Status |
|---|---|
| [Savepoints](savepoints.md) | In force |
| [Fencing tokens](fencing-tokens.md) | In force |
| [The holders and waiters of one resource](resource-query.md) | In force |
| [Range locks](range-locks.md) | In force |
| [Lockspaces](lockspaces.md) | In force |
| [A lockspace's fair share](lockspace-fair-share.md) | In force |
| [A page travels with its lock](page-transfer.md) | In force |
| [Commit numbers](commit-numbers.md) | In force |
| [One rule for value blocks](value-rule.md) | In force |
| [Lasting invalidation](lasting-invalidation.md) | Replaced by [One rule for value blocks](value-rule.md) |
| [Value blocks in a graceful leave](value-handover.md) | Replaced by [One rule for value blocks](value-rule.md) |
| [Value blocks through a wrong demotion](values-through-demotion.md) | Replaced by [One rule for value blocks](value-rule.md) |

## Deadlocks

| Entry | Status |
|---|---|
| [Deadlock detection](deadlock-detection.md) | In force; later entries replaced its batches and its resolver |
| [Dense deadlocks, the job thread, and the victim cost](deadlock-dense.md) | In force; [Victim selection without a pass per batch](deadlock-selection.md) replaced its passes |
| [Victim selection without a pass per batch](deadlock-selection.md) | In force |
| [Replacing a slow resolver](deadlock-election.md) | In force |
| [Other transactions while 5,000 cycles close](deadlock-pacing.md) | In force |
| [Cycles through a slow member](deadlock-slow-member.md) | In force |
| [The 2 s deadlock bound on slow machines](deadlock-bound.md) | In force |
| [200,000 deadlocks at once](deadlock-size.md) | In force; the target for unrelated transactions is missed |
| [One victim for cycles that are seen late](deadlock-survivors.md) | In force |
| [The hottest train](hottest-train.md) | In force |
| [`acquire_all` without deadlocks](ordered-requests.md) | In force |

## Load

| Entry | Status |
|---|---|
| [Admission](admission.md) | In force |
| [Where admission loses, and why](admission-losses.md) | Record |
| [Admission on two workloads that it was not designed for](admission-unseen-workloads.md) | Record |
| [Load control](load-control.md) | Replaced by [Admission](admission.md) |
| [Overload](overload.md) | In force; [Admission](admission.md) replaced its gate |
| [Hot tables](hot-table.md) | In force |
| [A node that its own sessions starve](starvation.md) | In force |

## Failures and recovery

| Entry | Status |
|---|---|
| [Membership on the shared disk](membership.md) | In force |
| [Leases: evicting a node that cannot keep one, and overlapping the wait](lease-lapses.md) | In force |
| [Failures of the path to the disk](disk-path-failures.md) | In force |
| [Refused I/O, and the steps of a leave](leave.md) | In force |
| [Rebuild](rebuild.md) | In force |
| [Takeover](takeover.md) | In force |
| [Live handover](handover.md) | In force |
| [Overlapping rounds of a handover](handover-overlap.md) | In force |
| [Order across a takeover](takeover-order.md) | In force |
| [The view lease](view-lease.md) | In force |
| [When to demote and promote](demotion-policy.md) | In force |
| [Restoring requested names first](restore-on-demand.md) | In force, except its temporary index |
| [No request waits for a scan](shard-changes.md) | In force |
| [The backlog after a failure](failover-overload.md) | In force, except its pacing |
| [Why the survivors stayed saturated](failover-cost.md) | In force |
| [Where the time of a crash goes](crash-latency.md) | In force |
| [Pacing a rebuild by load](rebuild-pacing.md) | In force |
| [A window for releases](release-window.md) | In force |
| [A second fault during a recovery](second-fault.md) | In force |
| [Indirect waits in a long recovery](indirect-waits.md) | In force |
| [Persistent locks, early release and failing fast](retained-lock-api.md) | In force, except its registry |
| [Persistent locks: one log, one keeper](prepared-locks.md) | In force |
| [The lock log: telling a torn tail from damage, and never refusing a release](lock-log.md) | In force |
| [Orphan locks](orphan-locks.md) | In force; [the log](prepared-locks.md) replaced its registry |
| [Fence agents](fence-agents.md) | In force |
| [Recovery in the ticketing example](ticketing-recovery.md) | Replaced by the next entry |
| [The ticketing example as a page-caching database](ticketing-engine.md) | In force |

## The shared disk

| Entry | Status |
|---|---|
| [The block-file service](disk-service.md) | In force |
| [Keys, ciphers and addresses of the disk connection](disk-tls.md) | In force |
| [Arbiter, DataDevice and DataFence](storage-interfaces.md) | In force |
| [The protocol of the three voters](voter-protocol.md) | In force |
| [Running voters, and the storage beside them](voter-service.md) | In force |
| [Stamps: the voters and the storage vouch for each other](storage-stamps.md) | In force |
| [Faults of voters and of Ceph under load](storage-fault-runs.md) | Record |
| [Data on Ceph RBD](ceph-rbd.md) | In force |
| [The log area in the image file](log-area.md) | In force |
| [When a flush must fail](lost-writes.md) | In force |
| [The latency of a durable write](durable-write-latency.md) | In force |
| [Telling the current image from its copies](image-identity.md) | In force, apart from the rules for a start |
| [Who vouches for an image](image-vouching.md) | In force |
| [Backups and restores](restore.md) | In force |

## Threads and the network

| Entry | Status |
|---|---|
| [Threads](threads.md) | Replaced by [Sessions and the engine thread](sessions.md), apart from the TLS records |
| [Sessions and the engine thread](sessions.md) | In force; [Spinning and waking](spinning.md) replaced its spin policy |
| [Spinning and waking](spinning.md) | In force |
| [Thousands of blocking sessions under load](wake-order.md) | In force |
| [The send thread](send-thread.md) | In force |
| [Rings between the engine and the send thread](socket-handoff.md) | In force |
| [Requests per engine thread](engine-throughput.md) | In force |
| [The engine's instructions per attempt](engine-instructions.md) | In force |
| [Why try-locks were slower than in 0.3.2](try-lock-regression.md) | In force |
| [Engine shards](engine-shards.md) | Rejected: one engine per node |
| [Link-time optimization](link-time-optimization.md) | Reversed for the request path by [The engine's instructions per attempt](engine-instructions.md) |
| [Transport](transport.md) | In force |
| [The TLS library of peer connections](tls-library.md) | Rejected: peers keep OpenSSL and Nettle |
| [Batching](batching.md) | In force |
| [The hops of a request and of a handoff](direct-grants.md) | [Removed](direct-grants-removal.md) |
| [The removal of direct grants](direct-grants-removal.md) | In force |

## Upgrades

| Entry | Status |
|---|---|
| [Extensible encodings](versions.md) | In force; [later](protocol-versions.md), each message and field got a version |
| [Versions of messages and fields](protocol-versions.md) | In force |
| [The first rolling upgrade](rolling-upgrade.md) | In force |

## Clients and operators

| Entry | Status |
|---|---|
| [What a process-per-session database lacked](attached-processes.md) | In force |
| [An attached process whose node has another clock, dies or hangs](attached-node-failures.md) | In force |
| [The node socket](node-socket.md) | In force |
| [Thousands of unpipelined clients](socket-threads.md) | In force |
| [The socket's limit with thousands of client processes](socket-limit.md) | In force |
| [Scans of thousands of attached sessions](session-scans.md) | In force |
| [Pipelines and the engine's thread](socket-hand-overs.md) | In force |
| [Guarded writes, and work on millions of locks](guarded-writes.md) | In force |
| [The Python client under interruption](python-client.md) | In force; [lock owners](lock-owners.md) replace its grouping of locks |
| [One explicit owner for each lock](lock-owners.md) | In force |
| [Stock Redis libraries, with their default settings](redis-libraries.md) | In force, but for the repeats |
| [Lost locks as a state of the client's process](session-scopes.md) | In force |
| [The operator endpoint](operator-endpoint.md) | In force |
| [Ending one session](terminate.md) | In force |
| [The wait history](wait-history.md) | In force |

## SQLite

| Entry | Status |
|---|---|
| [Concurrent writers under an unmodified SQLite](sqlite-concurrency.md) | In force |
| [The SQLite extension's redo log](sqlite-log.md) | In force |
| [The speed of a SQLite commit](sqlite-speed.md) | In force |
| [SQLite: refusals instead of repairs](sqlite-refusals.md) | In force |

## Tests

| Entry | Status |
|---|---|
| [The simulator](simulator.md) | In force |
| [The fault suite on real processes](fault-suite.md) | In force |
| [History checker](history-checker.md) | In force |
| [The history check, and three leads](history-check.md) | In force |
| [The independent audit](audit.md) | In force |
| [The independent check of 0.5.0](independent-check-0.5.0.md) | Record |
| [One check of freshness, and settings on the storage](storage-freshness.md) | In force |
| [Checking SQLite's cached reads](sqlite-cached-reads.md) | In force |
| [Arguments that depend on the order of different links](link-order.md) | In force |
| [Independent tests of the fixes for 0.6.0](independent-tests-0.6.0.md) | Record |
| [Snapshots of one instant on Ceph](ceph-snapshots.md) | In force |
| [Random API calls against a model](api-model-test.md) | In force |
| [Fuzzing](fuzzing.md) | In force |
| [Checking the SQLite extension from outside](sqlite-checks.md) | In force |
| [The time of scripts/test](test-time.md) | In force |
| [A search for intermittent tests](intermittent-tests.md) | Record |
| [Review of the code and its assumptions](review.md) | Record |

## Measurements

| Entry | Status |
|---|---|
| [How the benchmark measures](benchmark-method.md) | In force |
| [Session models in the benchmark](session-models.md) | In force |
| [From 8 to 64 nodes](cluster-size.md) | Record |
| [The `national` workload, and a longer round trip](national-workload.md) | Record |
| [The steady state of `national`](national-steady-state.md) | Record |
| [Where a request of `national` spends its time](national-steady-latency.md) | Record |
| [`national` at full size](national-at-size.md) | Record |
| [Where the time goes: `national` on 16 machines](where-the-time-goes.md) | Record |
| [`national` on 16 machines, 0.6.0 against 0.5.0](sixteen-machines-0.6.0.md) | Record |
| [Slow runs without a fault](slow-runs-without-fault.md) | Record |
| [Measurements of commit abe284a](measurements-abe284a.md) | Record |
| [Measurements of commit 89dadcf](measurements-89dadcf.md) | Record |
| [Measurements of version 0.2.0](measurements-0.2.0.md) | Record |
| [Measurements of version 0.3.2](measurements-0.3.2.md) | Record |
| [Measurements of version 0.5.0](measurements-0.5.0.md) | Record |
| [Measurements of 0.6.0](measurements-0.6.0.md) | Record |
| [Measurements of single features](measurements-features.md) | Record |
