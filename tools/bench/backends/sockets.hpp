// Blocking TCP set-up. Functions throw on failure.
#pragma once

#include "config/cluster_config.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::bench {

struct BoundSocket {
  posix::FileDescriptor socket;
  Address address;
  std::string interface;  // The numeric address that is bound: every interface for a host name.
};

// Binds a free port of `host`. Until this socket listens, it only reserves the port for a server
// that sets SO_REUSEADDR.
BoundSocket bind_free_port(const std::string& host);

// Returns a closed descriptor, with errno set, if the connection fails.
posix::FileDescriptor connect_socket(const Address& address);

}  // namespace interlock::bench
