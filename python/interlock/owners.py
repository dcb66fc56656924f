"""The owner of the locks that the blocking client requests outside a transaction."""

import contextvars
import itertools
import threading

_owner_ids = itertools.count(1)
_MAIN_THREAD_OWNER = next(_owner_ids)
# The ID of the thread that has set it, and the owner.
_current_owner = contextvars.ContextVar("interlock_owner", default=(0, 0))


def get_thread_owner() -> int:
    """Returns the owner ID of the calling thread or greenlet, each of which has its own context.

    A worker thread that runs a copy of a task's context, as for asyncio.to_thread(), is a new owner
    for each such call. So tasks that happen to share a worker share no owner. The main thread is
    no such worker, and is one owner in every context.
    """
    if threading.get_ident() == threading.main_thread().ident:
        return _MAIN_THREAD_OWNER
    thread_id, owner = _current_owner.get()
    if thread_id != threading.get_ident():
        owner = next(_owner_ids)
        _current_owner.set((threading.get_ident(), owner))
    return owner
