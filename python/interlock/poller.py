"""The wait of the client's thread for its socket and its wake-up descriptor."""

import select
import selectors


class SelectorPoller:
    """Cooperates with any library that replaces selectors.DefaultSelector, as gevent does."""

    def __init__(self, socket_descriptor: int, wakeup_descriptor: int) -> None:
        self._socket_descriptor = socket_descriptor
        self._selector = selectors.DefaultSelector()
        for descriptor in (socket_descriptor, wakeup_descriptor):
            self._selector.register(descriptor, selectors.EVENT_READ)

    def watch_socket(self, has_output: bool) -> None:
        self._selector.modify(self._socket_descriptor,
                              selectors.EVENT_READ | (selectors.EVENT_WRITE if has_output else 0))

    def wait_for_descriptors(self) -> list[int]:
        return [key.fd for key, _events in self._selector.select()]

    def close(self) -> None:
        self._selector.close()


class EpollPoller:
    """The same, but another thread can take the socket out of `epoll` without ending the wait."""

    def __init__(self, socket_descriptor: int, wakeup_descriptor: int) -> None:
        self._socket_descriptor = socket_descriptor
        self.epoll = select.epoll()
        for descriptor in (socket_descriptor, wakeup_descriptor):
            self.epoll.register(descriptor, select.EPOLLIN)

    def watch_socket(self, has_output: bool) -> None:
        self.epoll.modify(self._socket_descriptor,
                          select.EPOLLIN | (select.EPOLLOUT if has_output else 0))

    def wait_for_descriptors(self) -> list[int]:
        return [descriptor for descriptor, _events in self.epoll.poll(maxevents=2)]

    def close(self) -> None:
        self.epoll.close()


Poller = EpollPoller | SelectorPoller


def create_poller(socket_descriptor: int, wakeup_descriptor: int) -> Poller:
    """Uses epoll only where the standard library does. It would block every other greenlet."""
    if selectors.DefaultSelector.__name__ == "EpollSelector":
        return EpollPoller(socket_descriptor, wakeup_descriptor)
    return SelectorPoller(socket_descriptor, wakeup_descriptor)
