// Creation of TCP sockets. Every socket is non-blocking and close-on-exec.
#pragma once

#include "config/resolver.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::transport {

// Blocks on name resolution. A host name other than localhost listens on every interface and in
// both address families, because a host often resolves its own name differently than its peers do.
Result<posix::FileDescriptor> open_listener(const Address& address);

// Returns a socket whose connect() is in progress or complete. Throws std::system_error.
posix::FileDescriptor begin_connect(const SocketAddress& address);

// Returns the lowest round-trip time that TCP has recently measured, or zero without a sample.
Duration read_min_round_trip(const posix::FileDescriptor& socket);

// Returns whether the host of `address` resolves to a loopback address, or to one of a local
// interface. Blocks on name resolution. Throws std::system_error.
bool has_local_host(const Address& address);

// Returns whether `address` is a loopback address on which no process listens. Throws
// std::system_error.
bool is_free_loopback_address(const Address& address);

}  // namespace interlock::transport
