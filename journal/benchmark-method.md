# How the benchmark measures

The main figure is a ratio to a peer, so most ways of getting it wrong flatter one side. This entry
records the choices and the mistakes. Every number here was taken on a 32-vCPU machine that was also
compiling (load average 10 to 75). They explain decisions, and are not results.

## One executor

Workloads and trace lines are all scripts of steps, and one executor runs them on every backend. The
peer therefore pays for the same generator, clock readings and history as Interlock. It gets a key per
request by a rewrite of the script, so its backend is only `SET NX PX` and a checked delete.

The executor alone (`--backend none --nodes 1 --workload rows`, with the history on) ran 3.3 million
attempts/s at 0.31 µs each. On 8 nodes, `none` held 3 million requests/s of `ticketing` with 400,000
sessions, and 4.2 to 5.2 million of `rows`. Zipf sampling is rejection-inversion, with no table to miss
the cache; `libm` was under 1% of a `rows` profile on Valkey.

An arrival takes any free session. Binding each arrival to a random one of a node's 5,000 sessions was
rejected without a run: about 75 of 40,000 sessions are busy at peak, so some arrivals would wait a
whole think time for their session, on either backend, while nearly all other sessions are free.

## Waiting

The first peer client spun for a fixed time after each send. On the busy machine that hurt it:

| Spin (µs) | `ticketing` p99 lock time on Valkey 9.1, two runs (ms) | Idle round trip p50 (µs) |
|---|---|---|
| 0 | 12.7, 33.6 | 130, 66 |
| 50 | 28.7, 52.2 | 73, 65 |
| 200 | 47.7, 64.0 | 62, 57 |
| 2000 | 43.0, 145.8 | 54, 58 |

The load average rose from 25 to 75 during these runs, so only the direction counts. No constant is
fair on both an idle and a busy machine. The option was removed, and the client now uses the runtime's
own `SpinPolicy`. In a profile of `rows` on Valkey (2.1 million requests/s, no spinning), the servers
took 56% of the CPU, the client's system calls 30%, the executor 8% and hiredis 0.6%.

## Overload

At first each iteration handled 256 events and then started up to 256 transactions. A thread that was
behind thus filled all its sessions. Now it starts none while its event buffer comes back full; the
delay still counts as lock time. At 3 million requests/s offered, which Interlock did not sustain:

| | Achieved | Request p50 | Cycles over 2 s |
|---|---|---|---|
| Always start | 1.40 M/s | 165 ms | 5,663 |
| Events first | 1.31 M/s | 2.9 ms | 0 (worst 1.7 s) |

The runtime's threading also changed between the two runs, so the gain is not that of this rule alone.
The first row remains a finding about the product: a client that keeps 400,000 requests in flight
delayed deadlock resolution past its bound.

The rule was later removed, because it hid the overload from the backend: the product now does the same for
every application ([overload.md](overload.md)).

## The generator's share of the thread

`perf record` on 8 nodes, in percent of all samples:

| Load | Clock readings | Drawing and formatting names | Executor | History | Total |
|---|---|---|---|---|---|
| `rows`, 1,536 sessions | 2.7 | 2.5 | 2.2 | 1.2 | about 9 |
| `ticketing` at 3x rate | 1.3 | 0.6 | 1.4 | 0.5 | about 4 |

The kernel had 47% and 63%. Nothing was cut: a table for the Zipf draw and one clock reading less would gain about 2% on
`rows` together, by estimate, and the table would change the names that a seed gives.

## Faults

Results live in memory shared with the coordinator, so a killed node's transactions still count. Workers
were first designed as plain forks. They are separate programs instead, because a child process costs
the coordinator a reaper thread, and forking a threaded process is unsafe.

A client cannot cheaply know a name's master, so "requests that the failure does not touch" are probes
on new names whose home is a survivor. They share the engine, queues and connections with the load.
Wrong guess: "active now" is not "survivor". In a rolling restart, probes went to nodes that joined
during the recovery, and their p99 was 401 ms. With targets active since before the fault, and restarts
3 s apart instead of 1 s, it was 9.5 ms.

The peak includes 2 million live resources, so the NL locks of a failed node must move too. The first
version waited 2 s after every membership change and then took 20,000 a second. In a rolling restart
it never began, and the median of live resources fell to 752,000. A rejoined node now retakes its own
locks at once, and only a loss starts the delay: 1,888,000 in the slower restart above.

With first-requester placement a seat's master is its NL holder, so a failure rebuilds almost nothing
(20 resources, against 208,850 with placement at the directory node). `rebuilt_resource_count` must be
read beside `recovery_ms`.

