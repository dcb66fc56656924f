"""A TCP proxy that delays every byte, as a long or congested path would."""

import asyncio
import contextlib
import threading


class DelayProxy:
    """Forwards a loopback port to `address`, HOST:PORT, on a thread. A context manager.

    It adds half of `round_trip`, in seconds, in each direction.
    """

    def __init__(self, address):
        self.round_trip = 0.0
        self._server_address = address.split(":")
        self._runner = asyncio.Runner()
        self._is_stopping = asyncio.Event()
        self._server = self._runner.run(asyncio.start_server(self._serve_client, "127.0.0.1", 0))
        self.address = "%s:%d" % self._server.sockets[0].getsockname()
        self._thread = threading.Thread(target=lambda: self._runner.run(self._is_stopping.wait()))

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *exception):
        self._runner.get_loop().call_soon_threadsafe(self._is_stopping.set)
        self._thread.join()
        self._server.close()
        self._runner.close()

    async def _serve_client(self, client_reader, client_writer):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            with contextlib.closing(client_writer):
                server_reader, server_writer = await asyncio.open_connection(*self._server_address)
                with contextlib.closing(server_writer):
                    await asyncio.gather(self._forward_stream(client_reader, server_writer),
                                         self._forward_stream(server_reader, client_writer))

    async def _forward_stream(self, reader, writer):
        loop = asyncio.get_running_loop()
        send_time = 0.0
        while data := await reader.read(1 << 16):
            # Strictly increasing times keep the chunks in order.
            send_time = max(send_time + 1e-6, loop.time() + self.round_trip / 2)
            loop.call_at(send_time, writer.write, data)
        await asyncio.sleep(send_time - loop.time() + 0.001)
        writer.close()
