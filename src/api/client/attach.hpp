// Connects a process to a node that runs in another process on the same host.
#pragma once

#include <filesystem>

#include "client/client.hpp"

namespace interlock::detail {

// Implements Node::attach().
Result<std::shared_ptr<Client>> attach_client(const std::filesystem::path& socket_path,
                                              std::string_view lockspace);
// The second half of that: reads the node's reply from `socket`. `boot_time` was measured before
// the request. Throws std::system_error.
Result<std::shared_ptr<Client>> receive_attach_reply(
    posix::FileDescriptor socket, posix::BootTime boot_time = posix::measure_boot_time(),
    const std::filesystem::path& socket_path = {});

}  // namespace interlock::detail
