"""ctypes bindings for the C API of build/lib/libinterlock.so."""

import ctypes
from ctypes import c_bool, c_char, c_int32, c_int64, c_size_t, c_uint32, c_uint64, c_void_p

from harness import BUILD_DIRECTORY

LIBRARY = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libinterlock.so"))
LIBRARY.interlock_get_last_error.restype = ctypes.c_char_p
LIBRARY.interlock_get_status_name.restype = ctypes.c_char_p
LIBRARY.interlock_lock_get_id.restype = c_uint64
NL, CR, CW, PR, PW, EX = range(6)
QUEUED, GRANTED, FAILED, BLOCKING, RELEASED = range(5)


class SizedStruct(ctypes.Structure):
    def __init__(self, **fields):
        super().__init__(size=ctypes.sizeof(self), **fields)


class RequestOptions(SizedStruct):
    _fields_ = [
        ("size", c_size_t),
        ("timeout_ns", c_int64),
        ("has_timeout", c_bool),
        ("no_wait", c_bool),
        ("notify_blockers", c_bool),
        ("acknowledge", c_bool),
        ("padding", c_uint32),
        ("persistent", c_bool),
        ("fail_if_retained", c_bool),
        ("more_padding", c_char * 6),
        ("adopt_orphan", c_bool),
    ]


class ReleaseOptions(SizedStruct):
    _fields_ = [
        ("size", c_size_t),
        ("acknowledge", c_bool),
        ("invalidate_value", c_bool),
        ("padding", c_char * 6),
        ("orphan", c_bool),
    ]


class HoldResult(SizedStruct):
    _fields_ = [
        ("size", c_size_t),
        ("lock", c_uint64),
        ("prior_mode", c_int32),
        ("has_prior_mode", c_bool),
    ]


class ValueBlock(SizedStruct):
    _fields_ = [
        ("size", c_size_t),
        ("byte_count", c_size_t),
        ("bytes", c_char * 64),
        ("is_valid", c_bool),
    ]


class Event(ctypes.Structure):
    _fields_ = [
        ("type", c_int32),
        ("status", c_int32),
        ("lock", c_uint64),
        ("context", c_void_p),
        ("incarnation", c_uint32 * 2),
        ("location", c_int32 * 2),
        ("mode", c_int32),
        ("fencing_token", c_uint64),
        ("retry_cause", c_int32),
    ]


def get_status_name(status):
    return LIBRARY.interlock_get_status_name(status).decode()


def convert_argument(argument):
    if isinstance(argument, ctypes.Structure):
        return ctypes.byref(argument)
    return c_int64(argument) if isinstance(argument, int) else argument


def call_function(name, *arguments):
    """Return the status name of interlock_NAME(*arguments). Structs are passed by reference."""
    function = getattr(LIBRARY, f"interlock_{name}")
    return get_status_name(function(*map(convert_argument, arguments)))


def get_output(name, *arguments):
    """Return the last parameter of interlock_NAME: a handle or a 64-bit integer."""
    output = c_uint64()
    status = call_function(name, *arguments, ctypes.byref(output))
    assert status == "ok", f"{name}: {status}: {LIBRARY.interlock_get_last_error()}"
    return output.value


def destroy_handle(type_name, handle):
    getattr(LIBRARY, f"interlock_{type_name}_destroy")(c_uint64(handle))
