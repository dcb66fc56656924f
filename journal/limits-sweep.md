# One budget for large operations, and a sweep of their sizes

`interlock-limits-bench` runs the engines in the simulator, and lets each step last as long as its CPU time. It found the steps of [NODE-50](bugs/node-50-large-resource-steps.md) and [API-63](bugs/api-63-query-steps.md),
and the new bugs [NODE-160](bugs/node-160-query-after-takeover.md) and [NODE-161](bugs/node-161-backlog-of-grants.md).

## The sweep

Each shape has a million locks, or 30,000 pages, on four nodes. That is below the limit of 16 million locks on a node, and for some shapes below the size of the testers' scripts.
Each cell is the longest step in ms at 46dd386a → at 939572a9, with the demotions (D) and evictions (E) of healthy nodes. `-` was not run. *Growth* is the later total CPU time over that with a tenth of the locks; n log n gives 12.

Both were built with `-O2` and no link-time optimization, and ran once on a 32-vCPU host with a load of 70 to 190. So single values are noisy. The transport, the sessions and the socket are not part of it.

| Shape | No fault | Crash | Pause | Drain | Leave | Growth |
|---|--:|--:|--:|--:|--:|--:|
| `holders` | 45 (2D) → 22 | 26 → 28 (1D) | 30 (1D) → 30 | 21 (1D) → 23 | 23 → 30 | 11 to 13 |
| `delegated-holders` | 251 (1D) → 23 | 466 (1D) → 28 (1D) | 451 (1D) → 28 | 230 (1D) → 19 | 255 (1D) → 20 | 10 to 12 |
| `waiters` | 7 → 7 | 77 → 10 (1D) | 77 (1D) → 13 (1D) | 5 → 10 | 52 (1D) → 46 (2D) | 7 to 9 |
| `conversions` | 5 (1D) → 7 | 16 → 19 | 19 → 23 | 9 (1D) → 8 | 49 (2D) → 19 | 8 to 12 |
| `ranges` | 418 (2D) → 22 | 468 (2D) → 22 | 562 (1D) → 52 (2D) | 472 (2D) → 29 | 848 (3D) → 23 | 9 to 18 |
| `master-ranges` | 615 (2D) → 23 (1D) | 1,558 (1E) → 9 (1D) | 488 (1D) → 30 | 574 (2D) → 24 (1D) | 1,349 (1E) → 7 (1D) | 9 to 12 |
| `range-waiters` | 75 (3D) → 5 | 366 → 28 | 324 (3D) → 18 | 132 (4D) → 19 | 307 (2D) → 23 | 9 to 12 |
| `transaction` | 4 → 3 | 3 → 4 | 2 → 3 | 2 → 4 | 2 → 3 | 12 to 18 |
| `sequence` | 4 → 4 | 2 → 4 | 2 → 4 | 1 → 4 | 1 → 4 | 11 to 13 |
| `pending-requests` | 3 → 6 | 36 → 9 | 39 (3D) → 160 (1D) | 216 (6D) → 409 (5D) | 193 (5D) → 167 (6D) | 14 to 48 |
| `page-reads` | - → 3 | - → 4 | - → 3 | - → 4 | - → 3 | 7 to 10 |
| `prepares` | 77 (2D) → 37 (1D) | 84 (2D) → 39 (1D) | 94 (2D) → 48 (1D) | 82 (3D) → 32 (1D) | 92 (3D) → 93 (2D) | 13 to 18 |
| `orphans` | 4 → 5 | 6 → 3 | 3 → 4 | 2 → 4 | 3 → 4 | 10 to 18 |

Over the 60 cases that both ran, demotions fell from 68 to 30, and evictions from 2 to 0. The targets of no demotion and no step over 10 ms are not met.
With real processes, 40 concurrent prepares or ends of 50,000 locks had 1 and 2 demotions before, and none after, in one run each.

## What remains

| Shape | Steps |
|---|---|
| A million pending requests on as many names, through a pause, a drain or a leave | A first demotion causes further ones, and after the leave all requests got `retryable`. `Restorer::answer_demands` answers all waiting demands at once, and each epoch frees the deferred messages, guard demands and submission orders one by one. Why the drain's first node is demoted was not found. |
| A query of a million locks | The two lists of [API-63](bugs/api-63-query-steps.md) take 20 to 30 ms. |
| A takeover of one name | `Restorer::restore_name` lists the owner's locks in 10 to 25 ms, and `RetainedLocks::update_resource` visits them all. |
| A series of prepares | Each call still lists its locks, in up to 15 ms. |
| `master-ranges` | Some demotions follow no long step, and were not explained. |

Not swept: the first range on a name with many plain locks, an end by global ID, and an up-conversion behind writes ahead of a long queue. By reading, each is still one step.
The cost of the budget for the peak benchmark was not measured. The paths of an uncontended request gain two tests of an empty list.

## Options

| Option | Verdict |
|---|---|
| A sweep on real processes | On a shared host, demotions would come from its load. The simulator charges each node only its own CPU time. |
| A slice size for each operation | The earlier rule. 512 requests in one packet could each take a whole slice. |
| One budget that `Engine::set_time` renews, with a small minimum for each operation (chosen) | A small operation never waits for a large one. Grants, restorations and ends still have their own slice sizes. |

The sweep's first version showed no demotion even after a step of 0.9 s. It had no traffic to measure, and the simulator's default disables demotion.
