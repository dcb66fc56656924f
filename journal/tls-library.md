# The TLS library of peer connections

## Problem

OpenSSL runs the handshake, and 240 lines of ours protect the records with Nettle
([threads.md](threads.md)). A security review will object to a hand-written record layer, and the process
loads three cryptographic libraries, because libnbd needs GnuTLS. GnuTLS alone had never been measured.
The rule was set beforehand: GnuTLS stays if it costs under 10% in p99 at peak and in `rows`.

## What was built

Commit 2448078 runs whole connections on GnuTLS 3.7.9, over memory buffers, with AES-128-GCM. It removes
the record layer, Nettle and OpenSSL, and passes the transport's tests.

Seven interleaved runs against the same tree without it, on 32 AMD EPYC vCPUs that ran nothing else:

    scripts/benchmark --repeats 1 targets/peak/interlock rows/1536/interlock

| Figure: median (range) | OpenSSL and Nettle | GnuTLS | Ratio | Pairs that GnuTLS lost |
|---|---|---|---|---|
| Lock time p99 at peak, µs | 469 (315 to 492) | 606 (459 to 680) | 1.29 | 7 of 7 |
| Lock time p50 at peak, µs | 97 (84 to 118) | 116 (105 to 154) | 1.20 | 7 of 7 |
| `rows`, million requests/s | 2.57 (2.40 to 2.72) | 2.26 (1.95 to 2.88) | 0.88 | 6 of 7 |

The smallest loss in p99 within a pair was 16%. **GnuTLS fails the rule on both figures, so the commit that
adds this file removes it again.**

**Wrong guess: that 0.6 µs more per record could not matter beside 6 µs of system calls.** OpenSSL's record
layer had already taught the same lesson. GnuTLS allocates buffers for every record and reads its header and
body separately; which part causes the loss was not profiled. The measurement had the engine and the load on
one thread. Repeat it if encryption ever leaves the thread that serves requests.

## What a later attempt should know

- No program can enable what `/etc/gnutls/config` disables, so the priority string needs an alternative
  for the cipher and for the group. The commit tests that, and names the file if it disables TLS 1.3.
- A session may be used by one thread at a time, as the manual says, which the transport already ensures.
  No session crosses a `fork`.
- GnuTLS updates the traffic key by itself after 2^24 records. The commit tests simultaneous updates with
  records in flight.

One part stays: keys and cluster IDs come from `getentropy`, so only the transport links OpenSSL.
