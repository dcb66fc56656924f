#include "admin/client/node_exchange.hpp"

#include <list>

#include "admin/chunks.hpp"
#include "protocol/codec.hpp"
#include "transport/socket.hpp"

namespace interlock::admin {
namespace {

using namespace std::chrono_literals;

// A finished name resolution wakes nobody.
constexpr Duration kPollInterval = 10ms;

class NodeExchange final : private transport::ConnectionOwner {
 public:
  NodeExchange(const NodeRequest& request, transport::Poller& poller, transport::TlsContext& tls)
      : request_(request),
        poller_(poller),
        tls_(tls),
        resolution_(transport::begin_resolution(request.address)) {}

  std::optional<Result<std::string>>& get_result() { return result_; }

  void advance_time(MonotonicTime now, Duration timeout) {
    if (result_) {
      return;
    }
    if (resolution_.valid() && resolution_.wait_for(0s) == std::future_status::ready) {
      connect(now, resolution_.get());
    } else if (now - last_progress_time_ >= timeout) {
      fail(fmt::format("timed out after {} ms", timeout / 1ms));
    }
  }

 private:
  void connect(MonotonicTime now, const Result<transport::SocketAddress>& address) try {
    if (!address.is_ok()) {
      fail(address.get_status().get_message());
      return;
    }
    posix::FileDescriptor socket = transport::begin_connect(*address);
    descriptor_ = socket.get();
    ConnectionOwner& owner = *this;
    connection_.emplace(std::move(socket), transport::ConnectionRole::client, poller_, owner, now);
  } catch (const std::system_error& error) {
    fail(error.code().message());
  }

  void handle_progress(MonotonicTime now, transport::Connection& connection) override try {
    last_progress_time_ = now;
    if (connection.has_failed()) {
      fail(connection.get_error());
      return;
    }
    if (!connection.has_tls()) {
      send(descriptor_, &transport::kOperatorPreamble, 1, MSG_NOSIGNAL);
      connection.start_tls(tls_);
    }
    if (connection.is_authenticated() && !std::exchange(has_sent_, true)) {
      write_message(connection, request_.message);
    }
    connection.send_output();
    if (read_message(connection, answer_)) {
      result_ = std::move(answer_);
      connection_.reset();
    }
  } catch (const ProtocolError& error) {
    fail(error.what());
  }

  void fail(const std::string& cause) {
    result_ = Status(StatusCode::io_error, cause);
    connection_.reset();
  }

  const NodeRequest& request_;
  transport::Poller& poller_;
  transport::TlsContext& tls_;
  std::future<Result<transport::SocketAddress>> resolution_;
  std::optional<transport::Connection> connection_;
  int descriptor_ = -1;  // Owned by connection_.
  bool has_sent_ = false;
  MonotonicTime last_progress_time_ = std::chrono::steady_clock::now();
  std::string answer_;
  std::optional<Result<std::string>> result_;
};

}  // namespace

std::vector<Result<std::string>> exchange_messages(const std::filesystem::path& key_file,
                                                   const std::vector<PresharedKey>& keys,
                                                   const std::vector<NodeRequest>& requests,
                                                   Duration timeout) {
  spdlog::logger silent_logger("operator");
  transport::TlsContext tls(key_file, keys, silent_logger);
  transport::Poller poller;
  std::list<NodeExchange> exchanges;
  for (const NodeRequest& request : requests) {
    exchanges.emplace_back(request, poller, tls);
  }
  std::vector<Result<std::string>> results;
  for (NodeExchange& awaited : exchanges) {
    std::optional<Result<std::string>>& result = awaited.get_result();
    while (!result) {
      const MonotonicTime now = std::chrono::steady_clock::now();
      poller.dispatch(now);
      for (NodeExchange& exchange : exchanges) {
        exchange.advance_time(now, timeout);
      }
      poller.wait_until(result ? now : now + kPollInterval);
    }
    results.push_back(std::move(*result));
  }
  return results;
}

}  // namespace interlock::admin
