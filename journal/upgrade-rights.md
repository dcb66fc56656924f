# Upgrade rights

## Problem

A booking takes PR on each of 1 to 3 seats and converts it to EX. With the tables and fares [delegated](delegation.md), the conversions are
up to 3 of its 7 remaining round trips, although almost no seat has a second holder above NL.

## Design

A node whose shared locks are often converted asks for an upgrade right with its request. If the lock is the only one above NL, the master
records EX, and the node converts with no message. Another request makes the master recall the right, and learn the true mode, before it
queues or refuses anything. Granting EX outright would save the same round trip, but readers would then wait for a lock that is only PR.

The cost is a recall when a second reader comes. A resource with a value block never gets the right.

## Gain by itself

Method: `scripts/benchmark 'mechanisms/*'` at commit 2d90604, on a 32-vCPU AMD EPYC VM; 8 nodes, windows of 3 s. Figures are
the median of three interleaved runs, with the worst in parentheses. Each row differs from the default in one setting. Other tenants disturbed
the host in this sitting, so the default's p99 is about 13% above that of the docs. Times are lock time per transaction, in µs.

| `is_local_upgrade_enabled`, `ticketing` at peak | p50 | p99 | Messages per request |
|---|---|---|---|
| true | 102 (106) | 471 (489) | 1.15 |
| false | 190 (197) | 1,057 (1,081) | 1.44 |

It saves a fifth of the messages but over half of p99, since the transactions that it shortens are the longest ones. Without it, p99 would
be about 0.7x the `valkey` backend's, and miss the target of 0.5x. It is on by default.

For comparison, in the same runs, `max_release_delay_ms = 0` ([batching.md](batching.md)) gave a p50 of 123 (143) and a p99 of 631 (684).
