#include "runtime/attach_listener.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <vector>

#include "posix/signals.hpp"
#include "session/layout.hpp"

namespace interlock::detail {
namespace {

// Further connections stay in the backlog, and use no descriptor of the host process.
constexpr std::size_t kMaxHandshakeCount = 32;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
constexpr int kRetryIntervalMs = 100;
constexpr std::string_view kRefusal =
    "-ERR this node is embedded in an application, and its socket serves only Node::attach\r\n";

// Returns the name of the lockspace, if `request` is complete.
std::optional<std::string_view> parse_attach_request(std::string_view request) {
  if (request == kAttachRequest) {
    return kDefaultLockspaceName;
  }
  const std::size_t size_end = request.find('\n', kLockspaceAttachPrefix.size());
  if (size_end == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view name = request.substr(size_end + 1, request.size() - size_end - 3);
  return request == make_attach_request(name) ? std::optional(name) : std::nullopt;
}

bool is_incomplete_request(std::string_view request) {
  return kAttachRequest.starts_with(request) || kLockspaceAttachPrefix.starts_with(request) ||
         (request.starts_with(kLockspaceAttachPrefix) && std::ranges::count(request, '\n') < 5 &&
          request.size() < make_attach_request(std::string(kMaxLockspaceNameSize, 'a')).size());
}

}  // namespace

AttachListener::AttachListener(std::unique_ptr<SocketListener> listener, Attacher attach)
    : listener_(std::move(listener)),
      attach_(std::move(attach)),
      thread_(posix::start_thread_without_signals([this] { run_thread(); })) {}

AttachListener::~AttachListener() {
  stop_request_.set_readable();
  thread_.join();
}

void AttachListener::run_thread() {
  pthread_setname_np(pthread_self(), "interlock-sock");
  for (bool can_accept = true; !stop_request_.clear_readable();) {
    std::vector<pollfd> requests{{stop_request_.get(), POLLIN},
                                 {can_accept ? listener_->get_descriptor() : -1, POLLIN}};
    for (const Handshake& handshake : handshakes_) {
      requests.push_back({handshake.socket.get(), POLLIN});
    }
    ::poll(requests.data(), requests.size(),
           can_accept && handshakes_.empty() ? -1 : kRetryIntervalMs);
    handshakes_.remove_if([this](Handshake& handshake) { return read_request(handshake); });
    can_accept = handshakes_.size() < kMaxHandshakeCount && accept_connection();
  }
}

bool AttachListener::accept_connection() {
  posix::FileDescriptor socket = listener_->accept_connection();
  if (!socket.is_open()) {
    return errno == EAGAIN;
  }
  handshakes_.push_back({std::move(socket), std::chrono::steady_clock::now() + kHandshakeTimeout});
  return true;
}

bool AttachListener::read_request(Handshake& handshake) {
  std::array<char, 512> buffer{};
  const ssize_t size = ::recv(handshake.socket.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) {
    return size == 0 || errno != EAGAIN || std::chrono::steady_clock::now() > handshake.deadline;
  }
  handshake.request.append(buffer.data(), size);
  if (const std::optional<std::string_view> lockspace = parse_attach_request(handshake.request)) {
    attach_(std::move(handshake.socket), *lockspace);
  } else if (is_incomplete_request(handshake.request)) {
    return false;
  } else {
    ::send(handshake.socket.get(), kRefusal.data(), kRefusal.size(), MSG_NOSIGNAL);
  }
  return true;
}

}  // namespace interlock::detail
