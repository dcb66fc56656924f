# Fuzzing

**Problem.** A node runs inside a database server, so a crash on bad input takes the database down. The simulator
sends only messages that real engines produce, and says nothing about the others.

## Reaching the engine's handlers

A message passes its handler's first checks only with the current epoch, a live lock ID and the right attempt
number, so raw bytes and stored seed files would soon be useless. The input is instead a list of actions on three
real engines. It forges messages from the codec's own structs, with fields drawn from live values, or lets a real
message travel and replaces a few of its fields. The membership fuzzer likewise edits the record of a running
cluster, and recomputes the checksum.

The simulator's cluster was not reused: it throws on the first refused message, and the interesting states come
after one. `SteppedCluster` ends only that session, as the transport does.

AddressSanitizer cannot see the use of a free `Pool` slot, so `Pool` now asserts in builds without `NDEBUG`. The
assertion has not fired.

## Findings

| Fuzzer | Finding | Fix |
|---|---|---|
| engine | After forged messages, a node refused its own restore, and aborted. A parked message could throw out of `advance()` the same way. | No session is to blame, and the lock state cannot be trusted, so the node stops as `failed`. |
| engine | An announcement differed from the stored record of the same revision. The view followed one and evictions the other, until an invariant aborted. | The same revision must have the same epoch. |
| transport | A hello resumed a session inside a message. The sender read payload as a header, and produced empty segments without end. | `Session::resume` checks the boundary. |
| config | `id = 1e119` reached an undefined cast in toml++ before validation. | Read the ID with `value_exact`. |
| membership | An extreme timeout in the record overflowed in the stall monitor. | `validate_record` bounds the timing. |

The last appeared within seconds, from the kept corpus, after a change that began to use the record's timing; the
10-minute run before that change had been clean. The second came from the engine harness under a throwaway random
driver, built with g++ and no sanitizer, which ran about 5 to 10 times as many inputs per second. On the final code
that driver ran another 199,000 inputs without a finding.

## What cost time

- libFuzzer's entropic schedule took 42% of the engine fuzzer's time. `-entropic=0` took it from about 30 to 54
  inputs per second.
- The transport fuzzer manages under 30 inputs per second. The first guess was the TLS context; it is the handshake,
  for which the host's OpenSSL configuration then selected P-384. Hence the separate `session` fuzzer, 370 times as fast.
- Clang 14 cannot compile the deadlock detector's coroutines with `-fsanitize=function`, so that check is off.
- A fixed seed did not make runs repeat. Without mutations from compared values, four of the seven do. `socket` has
  real threads; why `config` and `trace` still drift was not found.

## The last run

`scripts/fuzz 600` after the last fix, on a loaded machine, from the corpus of the earlier runs. No finding.

| Fuzzer | Executions, both processes | Edges covered |
|---|---|---|
| engine | 40,291 | 12,512 |
| transport | 32,580 | 1,748 |
| session | 11,836,975 | 398 |
| membership | 76,746 | 4,237 |
| socket | 364,427 | 9,384 |
| trace | 26,890,980 | 766 |
| config | 6,855,016 | 1,204 |

The engine fuzzer was still finding new edges, so it deserves hours. Before this run, its corpus and the membership
fuzzer's covered these shares of the lines in `.cpp` files (gcov): lock, master and directory 99%, recovery 98%,
membership 91%, deadlock 89%, requester 85%, engine 83%.

**Not shown.** An input is at most 1 KiB, so the memory limit finds amplification but not a flood. A master accepts
any number of locks from a member, since `max_lock_count` is enforced by the requester.
