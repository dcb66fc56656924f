"""One exception for each error code of the node socket."""


class InterlockError(Exception):
    """The base of every error of this package."""


class ConflictError(InterlockError):
    """A request with no_wait=True or fail_if_retained=True would have had to wait."""


class LockTimeoutError(InterlockError):
    """The request was not granted within its timeout."""


class CancelledError(InterlockError):
    """The owner or an operator cancelled the request."""


class DeadlockError(InterlockError):
    """The request was the victim of a deadlock. Its transaction keeps its locks until it ends."""


class TryAgainError(InterlockError):
    """A later attempt may succeed. `cause` tells why this one failed, such as "thrashing"."""

    @property
    def cause(self) -> str:
        return str(self).partition(":")[0]


class UnacknowledgedError(InterlockError):
    """A down-conversion or a release is done, but other nodes may not see that yet."""


class FencedError(InterlockError):
    """The node lost its membership, and this client lost its locks. Open a new Client."""


class CommandError(InterlockError):
    """The node refused bad input, or the disk reported an error."""


class UnsupportedError(CommandError):
    """The feature needs a later version than the cluster or the node has. Nothing was changed."""


class PermissionDeniedError(CommandError):
    """The lockspace does not permit the user, or the disk operation. Nothing was changed."""


class ConnectionClosedError(InterlockError, ConnectionError):
    """The connection has ended, and its locks are lost. Open a new Client."""


_ERROR_TYPES: dict[str, type[InterlockError]] = {
    "CONFLICT": ConflictError,
    "TIMEOUT": LockTimeoutError,
    "CANCELLED": CancelledError,
    "DEADLOCK": DeadlockError,
    "TRYAGAIN": TryAgainError,
    "UNACKNOWLEDGED": UnacknowledgedError,
    "UNSUPPORTED": UnsupportedError,
    "NOPERM": PermissionDeniedError,
    "FENCED": FencedError,
}


def create_error(code: str, message: str) -> InterlockError:
    return _ERROR_TYPES.get(code, CommandError)(message)
