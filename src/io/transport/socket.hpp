// Name resolution and creation of TCP sockets. Every socket is non-blocking and close-on-exec.
#pragma once

#include <sys/socket.h>

#include <future>

#include "config/cluster_config.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::transport {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;
};

// Never blocks: a host name is resolved on a thread of its own. Prefers IPv4, so that a listener
// and its peers select the same family. Throws std::system_error if no thread can be started.
std::future<Result<SocketAddress>> begin_resolution(const Address& address);

// Blocks on name resolution. A host name other than localhost listens on every interface, because
// a host often resolves its own name to a loopback address.
Result<posix::FileDescriptor> open_listener(const Address& address);

// Returns a socket whose connect() is in progress or complete. Throws std::system_error.
posix::FileDescriptor begin_connect(const SocketAddress& address);

// Returns the lowest round-trip time that TCP has recently measured, or zero without a sample.
Duration read_min_round_trip(const posix::FileDescriptor& socket);

}  // namespace interlock::transport
