# CLIENT-31: a closed client's orphan lost its old mode

Class 1. An independent model's test of the core found it.

**Effect.** A socket client closed with an unread grant of a conversion between CW and PR. Its persistent lock became an orphan in the new
mode only, so another node got a mode that conflicts with the one that the client had held.

**Cause.** The node confirms such a conversion once `SIOCOUTQ` is 0. The peer's `close` also empties that queue.

**Fix.** Output counts as read only if the socket has not hung up after that `ioctl`. The kernel sets `POLLHUP` before it discards the queue.

**Test.** `tests/regression/clients/unread_exchange_orphans_new_mode.py`.

**Cost.** One `poll` per confirmation. A client that reads the grant and closes at once can leave an orphan in PW.
