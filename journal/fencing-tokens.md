# Fencing tokens

## Problem

Storage other than the disk service needs a number that rises with each PW or EX grant of a resource. But a resource ends with its last
lock, and its next master may be any node.

| Option | Result |
|---|---|
| A counter per resource, kept after its last lock | Rejected. Memory grows with every name that was ever locked, and a rebuild must restore it. |
| One sequencer | Rejected. A round trip for each grant. |
| The wall clock | Rejected. Safety would depend on synchronized clocks. |
| A Lamport clock per master, below the epoch (chosen) | No new message. `Remove`, `Assign` and `RegistrationDone` carry it through the directory. |

The epoch is durable, so it orders tokens across failures and cold starts. A master starts a new epoch at half of its 37-bit counter, and
stops at three quarters if no epoch can commit.

The counter steps by 2. A holder of an upgrade right converts from PW to EX without a message, and takes the reserved number.

## Cost

`Granted` grows by 9 bytes for a writer and by 1 otherwise. The requester's lock record grows from 88 to 96 bytes, since a repeated request
of a transaction and a local upgrade both need the lock's token. The master's records are unchanged. The fast path grants no PW or EX.
