# The holders and waiters of one resource

## Problem

A master knows modes and queue positions. It does not know labels, or the locks that a delegation covers.

Sending those with each request would slow the common path, and asking every member costs 2N messages. So the master lists the lock IDs,
and each owner describes its own to the origin: 3 messages, and 2 for each owner and 256 locks. An owner first revokes its fast locks.

## Corrections

- A lock that is leaving its delegation is in neither the delegation's list nor the master's queues. The owner tracks such locks.
- One of 1,500 seeds got a stale answer from a master that did not know of its demotion. So a query ends with a barrier among the serving
  members, and restarts in a new epoch. That does cost 2(N − 1) small messages.
