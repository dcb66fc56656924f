# ORDER-1: a request without a position was overtaken

**Found by** an independent model's test. Around the demotion of a node with a round trip of 0.6 s, later requests of the same or
another node were granted first.

**Causes.** A master dropped a request of an earlier epoch, and served others until it was resent. A running transaction bypassed
backlogged requests younger than 200 ms. A demoted master sent new requests before it resent its own unanswered ones.

**Fix.** A dropped request leaves a placeholder in `DroppedRequestQueue`, and conflicting requests wait behind it. On the
requester, `UnsentRequestIndex` lets no request leave before an earlier conflicting one. Accepting the old request instead was
rejected: its origin may already have resent or forgotten it.

**Tests.** `order/overtaken_request.py`, `SubmissionOrderTest`.

**Cost.** A conflicting request waits for the resend, or for its origin's eviction, and deadlock detection does not see it
meanwhile. Under overload, a running transaction takes the backlogged requests for its name past the window. Neither was measured.

**Limits.** A request that has reached no serving master has no order relative to other nodes, to a local grant under a
delegation, or to a request on a shorter route.