## Checking

- The rate of `rows` is not known in advance, and a history must hold all events of a sampled name. So
  an unrecorded 0.3 s run selects the fraction. Two backends can get different fractions;
  `--check-fraction` makes them equal.
- Traces were first sampled by their offered rate. Reading the code showed that a hundred transactions
  at time 0 then count as millions a second. Traces are now always checked in full.
- A trace with no window was sampled only until its shortest possible end. A sanitizer build exposed
  that: 13,744 live resources reported of 30,000. Its sample intervals now grow quadratically.
- A trace whose lines end in CR alone ran as an empty trace, because its first comment hid the rest.
  It is now refused.

A 1.07 GB trace with 5 MB lines was validated and spooled in 9.3 s and 48 MB.

## Across hosts

Barriers and results could have gone through the shared disk, but that may hold a real database. They
use value blocks instead. Merging the histories would need a bound on clock error below a handoff time,
so each host checks only its own, and the report says so.

The publisher first kept its blocks under NL, and a test hung once on 2 cores. A host that polls a block
can become its master, and when that host leaves, an NL holder cannot vouch for the value, so it turns
invalid for good. With first-requester placement, 4 of 6 loops of up to four runs hung. Held in PR, the
blocks survive the rebuild: no hang in 48 runs.

Consecutive runs were first told apart by withdrawing a node's parameters once all had read them. That
passed on loopback and failed on 8 machines with a 3 ms round trip, where nodes left seconds apart:
hosts read the previous run's parameters, or empty values. The likely cause is that a value outlives its
publisher's lock while a reader has one. Parameters are now addressed to each reader's incarnation, so
an earlier run cannot have written them, and nothing depends on a value disappearing.

## The peer's best case

The `valkey` backend reached 1.0 million requests/s on `rows`, and a separate hand-tuned client twice that. The
difference was not the client's code. That client gave each thread two connections and drew only those servers' keys,
so its batches were four times as large, and the server with the hottest key got no more load than the others.
`--valkey-shards` does the same. Medians of three interleaved runs on Valkey 9.1.0:

| Client | Sessions | Million requests/s | p99, µs |
|---|---|---|---|
| The backend, all 8 servers | 384 | 0.96 | 791 |
| `--valkey-shards 2` | 512 | 2.01 | 553 |
| `--valkey-shards 2` | 1,024 | 2.24 | 1,004 |
| `--valkey-shards 1` | 1,024 | 1.33 | 831 |
| The separate client, 8 connections per thread | 1,024 | 1.46 | 586 |
| The separate client, 2 connections per thread | 1,024 | 1.85 | 387 |

Wrong guess: that one server per client would be better still. With the separate client the servers were then
idle for a quarter of the time: each waits while its only client works. The option is off by default, because a
database cannot choose which names it locks.

## The cost of a failure

Probes on new names at surviving masters had a p99 of 2.6 ms through a pause, while about 40% of the real transactions
were blocked. So the report now sums the lock times of the survivors' own transactions (`stall_seconds`).

- **Requests that conflict with nothing.** Deriving them from the history was rejected: a request also waits,
  rightly, for a failed node's delegation, which no client sees. The report uses the requests that cannot conflict by
  construction, on `tx/ID` and on the tables. An eighth of the former belong to the failed master. Seats are not covered.
- **Packet loss** needs no privilege: a socket filter drops a random 5% of a node's incoming TCP packets.
- **A constant delay is not offered.** The test kernel has no `netem`, and a node listens on the address that it
  publishes, so a proxy would need support in the product. A periodic `isolate` and `heal` gives a flapping link.

## Comparing with commit abe284a

Both sides must run the same load generator. This builds today's benchmark on that commit's engine. It has no
`Node::attach`, so the models `processes` and `socket` do not work there, nor does `drain`.

    git worktree add --detach ../baseline abe284a && cd ../baseline
    git restore --source=main tools/{bench,checker,history,measurement,workloads}
    git restore tools/bench/backends/{sockets,connection_set}.{c,h}pp
    sed 's/kBenchDescription/"Benchmark"/' tools/bench/bench_command.cpp > src/cli/bench_command.cpp
    sed -i '/subcommand_program/d; s|backends/spin_policy.cpp||' tools/*/CMakeLists.txt
    sed -i -E 's/Node::attach\(([a-z_.]+)\)/Node::open(\1, 0)/' tools/bench/{.,sessions}/*.cpp
    scripts/build
