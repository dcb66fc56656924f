# The time of scripts/test

**Problem.** A whole run took 28 minutes on 32 cores at 89dadcf, and 2,019 s at 6052ce4. The first aim, 900 s, was not reached. At 10b1764 it took
40 minutes, and the aim became 20 minutes with warm caches and 35 without: see [the scheduler](#the-scheduler) and [the caches](#caches).

## Compilation

| Option | Result |
|---|---|
| No ThreadSanitizer for single-threaded tests | Kept. The admission tests alone took 7 minutes under it on a busy host. |
| clang-tidy 22, which skips system headers | Kept: 233 to 110 s. Every check of version 14 still runs. Of the 46 newer ones, 12 are off. |
| clang-tidy on unity files | Rejected. It takes only 890 CPU-seconds, but `misc-unused-using-decls` ignores included files. |
| Unity builds for the sanitizers and fuzzers | Kept. AddressSanitizer's takes 3,500 CPU-seconds. Its gain by itself was not measured. File-local names must now differ within a target. |
| A unity release build | Not tried. Each small change would recompile 12 files. |
| `-O0` for `wire_format_test.cpp` under sanitizers | Kept: 50 CPU-seconds. It had taken 325 s on a busy host. |
| `-Og` for all tests under sanitizers | Not adopted. Two files compiled in 13 and 19 s instead of 19 and 45, but the long tests have their harnesses in headers. |
| Three stages compile at once, with their tests in virtual time | Kept. All take 695 s, of which the last 140 are AddressSanitizer's tests alone. |

## Tests in real time

On a saturated host, the release build's pytest used 0.7 cores per worker, so I expected 18 workers to fit on 32 cores. That was wrong: nodes
poll and the loads are closed loops, so a fault test uses the cores that it gets.

| Option | Result |
|---|---|
| Compile at idle priority beside the tests (923267f) | Removed. At load averages of 50 to 130, about one test in 900 failed. |
| Three builds' suites at once, with 6 workers each and `--dist loadgroup` (b565d99) | Removed. They took about 505 s, with 100 runnable threads and 3 failures in 2,426 tests. |
| One suite at a time, with 8 workers | Kept. Under a sanitizer, even that has up to 70 runnable threads. |

Even the fastest combination would take 1,200 s. Reaching 900 needs fewer builds, or fault tests that use less CPU.

## What the busy runs found

- A join hung if the priority booster's thread could not allocate before its first step (6247356).
- The benchmark's `kill` ended session processes before their node. That is the inferred cause of one exclusion violation in the `socket` model,
  since a live node releases a closed connection's locks (f8e5237). It was not reproduced.
- A test waited for a million refusals that a faster socket no longer caused after its master's demotion (425d313).
- `test_trace_measures_waits_deadlocks_and_its_window` once counted one handoff of two, under AddressSanitizer. The cause is unknown, and 28 further runs passed.

## The scheduler

Eight workers each occupied four CPUs, whatever their test used. At 10b1764, the optimized build's real-time tests were:

| Suite | Tests | Seconds | CPU-seconds | Seconds of tests with a peak of up to 1.3 cores |
|---|--:|--:|--:|--:|
| Regression scripts | 461 | 3,975 | 2,367 | 3,118 |
| pytest, without the packaging tests | 1,245 | 2,037 | 1,668 | 1,404 |
| CTest | 39 | 225 | 135 | 76 |

They were measured four at a time on four CPUs, so the peaks of load tests are too low.

| Option | Result |
|---|---|
| More unpinned workers | Failed before; see above. |
| pytest-xdist with a lock per CPU | Not built. A worker reserves its next test in advance, so the order is approximate, and three builds cannot share its queue. |
| Classify by mean CPU use | Not built. A script that idles for 30 s often has a burst of 2 s, and that burst is what it times. |
| Markers by hand | Not built as the rule. There are 1,700 tests, and their use differs by build. `exclusive_cpus` only overrides a measurement. |
| Reserve each test's peak in one second, within groups of four CPUs (chosen) | The reservations of a group never exceed it, even if all peaks coincide. |
| Repeat a test that ran with CPU steal | Rejected. A repeated test hides races. A failure prints the steal instead. |

A job is one pytest process for up to 15 s of one module's tests, so the module's cluster still starts once for many. All builds share one queue, which removes the
idle tail of each of seven stages. A test that saturates its group gets two, since pytest's load tests used to be unpinned. The audit still runs alone.
In a first version, jobs that need two groups left the fifth of five idle. Shared jobs now take such a group.

The first measurement ignored all reservations, which overloaded the CPUs. Two of 1,745 tests failed:

- `test_trace_measures_waits_deadlocks_and_its_window` had [a race](bugs/test-2-intermittent-tests.md).
- `test_other_calls_end_and_the_node_is_fenced_after_a_long_hang` got `ok` instead of `fenced` from a call to a paused node. I suspected a stale completion.
  In fact the shell that had started the run exited at that moment, and the kernel sends `SIGCONT` to an orphaned process group with a stopped member.

**Wrong guess: that sleeps were the cost.** The scripts' literal sleeps of 1 s or more sum to under 400 s of 3,975, and a sleeping test now occupies one CPU instead of four.
Nearly all are a fault's duration, or the time in which an eviction must not happen. Of four that await an eviction, only one could become a condition: with
a recovery handler, `INFO` shows `rebuilding` until the recovery, so no field marks the end of the takeover.

### The profile at 03995886

A test that is not in the profile gets a group and a process of its own, and 1,083 were missing. These durations of the stage `scheduled` come from a replay of one run's
measured times through `CpuPool`. It gives 1,678 s for the former profile, which took 1,653 and 1,663 s.

| Profile | Jobs | Seconds |
|---|--:|--:|
| The former | 2,314 | 1,678 |
| The new measurement | 1,665 | 1,487 |
| With the higher of each test's two peaks, since 248 tests would otherwise start to share on the evidence of one run | 1,668 | 1,532 |
| The same, and no test of Ceph shares a group (chosen) | 1,669 | 1,570 |

## Caches

| Option | Result |
|---|---|
| ccache, with a base directory and `-ffile-prefix-map` | Kept. In a second checkout, `src/core/base` took 0.8 s instead of 18, and 1.5 instead of 23 under AddressSanitizer. A unity file names its sources by absolute paths, so it hits only after preprocessing. |
| clang-tidy's results, by the hash of the preprocessed source | Not built. Preprocessing drops `NOLINT` comments and the spelling of macros, which checks read. |
| The same, by the content of each file that clang-scan-deps lists | Kept. The scan runs each time, so a new header that shadows another changes the key. Only passes are stored. Seven files have no compile command, and are always checked. |
| Unity files for `src/programs/cli` | Kept: 97 CPU-seconds, where the directory took 376. Hiding CLI11 behind an interface would rewrite every command for about the same gain. |
| A precompiled header of the standard library and fmt | Rejected. It saves about 1.2 s per file: 6.1 to 5.0 s, and 16.7 to 15.6 for a simulator test. GCC's 94 MB header differs in each compilation, so each rebuild of it would invalidate ccache's entries for every file. |
