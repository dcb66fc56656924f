# The independent check of 0.5.0

A model that wrote none of the product's code recorded what clients sent and received on real processes, and checked that against the
[guarantees](../docs/guarantees.md). Its clients and checkers share no code with the product, and are not in the repository. They start clusters with `tests/support`,
whose range model also serves the deadlock runs. The last commit checked is 9a966c0e.

**No broken promise was shown.** One departure from the manual was found, which is now the known issue ORDER-32.

## Method

3 to 6 nodes ran, mostly at the default timing, on 8 shared CPUs, each in a network namespace, with the disk service or three voters. The runs for pages, stamps and the range model used loopback.

- **Clients:** C++ and C, both embedded and attached; the C library of 0.4.0; raw RESP; Python and its asyncio form.
- **Features:** conversions, direct grants, the fast path, ordered `acquire_all`, ranges, two lockspaces, values, pages, commit numbers and prepared transactions.
- **Faults:** kills, pauses, leaves, evictions, drains, `quiesce`, full stops, killed clients, one-way and two-way cuts, resets, packet loss, rate limits, and a paused or
  killed disk service or voter. Second faults hit handovers, new epochs and the merge after a stall. Nodes switched between 0.4.0 and this release under load, and the upgrade was then finalized.

| | All commits from d25fd9e2 | From 99460749 | 9a966c0e |
|---|--:|--:|--:|
| Fault steps in the mixed load | 1,941 | 956 | 209 |
| Recorded requests of that load | 42 million | 23 million | 3.7 million |

From 99460749 on:

| Promise | Check | Result |
|---|---|---|
| Exclusion, locks last | No two conflicting holds overlap. A prepared lock lasts until its end, and a retained one until the recovery. | 0 violations; 88,761 prepared and 2,008 retained locks |
| Order | No grant passes a conflicting request that was `queued` before its submission. | 0 |
| Order through a master's fault | Requests that are submitted 15 ms apart are granted in that order. | 0 among those known to have reached the master |
| Deadlocks | A cycle that closes during a fault gets one victim within 2 s. | 1,488 cycles, at most 0.66 s |
| No false deadlock | Each victim is on a cycle of a range model, with 10 to 60 transactions. Loads that cannot form a cycle get none. | 0; 9,338 cycles |
| 10 s | Each request ends during a lasting cut, pause or disk outage, also on a node that only receives. | At most 8.0 s; 5.5 s in the mixed load |
| Fence | A counter on the disk loses no confirmed increment. | 0 in 245,674 |
| Tokens, commit numbers, values, pages | Each rises, and none is stale. | 0; 4.4 million values and 1.6 million pages |
| Acknowledged release | The next try-lock on any node gets no `conflict`. | 0 in 963,498 |
| Stamps | An old copy of the storage or of the voters is refused. | 39 refusals, and no lost write |

The checks failed for each of 14 planted defects, such as a widened range, merged lockspaces, a longer hold, a lower token, a late recovery and a reversed order of grants.
Two runs of f60817af with nodes under ASan and UBSan had no report.

## ORDER-32

The earlier checks compared a request only with those that were already `queued`. A new one compares it with every earlier request of its process. It reported 27 grants, each up to 104 ms after
the overtaken submission. A directed test shows one cause without any failure: the first request goes through the directory node, and the second goes directly to the master. The other reports that were
examined fell into a handover or into the first use of a name. Not all were examined.

## Reports that were not the product's

- Requests were reordered by up to 0.5 s when their own node flooded a paused master. They had probably not left that node. With the flood from other nodes, 106 pauses reordered nothing.
  A cut without a demotion and a paused directory node also reorder requests before their arrival.
- 26 overlapping holds followed the harness's own unrecorded kill of a client. With its time recorded, there are none.
- Runs that were suspended for up to 45 s counted for their answers, but not for their times.

## Left open

- Once in 11,298 cycles, one request closed cycles that got two victims. Both were on a cycle. Whether each broke a cycle of its own was not recorded, and 4,614 of those cycles, which ran later with that check, had no such case.
- Before 99460749, new requests waited for up to 26 s on a rate-limited link while the conversions of cached locks went on, as the grant rule permits. Under ASan and overload, an `acquire_all` took 16 s to get `retryable`.

## Not covered

Ceph, `san`, fence agents, SQLite, savepoints, quotas and permissions, link delay (the kernel has no `netem`), separate machines, more than 6 nodes, and the peak rate.
Deadlock victims among ranges were checked exactly only without faults.
