// The limit with no lock work: a request makes one round trip to the node that its name selects,
// whose load thread echoes it, and a release is a one-way message. There is no TLS and no table.
#include <sys/socket.h>

#include "bench/backends/socket_backend.hpp"
#include "bench/backends/sockets.hpp"
#include "bench/failure.hpp"
#include "bench/parsing.hpp"
#include "posix/system_call.hpp"

namespace interlock::bench {
namespace {

constexpr timeval kAcceptTimeout{.tv_sec = 60};

enum class MessageType : std::uint64_t { request, grant, release };

// About the size of a lock request.
struct Message {
  MessageType type = MessageType::request;
  LockId lock = LockId::none;
  void* context = nullptr;
  std::uint64_t padding = 0;
};

class EchoBackend final : public SocketBackend {
 public:
  EchoBackend(const Plan& plan, NodeId node, const std::string& host)
      : SocketBackend(plan, node), listener_(bind_free_port(host)), inputs_(plan.node_count) {
    // Accepted sockets inherit the timeout.
    ::setsockopt(listener_.socket.get(), SOL_SOCKET, SO_RCVTIMEO, &kAcceptTimeout,
                 sizeof(kAcceptTimeout));
    posix::check_result(::listen(listener_.socket.get(), kMaxNodeCount), "listen");
  }

  std::string get_endpoint() const override { return format_address(listener_.address); }

  void connect_endpoints(const std::vector<std::string>& endpoints) override {
    for (NodeId peer = node_ + 1; peer < node_count_; ++peer) {
      posix::FileDescriptor socket = connect_socket(take_value(parse_address(endpoints[peer])));
      posix::check_result(socket.get(), "connect");
      posix::check_result(::send(socket.get(), &node_, sizeof(node_), MSG_NOSIGNAL), "send");
      connections_.add_connection(peer, std::move(socket), added_round_trip_ / 2);
    }
    for (NodeId count = 0; count < node_; ++count) {
      posix::FileDescriptor socket(posix::check_result(
          ::accept4(listener_.socket.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"));
      NodeId peer = kMaxNodeCount;
      posix::check_result(::recv(socket.get(), &peer, sizeof(peer), MSG_WAITALL), "recv");
      if (peer >= node_) {
        throw Failure("a connection to the none backend did not start with a node ID");
      }
      connections_.add_connection(peer, std::move(socket), added_round_trip_ / 2);
    }
    listener_.socket = {};
  }

  Result<LockId> request_lock(Transaction* /*transaction*/, std::string_view name, Mode /*mode*/,
                              bool /*no_wait*/, void* context) override {
    const LockId lock = allocate_lock_id();
    if (const NodeId target = select_target(name); target == node_) {
      complete_request(lock, context, StatusCode::ok);
    } else {
      send_message(target, {MessageType::request, lock, context});
    }
    return lock;
  }

  Status release_lock(LockId lock, std::string_view name) override {
    if (const NodeId target = select_target(name); target != node_) {
      send_message(target, {MessageType::release, lock});
    }
    return {};
  }

  BackendUsage get_usage() override {
    return {
        {.sent_message_count = message_count_, .sent_packet_count = connections_.get_send_count()}};
  }

 private:
  // A name that starts with @N/ goes to node N, as it does in Interlock.
  NodeId select_target(std::string_view name) const {
    if (name.starts_with('@')) {
      if (const auto home = parse_number(name.substr(1, name.find('/') - 1), node_count_ - 1)) {
        return *home;
      }
    }
    return get_shard(name);
  }

  void send_message(NodeId node, const Message& message) {
    const auto* bytes = reinterpret_cast<const char*>(&message);
    connections_.get_output(node).append(bytes, bytes + sizeof(message));
    ++message_count_;
  }

  void receive_bytes(NodeId node, std::string_view bytes) override {
    std::string& input = inputs_[node] += bytes;
    std::size_t offset = 0;
    for (Message message; offset + sizeof(message) <= input.size(); offset += sizeof(message)) {
      input.copy(reinterpret_cast<char*>(&message), sizeof(message), offset);
      if (message.type == MessageType::request) {
        send_message(node, {MessageType::grant, message.lock, message.context});
      } else if (message.type == MessageType::grant) {
        complete_request(message.lock, message.context, StatusCode::ok);
      }
    }
    input.erase(0, offset);
  }

  BoundSocket listener_;
  std::vector<std::string> inputs_;  // By node: an incomplete message.
};

}  // namespace

std::unique_ptr<Backend> make_echo_backend(const Plan& plan, NodeId node, const std::string& host) {
  return std::make_unique<EchoBackend>(plan, node, host);
}

}  // namespace interlock::bench
