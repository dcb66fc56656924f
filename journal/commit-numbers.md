# Commit numbers

## Problem

Logs of several nodes need one order. A counter under one EX lock cut an engine from 60,000 to 4,800 commits a second.

| Option | Result |
|---|---|
| A field in `Release`, `Update` and `Granted` | 8 bytes in each, also for programs that use no number. Restores, transfers, recalls and every later message type need it too, and one omission breaks the chain. |
| Use the [fencing clock](fencing-tokens.md) | It rises with each write grant, so everybody would pay for its messages. |
| A number in the transport's segment header | It covers every message, but the simulator does not run the transport. |
| A message that the outbox inserts once after each rise (chosen) | 12 bytes, about once a packet, and nothing while no number is issued. Each send tests one bit. |

A failed node's last numbers reach nobody. The epoch in the high bits covers them, as it does for tokens, and also covers cold starts and restores.

## Issuing without the engine

Attached processes share no writable memory, so there is no counter for the node. Each process has its own, which the engine reads before that process's operations. So two processes can issue one number.
Only numbers along a chain of locks need to differ.

The first design missed the fast path: a reader issues a number, and releases its delegated lock without any operation. The engine now also reads the counters when it scans
the fast slots for a recall. A planted bug covers that.
