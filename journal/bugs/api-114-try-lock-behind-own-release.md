# API-114: a try-lock conflicts with its thread's own released lock (open)

Found by a model-run test of the fix of API-105, which caused it. A release waits while another handle of the process has an unpolled write and unread submissions, and the thread's next request runs ahead of it.
The fix stays, since API-105 let a write land under another node's lock. Left to try: let the node publish completed writes, so that the library sets no flag for them.

Test: `api/sibling_wait_refuses_own_try_lock.py`, expected to fail.
