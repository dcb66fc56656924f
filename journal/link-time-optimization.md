# Link-time optimization

**Problem.** A request crosses the requester, the router, the master and the lock queues, each in several small
files. The guess was that inlining across them would save a good part of the engine's time.

**Tried.** `-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON` with g++ 12 and GNU ld, against the plain `-O3` build of the
same commit. It builds without warnings, and the library exports the same number of symbols. The machine was heavily
loaded (60 to 160 runnable processes on 32 cores), so every time below is provisional.

| | Without | With |
|---|---|---|
| Instructions per remote lock and release, two engines on one thread (callgrind) | 4,096 | 4,155 |
| The same in ns, best 3,200-lock sample of 10 interleaved runs | 224 | 262 |
| `bench --workload rows --nodes 2`, CPU µs per request, range of 5 runs | 2.6 to 4.5 | 3.1 to 4.1 |
| CPU time to build the command and the library | 891 s | 802 s |
| CPU time to add two test programs | 36 s | 91 s |
| Size of the command | 5.6 MB | 4.3 MB |

**Decision.** It stays off. The only figure that the load cannot disturb shows no gain, and each of about 35 test
and tool programs would repeat the code generation of what it links. The profile is flat (no function above 5%), and
the pools, lists and codec are in headers, where they are inlined anyway. The standard CMake variable still turns it
on. Worth measuring again on an idle machine, or together with profile-guided optimization, which was not tried.

**Later.** With `[[gnu::flatten]]` on the two main loops it [saves 15%](engine-instructions.md), and is now on for the library and the programs.

## The time of the first build

**Problem.** At 03995886, `scripts/build` took 444 s on 32 idle cores. The target was half of that. Its compilations take about 3,300 CPU-seconds, which is a limit of about 105 s.

**Causes.**

- `[[gnu::flatten]]` also inlines every rare callee that lacks `[[gnu::noinline]]`. `dispatch_messages()` had grown to 638 KB, with 17 copies of the interval forest's insertion and
  the destructors of a witness's record set. One function is one partition, and GCC's time grows faster than its size.
- `interlock-bench` depended on the target of `interlock`, so its link followed that link. The objects of `interlock` waited for the plugin in the same way.

| Change | `dispatch_messages()`, KB | `serve_slice()`, KB | Link of `interlock` on a busy host, s |
|---|--:|--:|--:|
| 03995886 | 638 | 195 | 252 |
| `noinline` on four functions of `RangeQueues`, the creation of a record set, the page allocator and the buffering of a suspended lock's message | 244 | 28 | 60 |
| Also on the forest's insertion and erasure | 207 | | 38 |

The host's load differed between these rows. With the dependencies removed too, one build of each commit on 32 idle cores gave:

| | 03995886 | 4bbb0d16 |
|---|--:|--:|
| `scripts/build`, s | 444 | **175** |
| The last link starts after, s | 293 | 123 |
| Links of the library, `interlock` and `interlock-bench`, s | 181, 169, 133 | 49, 51, 49 |
| `rows`, million commits/s, median (range) of 6 | 1.89 (1.61 to 2.36) | 1.97 (1.59 to 2.77) |
| `ticketing`, p99 in ms, best and worst of 6 | 0.53, 6.1 | 0.43, 12.6 |
| `hot-row`, thousand commits/s | 43, 51, 39 | 39, 38, 35 |
| The same on another host, median (range) of 6 | 77.7 (67 to 86) | 76.5 (66 to 87) |

The runs alternated, and none had a violation. On the first host the latencies followed the time that its vCPUs waited, which was 3 to 48 s per series, and highest in the series with the worst p99.
The second host did not confirm the loss on `hot-row`.

| Not built | Why |
|---|---|
| One incremental link for the three targets | They now link at once, so it would save CPU time only. |
| Objects without machine code | It saves under 10 s by estimate, and the plain links need that code. |
| More `noinline` in the requester and the dispatcher | The remaining callees are small or frequent. At most 50 s are left in the links. |

**To find the next such callee,** list the largest functions with `nm -CS --size-sort build/bin/interlock | tail`. A link with `-fdump-ipa-inline` writes each one's tree of inlined calls to `*.wpa.*.inline`.
