#include "client/attach.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <bit>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/descriptor_passing.hpp"

namespace interlock::detail {
namespace {

constexpr Duration kAttachTimeout = std::chrono::seconds(8);
// A smaller step of CLOCK_REALTIME during the handshake only shortens the lease by its size.
constexpr Duration kMaxClockStep = std::chrono::milliseconds(1);

// Throws EAGAIN if the node's backlog is still full at `deadline`.
void connect_socket(int socket, const sockaddr_un& address, MonotonicTime deadline) {
  int result = 0;
  do {
    // A timeout of zero would mean none.
    const timespec remaining = posix::make_timespec(
        std::max<Duration>(deadline - posix::read_boot_clock(), std::chrono::microseconds(1)));
    const timeval timeout{remaining.tv_sec, remaining.tv_nsec / 1000};
    ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
    result = ::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  } while (result < 0 && errno == EINTR && posix::read_boot_clock() < deadline);
  if (result < 0) {
    throw std::system_error(errno == EINTR ? EAGAIN : errno, std::generic_category(), "connect");
  }
}

Status verify_layout_version(const NodePage& page) {
  const std::uint32_t max_version = std::max(page.layout_version, page.max_layout_version);
  if (page.layout_version <= kLayoutVersion && kLayoutVersion <= max_version) {
    return {};
  }
  return {
      StatusCode::unsupported,
      fmt::format("the node serves the layouts {} to {}, and this library has {}; upgrade the {}",
                  page.layout_version, max_version, kLayoutVersion,
                  max_version < kLayoutVersion ? "node first" : "library")};
}

// See CommitNumberIssuer. A node in another PID namespace has no ID here, but a socket file.
std::uint64_t get_node_process_key(int socket, const std::filesystem::path& socket_path) {
  if (const pid_t process_id = posix::get_peer_process_id(socket); process_id != 0) {
    return process_id == ::getpid() ? 0 : process_id;
  }
  struct stat status {};
  ::stat(socket_path.c_str(), &status);
  return ~(status.st_ino ^ std::rotl<std::uint64_t>(status.st_dev, 32));
}

Status parse_attach_refusal(std::string_view reply) {
  reply = reply.substr(0, reply.find('\r'));
  if (reply.starts_with(kUnknownLockspaceReply)) {
    return {StatusCode::invalid_argument,
            escape_bytes(reply.substr(kUnknownLockspaceReply.size()))};
  }
  if (reply.starts_with(kPermissionDeniedReply)) {
    return {StatusCode::permission_denied,
            escape_bytes(reply.substr(kPermissionDeniedReply.size()))};
  }
  // A node of layout 5 does not know the request for a lockspace.
  return {reply.starts_with("-ERR") ? StatusCode::unsupported : StatusCode::retryable,
          fmt::format("the node refused to attach this process: {}",
                      reply.empty() ? "it closed the connection" : escape_bytes(reply.substr(1))),
          reply.starts_with("-TRYAGAIN limit") ? RetryCause::limit : RetryCause::not_member};
}

}  // namespace

Result<std::shared_ptr<Client>> attach_client(const std::filesystem::path& socket_path,
                                              std::string_view lockspace) try {
  INTERLOCK_RETURN_IF_ERROR(validate_lockspace_name(lockspace));
  sockaddr_un address{.sun_family = AF_UNIX};
  if (socket_path.empty() || socket_path.native().size() >= sizeof(address.sun_path)) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("socket_path has 1 to {} bytes, not {}", sizeof(address.sun_path) - 1,
                              socket_path.native().size()));
  }
  socket_path.native().copy(address.sun_path, sizeof(address.sun_path));
  posix::FileDescriptor socket(
      posix::check_result(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  // The node learns of this process's death from the socket, so no child may keep it open.
  posix::ForkHandler::register_socket(socket.get());
  const MonotonicTime deadline = posix::read_boot_clock() + kAttachTimeout;
  const posix::BootTime boot_time = posix::measure_boot_time();
  connect_socket(socket.get(), address, deadline);
  // If this fails, the node has refused the connection, and its reply tells why.
  const std::string request = lockspace == kDefaultLockspaceName ? std::string(kAttachRequest)
                                                                 : make_attach_request(lockspace);
  ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
  if (!posix::wait_for_events(socket.get(), POLLIN, deadline - posix::read_boot_clock())) {
    throw std::system_error(EAGAIN, std::generic_category(), "poll");
  }
  return receive_attach_reply(std::move(socket), boot_time, socket_path);
} catch (const std::system_error& error) {
  return Status(
      error.code().value() == EAGAIN ? StatusCode::timeout : StatusCode::io_error,
      fmt::format("cannot attach to {}: {}", escape_bytes(socket_path.native()), error.what()));
}

Result<std::shared_ptr<Client>> receive_attach_reply(posix::FileDescriptor socket,
                                                     posix::BootTime boot_time,
                                                     const std::filesystem::path& socket_path) {
  std::array<char, 512> buffer{};
  std::array<posix::FileDescriptor, 3> descriptors;
  auto& [page_file, segment_file, doorbell] = descriptors;
  const std::string_view reply(
      buffer.data(), posix::check_result(
                         posix::receive_descriptors(socket.get(), buffer, descriptors), "recvmsg"));
  if (reply != kAttachReply) {
    return parse_attach_refusal(reply);
  }
  if (!doorbell.is_open()) {
    throw std::system_error(EMFILE, std::generic_category(), "recvmsg");
  }
  const auto [min_boot_time, max_boot_time] =
      std::minmax({boot_time.latest, posix::measure_boot_time().latest});
  if (max_boot_time - min_boot_time > kMaxClockStep) {
    return Status(RetryCause::not_member, "CLOCK_REALTIME was set while this process attached");
  }
  auto page =
      std::make_shared<posix::MemoryMapping>(page_file.get(), sizeof(NodePage), 0, PROT_READ);
  INTERLOCK_RETURN_IF_ERROR(
      verify_layout_version(*reinterpret_cast<const NodePage*>(page->get_bytes().data())));
  // The page faults and the session's first round trip would otherwise delay the first requests,
  // and with thousands of processes also the engine.
  ::madvise(page->get_bytes().data(), sizeof(NodePage), MADV_POPULATE_READ);
  auto channel = std::make_shared<ClientChannel>(std::move(doorbell), std::move(segment_file));
  channel->header.layout_version = kLayoutVersion;
  const Duration clock_offset = max_boot_time - channel->header.node_boot_time;
  const std::uint64_t node_process_key = get_node_process_key(socket.get(), socket_path);
  std::shared_ptr<Client> client = Client::create(
      std::move(page), std::move(channel), std::move(socket), clock_offset, node_process_key);
  client->get_session()->submit_operation({.type = OperationType::refill_ring,
                                           .argument = kSessionPort,
                                           .size = get_process_state().token});
  return client;
}

}  // namespace interlock::detail
