# Overload

## Problem

At 3 million requests/s offered to a cluster that carried 1.4 million, on a loaded machine, the median
request took 165 ms, no request got the retryable error, and 5,663 deadlock cycles lasted over 2 s. The
only limit was 32,768 unanswered requests per destination, more than the sessions could ever submit. So
the whole backlog sat in the connections, where each of a detection round's four round trips, and every
release, waited behind it.

## Options

Only the last was built.

1. **A lower limit, with refusal at once.** It bounds the delay, but refuses a harmless burst, such as a
   bulk load, and refuses requests that only wait for a rebuild.
2. **A separate connection for detection.** It leaves releases in the backlog, so locks are held longer
   and conflicts multiply. Detection also relies on following `queued` on the same connection.
3. **A window per destination, with the backlog on the requester (chosen).** With 512 requests in
   flight, new work waits locally. The next step of a running transaction passes the backlog, since
   delaying it would only prolong its locks. New work is refused once the backlog is 200 ms old.

Two details came from working through failures. The backlog ages only while the destination answers, so
that a pause delays requests and refuses none. And a request older than an answered one no longer counts
against the window: a live directory node may have forwarded it to a silent master, and it must not hold
back requests for other resources.

## Result

The window was not measured by itself: the event loop changed at the same time. With 6 million
requests/s offered and 400,000 sessions, on an idle machine, the cluster carried 2.7 million, the median
request took 1.1 ms, and the longest deadlock lasted 1.1 s. The benchmark's one thread per node both
submits and serves, so it fell behind before the backlog aged, and got no retryable error. The fault
suite's overload test reaches that error through the node socket.
