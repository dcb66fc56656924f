# API-35: an epoll instance refused the 501st queue

Class 3. An independent model's test of host conditions found it.

**Cause.** Each queue's descriptor is an epoll instance that contains the process's one socket. Linux permits 500 paths from a file
through two instances.

**Fix.** Only 50 exported queues of a handle contain the socket. The others check it on a timer of 0.5 s, as sleeping threads do.

**Test.** `tests/regression/api/epoll_queue_limit.py`, in which every queue must also report the node's death.

**Cost.** Those queues are readable twice a second without an event, and report the node's death up to 0.5 s later.
