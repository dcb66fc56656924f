# `national` on 16 machines, 0.6.0 against 0.5.0

## Questions

One host with 32 cores cannot give 16 nodes their own cores, so these need machines. The smallest cluster that answers them has 16 with 8 cores, and one for the disk service.

1. How long do the rebuild after a crash and one leave take now, at full size and load? The aims are 5 and 44 s.
2. At which rate do the nodes saturate, and in what does the engine's thread then spend its time? The aim is 4 million requests/s.
3. Do [direct grants](direct-grants.md) cut the p99 by 15% on a real network?
