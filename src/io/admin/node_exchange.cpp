#include "admin/node_exchange.hpp"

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
      : request_(request), poller_(poller), tls_(tls) {}

  std::optional<Result<std::string>>& get_result() { return result_; }

  void run_timers(MonotonicTime now, Duration timeout) {
    if (result_) {
      return;
    }
    timeout = std::min(timeout, request_.max_timeout);
    if (addresses_.empty()) {
      resolve_address();
    }
    const bool is_expired = now - last_progress_time_ >= timeout;
    if (is_expired && !rejection_cause_.empty()) {
      fail(rejection_cause_);
    } else if (has_connected_ && !connection_) {
      if (now >= next_attempt_time_) {
        --attempt_count_;
        connect_to_next_address(now);
      }
    } else if (has_untried_address() && (!connection_ || now >= next_attempt_time_)) {
      next_attempt_time_ = now + timeout / (2 * addresses_.size());
      connect_to_next_address(now);
    } else if (!result_ && is_expired) {
      result_ = Status(StatusCode::io_error, fmt::format("timed out after {} ms", timeout / 1ms));
      connection_.reset();
    }
  }

 private:
  void resolve_address() {
    if (const auto resolution = poll_resolution(request_.address)) {
      if (resolution->is_ok()) {
        addresses_ = **resolution;
      } else {
        fail(resolution->get_status().get_message());
      }
    }
  }

  // An address that has accepted the connection is final, because a query may have side effects.
  bool has_untried_address() const { return !has_connected_ && attempt_count_ < addresses_.size(); }

  void connect_to_next_address(MonotonicTime now) try {
    posix::FileDescriptor socket = transport::begin_connect(addresses_[attempt_count_++]);
    descriptor_ = socket.get();
    ConnectionOwner& owner = *this;
    connection_.emplace(std::move(socket), transport::ConnectionRole::client, poller_, owner, now);
  } catch (const std::system_error& error) {
    refusal_count_ += error.code() == std::errc::connection_refused ? 1 : 0;
    fail(error.code().message());
  }

  void handle_progress(MonotonicTime now, transport::Connection& connection) override try {
    if (connection.has_received()) {
      rejection_cause_.clear();
    } else if (connection.has_failed() && !connection.is_refused() && has_connected_) {
      // A node at its connection limit has closed this one, before the query was sent.
      rejection_cause_ = connection.get_error();
      next_attempt_time_ = now + kPollInterval;
      connection_.reset();
      return;
    }
    if (rejection_cause_.empty()) {
      last_progress_time_ = now;
    }
    if (connection.has_failed()) {
      refusal_count_ += connection.is_refused() ? 1 : 0;
      fail(connection.get_error());
      return;
    }
    if (!connection.has_tls()) {
      has_connected_ = true;
      // The preamble shares a packet with the proof of the key.
      send(descriptor_, &transport::kOperatorPreamble, 1, MSG_NOSIGNAL | MSG_MORE);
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
    if (!has_untried_address()) {
      const bool is_refused = refusal_count_ != 0 && refusal_count_ == addresses_.size();
      result_ = Status(is_refused ? kConnectionRefusedCode : StatusCode::io_error, cause);
    }
    connection_.reset();
  }

  const NodeRequest& request_;
  transport::Poller& poller_;
  transport::TlsContext& tls_;
  std::vector<SocketAddress> addresses_;
  std::size_t attempt_count_ = 0;
  std::size_t refusal_count_ = 0;
  MonotonicTime next_attempt_time_;
  bool has_connected_ = false;
  std::string rejection_cause_;  // Set while the node closes each connection without an answer.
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
                                                   Duration timeout,
                                                   const std::function<bool()>& should_stop) {
  spdlog::logger silent_logger("operator");
  transport::TlsContext tls(key_file, keys, silent_logger);
  transport::Poller poller;
  std::list<NodeExchange> exchanges;
  for (const NodeRequest& request : requests) {
    exchanges.emplace_back(request, poller, tls);
  }
  std::vector<Result<std::string>> results;
  bool is_stopped = false;
  for (NodeExchange& awaited : exchanges) {
    std::optional<Result<std::string>>& result = awaited.get_result();
    while (!result) {
      is_stopped = is_stopped || (should_stop && should_stop());
      const MonotonicTime now = std::chrono::steady_clock::now();
      poller.dispatch(now);
      for (NodeExchange& exchange : exchanges) {
        exchange.run_timers(now, is_stopped ? Duration::zero() : timeout);
      }
      poller.wait_until(result ? now : now + kPollInterval);
    }
    results.push_back(std::move(*result));
  }
  return results;
}

bool is_local_node(const NodeConfig& node) { return transport::has_local_host(node.address); }

}  // namespace interlock::admin
