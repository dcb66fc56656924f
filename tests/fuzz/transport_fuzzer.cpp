// The transport of a member, against a client that has the key. The input decides the hellos, the
// segments and the raw bytes inside and outside TLS, on up to 4 consecutive connections.
#include <sys/socket.h>
#include <sys/un.h>

#include "config/key_file.hpp"
#include "fuzzer.hpp"
#include "posix/files.hpp"
#include "posix/system_call.hpp"
#include "posix/temporary_directory.hpp"
#include "transport/testing/proxy.hpp"
#include "transport/transport.hpp"

namespace interlock::fuzz {
namespace {

using namespace transport;

constexpr MemberId kServer = make_member_id(0, 1);
constexpr MemberId kClient = make_member_id(1, 2);
constexpr int kMaxConnectionCount = 4;
constexpr int kMaxActionCount = 32;

// What all inputs share.
struct Environment {
  Environment() {
    config.key_file = directory.get_path() / "key";
    std::ignore = posix::create_file(config.key_file, generate_key_line(), 0600);
    config.keys = get_or_abort(load_keys(config.key_file));
    tls.emplace(config.key_file, config.keys, logger);
    // A Unix socket, because TCP would exhaust the host's ports at this rate of connections.
    (directory.get_path() / "socket").native().copy(address.sun_path, sizeof(address.sun_path) - 1);
  }

  posix::FileDescriptor open_socket(decltype(&::connect) attach) const {
    posix::FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
    posix::check_result(
        attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        "bind or connect");
    return socket;
  }

  posix::FileDescriptor open_listener() const {
    ::unlink(address.sun_path);
    posix::FileDescriptor socket = open_socket(::bind);
    ::listen(socket.get(), kMaxConnectionCount);
    return socket;
  }

  posix::TemporaryDirectory directory;
  spdlog::logger logger{"fuzzer"};
  TransportConfig config{.cluster_id = "fuzzer", .max_retained_size = 256 << 10};
  std::optional<TlsContext> tls;
  sockaddr_un address{.sun_family = AF_UNIX};
  // The target of the server's probes.
  posix::FileDescriptor client_listener = open_test_listener();
};

class Scenario final : private TransportListener {
 public:
  Scenario(Input& input, Environment& environment)
      : input_(input),
        environment_(environment),
        transport_(environment.config, environment.open_listener(), poller_, send_queue_, *this,
                   environment.logger) {
    View view{.epoch = 2, .members = {kServer, kClient}};
    view.addresses[1] = format_address(get_local_address(environment.client_listener));
    transport_.set_view(now_, kServer, view);
  }

  void run_connection(std::uint64_t connection_number) {
    socket_ = environment_.open_socket(::connect);
    TlsStream& tls = tls_.emplace(environment_.tls.value(), ConnectionRole::client);
    while (!tls.is_established()) {
      INTERLOCK_CHECK(exchange_bytes(tls), "the handshake of connection {} failed",
                      connection_number);
    }
    std::string hello = encode(Hello{.cluster_id = environment_.config.cluster_id,
                                     .sender = kClient,
                                     .receiver = kServer,
                                     .connection_number = connection_number});
    for (std::uint32_t count = input_.take_index(3); count != 0; --count) {
      input_.edit_bytes(hello);
    }
    write_segment(tls, hello);
    for (int count = input_.take_index(kMaxActionCount); exchange_bytes(tls) && count != 0;
         --count) {
      run_action(tls);
    }
  }

 private:
  Status receive_messages(MemberId /*sender*/, std::string_view bytes) override {
    verify_framing(bytes);
    const bool is_refused = bytes.front() == 0x7f;
    return is_refused ? Status(StatusCode::invalid_argument, "refused") : Status();
  }
  void handle_connection_refused(MemberId /*peer*/) override {}

  void write_segment(TlsStream& tls, const std::string& payload) {
    received_offset_ += input_.take_index(4) == 3 ? input_.take_integer<std::int16_t>() : 0;
    tls.encrypt(encode(static_cast<std::uint32_t>(payload.size())) + encode(received_offset_) +
                payload);
  }

  void run_action(TlsStream& tls) {
    switch (input_.take_index(8)) {
      case 0:
      case 1:
        return write_segment(tls, take_message(input_));
      case 2:
        return write_segment(tls, std::string(input_.take_bytes(input_.take_index(32))));
      case 3:
      case 4:
        return transport_.send_messages(now_, 1, take_message(input_));
      case 5:
        tls.encrypt(input_.take_bytes(input_.take_index(64)));
        return;
      case 6:
        return tls.get_output().append(input_.take_bytes(input_.take_index(64)));
      default:
        transport_.run_timers(now_ += std::chrono::microseconds(input_.take_index(256)));
    }
  }

  // Returns whether the connection is still usable.
  bool exchange_bytes(TlsStream& tls) {
    ByteQueue& output = tls.get_output();
    ::send(socket_.get(), output.get_bytes().data(), output.get_size(), MSG_NOSIGNAL);
    output.consume(output.get_size());
    poller_.dispatch(now_);
    const ssize_t size = ::recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
    ByteQueue plaintext;
    return size != 0 &&
           tls.decrypt({buffer_.data(), size > 0 ? std::size_t(size) : 0}, plaintext).is_ok();
  }

  Input& input_;
  Environment& environment_;
  MonotonicTime now_{std::chrono::hours(1)};
  Poller poller_;
  SendQueue send_queue_;
  Transport transport_;
  posix::FileDescriptor socket_;
  std::optional<TlsStream> tls_;
  std::uint64_t received_offset_ = 0;
  std::array<char, 65536> buffer_{};
};

}  // namespace

void run_input(Input& input) {
  static Environment environment;
  Scenario scenario(input, environment);
  for (int number = 1; number <= kMaxConnectionCount && !input.is_exhausted(); ++number) {
    scenario.run_connection(number);
  }
}

}  // namespace interlock::fuzz
