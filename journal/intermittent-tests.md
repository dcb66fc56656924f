# A search for intermittent tests

**Problem.** About half of the full runs of `scripts/test` failed on one test, a different one each time.

## Method

A model repeated the real-time tests for an hour on six saturated CPUs of a busy host, several at once, each in its own network and mount namespaces. Short, new and Ceph tests ran most often.
A run was a script's case, a CTest test, or up to 15 s of a pytest module. Some runs had one of three perturbations:

| Perturbation | It finds |
|---|---|
| A preloaded library delays a third of a thread's wake-ups, flushes and `listen()` calls in `interlock` by up to 12 ms, at most every 40 ms. | A missing wait |
| A script's sleeps of up to 0.1 s are 50 times shorter. | A sleep in place of a wait |
| Each `wait_until` starts 0.1 s late, and a script's short sleeps are 40 ms longer. | A wait for a transient state |

| Build | Scripts | pytest | CTest | ASan | TSan | Of all: delayed, shortened, late |
|---|--:|--:|--:|--:|--:|---|
| Release, f21856c4 | 1,171 | 369 | 89 | 48 | 43 | 953, 64, 134 |
| `-O1`, five commits from 46dd386a to 2ed64b1c | 3,529 | 628 | 0 | 0 | 0 | 181, 11, 65 |

About 440 runs used Ceph. Of the 745 script cases, 613 ran at least six times, and 18 long ones never. Only changed pytest modules ran under the sanitizers, and not all of those.

## Failures

| Count | Test | Cause | Change |
|--:|---|---|---|
| 3 | `unreachable_copy.py`, with a delayed `listen()` | It connected once the socket file existed, which is from `bind()` on. Other scripts did the same. | `harness.wait_for_socket` waits for the listening state. |
| 2 | The start of Ceph | An OSD aborted in `io_setup`. Each cluster took 6,144 of the host's 65,536 AIO events. The second failure, a wait of 180 s for the OSDs, kept no log. | A cluster takes 1,536. An OSD's exit ends the wait, with its output. |
| 1 | `test_agent_of_dead_runner_ends_before_its_target_rejoins` | Its agent's process ID existed 3 s after the agent's timeout, and no longer minutes later. Reuse of the ID is inferred: `pid_max` was 32,768, and other tests' IDs fit 4,300 new tasks per second. | It also compares the working directory. 40 further runs passed. |
| 1 | `release_needs_free_space.py --rbd`, with delayed wake-ups | It exceeded 300 s. The delays also make its other case eight times slower. | None |

Runs that failed because the copied build lacked a program or could not be installed are not listed. No failure was traced to Interlock itself.

Reading found one more: the script of API-191 asserted the host's `vm.max_map_count`, which several distributions raise.

## The smallest margins

None of these limits was changed.

| Test | Measured | Limit |
|---|--:|--:|
| `conversion_deadlock_waits_for_resolver.py` | 1.6 s | 2 s |
| The scripts of the bound after a failure, whose refusal is due at 8.5 s | 8.9 s | 10 s |
| `page_reads_collapse.py` | 11 to 17 s | 35 s |
| `dense_attached_requests.py` | 0.84 s | 2 s |
| `stale_fence_time.py`, `hot_table_adoption_stalls_master.py` and `release_needs_free_space.py --rbd`, in a full run | 108 to 122 s | 300 s |

The repeats do not cover interference through a shared network namespace, which pytest's modules have in `scripts/test`.
