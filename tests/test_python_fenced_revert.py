"""The revert of a conversion while the node is being evicted, with a scripted order of input."""

import pytest

from interlock import FencedError, Mode
from interlock.core import lock_calls
from interlock.core.protocol import Protocol
from interlock.core.state import Delivery, LockState, RequestState


def test_conversion_after_a_fenced_cancel_raises_fenced_error():
    def start_conversion():
        request = lock_calls.Request("EX", no_wait=False, timeout=None, persistent=False,
                                     fail_if_retained=False)
        call = lock_calls.request_conversion(lock, request, awaits_grant=True)
        protocol.start_call(call)
        return call

    protocol = Protocol()
    grant = RequestState(Delivery(is_complete=True), is_pending=False)
    lock = protocol.add_lock(LockState(1, "row", None, grant, Mode.PR))
    cancelled_call = start_conversion()
    protocol.receive_data(b"+OK\r\n")
    protocol.abandon_call(cancelled_call)
    assert b"CANCEL" in protocol.output
    next_call = start_conversion()
    protocol.output.clear()
    protocol.receive_data(b"-FENCED evicted\r\n")
    protocol.receive_data(b">1\r\n$6\r\nfenced\r\n")
    while protocol.output:
        protocol.output.clear()
        protocol.receive_data(b"-FENCED evicted\r\n")
    with pytest.raises(FencedError):
        next_call.get_result()
