# Delegation

## Problem

Every `ticketing` transaction takes two or three shared locks on the same few tables and fares. Each costs a sequential round
trip and a release, and all requests for a table go to one master. A hot table's holders are also all in that master's queue.

## Design

After a run of shared grants, the master lets a node hold one lock in that mode and grant it locally. It recalls the delegations before it queues or
refuses anybody, and defers requests meanwhile, so a local grant never overtakes a queued request. The cost is one more round trip for
the first conflicting request. A quick recall doubles the run that the next offer needs.

## Gain by itself

Method: `scripts/benchmark 'mechanisms/*'` at commit 2d90604, on a 32-vCPU AMD EPYC VM; 8 nodes, windows of 3 s. Figures are
the median of three interleaved runs, with the worst in parentheses. Each row differs from the default in one setting. Other tenants disturbed
the host in this sitting, so the default's p99 is about 13% above that of the docs. Times are lock time per transaction, in µs.

| Workload | `is_delegation_enabled` | p50 | p99 | Messages per request |
|---|---|---|---|---|
| `ticketing` at peak | true | 102 (106) | 471 (489) | 1.15 |
| | false | 338 (358) | 1,516 (1,655) | 2.21 |
| `recalled-table` | true | 34 (35) | 311 (334) | 1.23 |
| | false | 30 (33) | 169 (190) | 2.66 |

It is the largest single gain of the protocol: p99 falls to 0.31x. Counting the longest booking's round trips predicts much less. The likely
remainder is queueing on each node's thread, which handles half as many messages.

Repeated at commit ecb3a76, `ticketing` had a p99 of 489 (500) µs and 1.15 messages with delegation, against 696 (745) µs and 2.21
without. The gain is smaller, probably because the [send thread](send-thread.md) now takes the extra packets to a second core.

## Where it lost

`recalled-table` is one resource with 50,000 readers and 100 writers a second. Delegation still halves the messages, and cuts CPU per request
from 161 to 106 µs, but **p99 is 1.8 times higher**: requests that arrive during a recall wait for its round trip as well as for the writer. The
median gains nothing, because an uncongested round trip on loopback is only about 25 µs. The back-off did not stop the offers here: it
ended at a run of 256 grants, and a writer comes only once in 500 requests.

## A longer back-off

The run that an offer needs now doubles up to 2,048. `recalled-table` again, in a later sitting with the same method:

| Longest run needed | p50 | p99 | Messages per request | CPU per request, µs |
|---|---|---|---|---|
| 256 | 35 (37) | 297 (354) | 1.23 | 105 |
| 2,048 | 34 (37) | 195 (221) | 2.62 | 159 |
| no delegation | 35 (36) | 207 (214) | 2.66 | 161 |

This is a trade: the resource gives up the messages and CPU that delegation saved, and gets the p99 of no delegation. A resource passes 256 only after six more quick recalls
than late ones, so `ticketing` is unaffected (1.14 messages per request).

A rule by time, such as no offer within 30 ms of a write, was considered and not built. It would also stop delegating a resource with 300,000 readers
and 100 writers a second, whose master needs the relief. The gain of a delegation is the number of grants that it replaces, so the rule counts grants.

## Decision

On by default, with the longer back-off. Both variants stay in the code, since a node must work without a delegation anyway.
