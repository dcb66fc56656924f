# Read-ahead for scans

Read-ahead has been removed. `prefetch_lock` remains.

## Problem

The workloads written after the tuning showed their worst gap on `page-cache`: p99 lock time was 0.86x the `valkey`
backend's. That figure is a scan of about 180 pages, which takes its PR locks one at a time. Every page is cold, so no
delegation exists, and each lock costs a round trip of about 70 µs.

## Options

1. **Tell applications to request a range in one call.** That call exists, but a scan often does not know where it ends.
2. **Cheaper round trips.** The [send thread](send-thread.md) by itself took p99 from 13.2 (23.1) to 8.6 (9.2) ms.
3. **Predict the next names, and prefetch them (chosen).** The [node socket](node-socket.md) had just gained reservations,
   which yield to any other request, so a wrong prediction costs messages and never a conflict.
4. **Range locks.** Not built: names are opaque bytes, and a hash spreads a range over all masters.

The predictor is 8 bytes per transaction. It compares one byte per shared request, and builds a name only when that byte
has risen by one. It needs three exact predictions before it prefetches, and never runs further ahead than the scan is long.
Exclusive modes are left out, since two nodes that insert consecutive keys would recall each other's reservations.

## Gain by itself

`page-cache` for 2 s on 8 nodes, with the send thread, on a shared 32-vCPU host. Medians of three interleaved runs (worst), in µs:

| `is_read_ahead_enabled` | Lock time p50 | p99 | Messages per request | CPU per request |
|---|---|---|---|---|
| true | 75 (76) | 3,310 (3,506) | 3.92 | 42 |
| false | 54 (62) | 8,061 (9,306) | 2.62 | 50 |

The median transaction takes one lock, and now waits behind the bursts of the scans.

The cost is messages: a reservation that is held for over 1 ms needs a confirmation, and up to 32 are unused at the end of a scan.
Names whose number is not at the end, or is little-endian, are not predicted; `prefetch_lock` serves those.

## Removal

The predictor was deleted; commit abe284a has it. It parsed names that the contract calls opaque, was built for one synthetic
trace, and by default cost every matching workload 50% more messages. A database knows its next pages, and calls `prefetch_lock`.
