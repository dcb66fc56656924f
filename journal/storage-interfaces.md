# Arbiter, DataDevice and DataFence

## Problem

One process was the store, the fence and the arbiter, and the runtime called its two NBD clients directly. Three voters and
Ceph RBD split those roles over different machines, and the lock log must follow the data to wherever it is replicated.

## Decisions

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who joins the two fences? | `submit_control_request`, below the engine. The engine keeps its one `fence` operation. | A second request type in the engine. Every transcript and the simulator would change for a back end that does not exist yet. |
| In which order? | The arbiter's, then the data fence. The arbiter refuses a fenced issuer, so only a live member blocklists. | In parallel, as first planned. It would save RBD's blocklist command and barrier, about 50 ms, of a 1.1 s eviction. |
| How does the data fence find a writer? | By `MemberId`. | A writer address in `MemberEntry`, which changes the stored record now, with no user. An RBD back end can register its address in a RADOS object before its first I/O, conditionally on not being fenced. This is untested. |
| What does the data fence promise? | An order, relative to the back end that ran it. | "No write lands after the reply". A prototype on Ceph 16 saw a late write in 22 of 80 trials without a map barrier on the reader's own handle. |
| Where is the reply callback? | In each request. | In the constructor, as before. Joining two fences then needs a table of pending IDs. |
| Where is the log? | A second `DataDevice`. | Log operations on the arbiter. Voters would then store gigabytes, and a restore would have two instants to match. |

The check for older and copied images stays outside the interfaces. `IoDriver` still owns its `PositionTracker`, and takes the disk's size
from it. Voters replace that check with their run numbers, so a common interface would have had one real implementation.

## Conformance

Thirteen checks run on the image file and on a back end in memory. The latter has a data fence that is separate from its arbiter, and loses unflushed
pages at a restart. Each check must fail with one of twelve planted defects, and the fence checks also fail on the service that ignores fences.
They do not cover outages or backlog limits, which `data_client_test.cpp` and `control_client_test.cpp` test for the image alone.
