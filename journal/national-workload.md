# The `national` workload, and a longer round trip

## Problem

`ticketing` holds its resident locks in NL, which a rebuild defers and witnesses omit, and nobody ever conflicts with them.
Its transactions make 6 requests over a round trip of 25 µs. So it hid both the cost of a failover and that of an engine
that finds its locks one at a time.

## The transactions

The ratio of 2,500 bookings to 67,000 enquiries, at 60 and 12 requests, gives 109,000 transactions a second at 1.5 million
requests. Bookings are 3.6%, so the p99 is a booking's. Sixty remote requests at 100 µs would take 6 ms on any system, so
a booking has 20 requests on its own or its train's names, and 40 on shared tables and catalog pages, which a lock
manager with modes can grant locally. Valkey has to send all 60.

With Zipf 0.9 over 64,000 trains, the hottest has 4.8% of the bookings: 189 a second. Each holds its inventory for the think
time of 2 ms, which is 38% without any tuning. Enquiries do not read the inventory: 2% of them would wait up to 2 ms, and the
p99 would measure the think time.

Seats are taken in EX at once. `ticketing` converts them from PR, which deadlocks a few times a run, and here any
abort should mean a miss.

## The cache

| Option | Result |
|---|---|
| Sessions use and convert their node's cached lock, as a buffer manager does | Closest to an engine, but a hit is no request, so the request rate would depend on the back end and the placement. |
| **Transactions take their own page locks, and the cached ones yield** | The offered load is the same on every back end. A page that the own node caches in EX still costs a notice, which is pessimistic. |
| Holders only convert down | The hot trains would be all NL within a second. So a holder tries to convert back a second later, without waiting. |

The cache has its own thread, queue and history, so it works with every session model. The checker sees its locks from
their grant on. Recording one only at its first notice would have been cheaper, but would miss the fault that matters:
a failover that forgets a cached lock sends no notice.

## The delay

| Option | Result |
|---|---|
| netem, or `TCP_TX_DELAY` with fq | Exact, but needs root and a kernel module. The test kernel has neither module. |
| A relay process | Two more system calls and a wake-up per hop, on a host whose cores are the limit. Not built. |
| **The sender holds each batch** | No privilege, and the same class serves every back end. A sleeping sender needs a timer wake-up. |

That wake-up matters: `--round-trip-us 100` measured 240 to 270 µs in the idle probe of 8 nodes, against 22 to 91 µs without
it. The report therefore gives the measured value, and comparisons must use that.

## First results

    interlock bench --seed 7919 --workload national --round-trip-us 100 --duration 8 --fault kill:3@4

The engine of 10b1764, 8 nodes on 32 vCPUs, three runs:

| | |
|---|--:|
| Taking 64 million locks, s | 33 to 42 |
| Bytes per lock | 299 to 300 |
| p99 lock time in the first 2.5 s of the window, by 100 ms, ms | 26 to 226 |
| Longest conflict-free wait after the crash, s | 2.3 to 2.8 |
| Until every name grants, s | 8.2 to 9.3 |
| Aborted transactions | 268,000 to 320,000 |
| Violations | 0 |

So the host is saturated before the crash. [A later entry](national-steady-state.md) has the causes.
