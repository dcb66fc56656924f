# Other transactions while 5,000 cycles close

## Problem

In `targets/many-cycles/interlock`, the p99 of other transactions in the 100 ms after the closing was 8.8 times the usual. The
target is 4 times. One stall of s ms in that interval gives a p99 of about s - 1 ms.

## Changes

- **A start delay** of 1 µs per wait, at most 10 ms, when a request finds the resolver idle. The first round used to begin inside
  the burst of closing requests. It found few cycles, and the rest waited for the pause after it.
- **Paced slices.** A round begins with slices of 128 records, 200 µs apart, instead of 512 records back to back.

## Results

Commit 243d1f8 with temporary switches, on an otherwise idle 32-core AMD EPYC virtual machine. The p99 of `ticketing` alone was
424 to 469 µs. The last two columns count the transactions with a lock time over 1.5 ms, by their start after the closing.

| Variant | p99 after the closing, ms | Longest resolution, ms | First 4 ms | Next 96 ms |
|---|---|---|---|---|
| Neither change | 3.7 | 186 | 329 | 135 |
| Start delay | 3.4 | 72 | 257 | 330 |
| Both | 2.6, 2.9, 2.9 | 91, 94, 96 | 219 to 286 | 31 to 89 |
| Both, and cancels 4 times slower | 2.5, 2.8, 2.9 | 149, 156, 158 | 211 to 269 | 16 to 108 |
| Detection postponed past the interval | 2.7, 2.8, 3.0 | 177, 189, 204 | 247 to 283 | 9 to 62 |

So detection no longer affects this p99, and the target is still missed at 6.5 times. The slow transactions start in the first
4 ms. They queue behind the closing requests, of which four nodes submit 1,250 each at one instant. Only a lower cost per queued
request would help. In a profile of a larger burst at `-O1`, `WaitIndex` and its trees had about a fifth of the engines' samples.

Wrong guesses: load control (4.4 ms without it, 3.9 ms with it, before these changes), and the `mmap` calls for report chunks
(2.9 ms without them). Each is one run.
