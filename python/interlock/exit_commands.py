"""The commands of finalizers that run after the interpreter has stopped the client's thread.

That thread may have stopped between any two statements, so neither the Protocol's queues nor its
parser can be used. The reply to an ECHO marks the end of a command instead.
"""

import os
import socket

from interlock.channel import RECEIVE_SIZE, Channel
from interlock.core.call import Call
from interlock.core.resp import encode_command
from interlock.errors import ConnectionClosedError

# Seconds for each system call. A node that runs ends every release within 8.5 s.
EXIT_COMMAND_TIMEOUT = 10.0


def run_exit_command(channel: Channel, call: Call[None]) -> None:
    """Returns once the node has run the command of `call`, whatever its reply."""
    command = call.make_exit_command(channel.protocol)
    if command is None:
        return
    marker = os.urandom(16)
    try:
        if channel.may_have_partial_command:
            raise ConnectionError("a daemon thread was sending a command")
        channel.socket.settimeout(EXIT_COMMAND_TIMEOUT)
        channel.socket.sendall(encode_command(*command) + encode_command("ECHO", marker),
                               socket.MSG_NOSIGNAL)
        data = b""
        while marker not in data:
            new_data = channel.socket.recv(RECEIVE_SIZE)
            if not new_data:
                raise ConnectionError("the socket was closed")
            data = data[-len(marker):] + new_data
    except OSError as error:
        channel.shut_down()
        raise ConnectionClosedError(f"the connection has ended: {error}") from None
