#include "voter/voter_link.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <system_error>

#include "protocol/codec.hpp"
#include "transport/socket.hpp"

namespace interlock::voter {
namespace {

constexpr Duration kPingInterval = std::chrono::milliseconds(100);
constexpr Duration kAttemptInterval = std::chrono::milliseconds(20);
constexpr Duration kProbeInterval = std::chrono::milliseconds(50);
constexpr Duration kRefusedAttemptInterval = std::chrono::milliseconds(250);
constexpr Duration kAddressReloadInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxWaitingFrameCount = 64;

}  // namespace

std::optional<std::vector<VoterConfig>> load_current_voters(
    const std::filesystem::path& config_file, std::string_view cluster_id) {
  if (std::error_code error; !is_regular_file(config_file, error)) {  // A pipe could block.
    return std::nullopt;
  }
  const Result<ClusterConfig> config = load_config(config_file);
  return config.is_ok() && config->has_voters() && config->cluster_id == cluster_id
             ? std::optional(config->voters)
             : std::nullopt;
}

// Half the suspicion timeout: after an outage, every node reconnects before it looks stale.
VoterLink::VoterLink(const ClusterConfig& config, std::uint32_t voter_id, transport::Poller& poller,
                     transport::TlsContext& tls, FrameHandler handle_frame)
    : config_file_(config.source_file),
      hello_{.cluster_id = config.cluster_id, .voter_id = voter_id},
      min_silence_timeout_(config.timing.suspicion_timeout / 2),
      poller_(poller),
      tls_(tls),
      handle_frame_(std::move(handle_frame)),
      address_(config.voters.at(voter_id).address),
      next_reload_time_(std::chrono::steady_clock::now() + kAddressReloadInterval) {}

void VoterLink::write_frame(FrameType type, std::string_view body) {
  if (is_connected_) {
    voter::write_frame(*connection_, type, body);
    return;
  }
  if (waiting_frames_.size() == kMaxWaitingFrameCount) {
    waiting_frames_.erase(waiting_frames_.begin());
  }
  waiting_frames_.emplace_back(type, body);
}

MonotonicTime VoterLink::run_iteration(MonotonicTime now) {
  // Every fourth attempt may take longer, so that a slow path still gets a connection.
  const Duration timeout = min_silence_timeout_ * (failed_attempt_count_ % 4 == 3 ? 4 : 1);
  if (connection_ && now - timeout >= ping_time_) {
    close_connection(
        now, {StatusCode::io_error,
              fmt::format("no answer within {} ms", timeout / std::chrono::milliseconds(1))});
  }
  if (!connection_ && now >= next_attempt_time_) {
    start_connection(now);
  }
  if (now >= next_probe_time_) {
    probe_path(now);
  }
  if (is_connected_ && ping_time_ == kNever && now >= last_input_time_ + kPingInterval) {
    write_frame(FrameType::ping, {});
    ping_time_ = now;
  }
  if (is_connected_ && !connection_->is_congested()) {
    connection_->send_output();
  }
  if (is_connected_ && connection_->has_failed()) {
    close_connection(now, {StatusCode::io_error, connection_->get_error()});
  } else if (is_connected_ && connection_->get_output_size() > kMaxUnsentSize) {
    close_connection(now, {StatusCode::io_error, "the voter reads too slowly"});
  }
  if (!connection_) {
    return next_attempt_time_;
  }
  return std::min(next_probe_time_,
                  ping_time_ == kNever ? last_input_time_ + kPingInterval : ping_time_ + timeout);
}

void VoterLink::start_connection(MonotonicTime now) {
  reload_address(now);
  const std::optional<Resolution> resolution = poll_resolution(address_);
  if (!resolution) {
    next_attempt_time_ = now + std::chrono::milliseconds(1);
    return;
  }
  if (!resolution->is_ok()) {
    close_connection(now, {StatusCode::io_error, resolution->get_status().get_message()});
    return;
  }
  address_count_ = (*resolution)->size();
  probe_address_ = (**resolution)[address_index_ % address_count_];
  try {
    adopt_socket(now, transport::begin_connect(probe_address_));
  } catch (const std::system_error& error) {
    close_connection(now, {StatusCode::io_error, error.code().message()});
  }
}

void VoterLink::adopt_socket(MonotonicTime now, posix::FileDescriptor socket) {
  transport::ConnectionOwner& owner = *this;
  connection_ = std::make_unique<transport::Connection>(
      std::move(socket), transport::ConnectionRole::client, poller_, owner, now);
  ping_time_ = now;
  next_probe_time_ = now + kProbeInterval;
}

// The kernel repeats a lost SYN only after 1 s, in which the next voter's failure would end the
// lease. So short attempts run beside the long one, and replace it once the path is back.
void VoterLink::probe_path(MonotonicTime now) {
  next_probe_time_ = now + kProbeInterval;
  sockaddr peer{};
  socklen_t peer_size = sizeof peer;
  try {
    if (probe_socket_.is_open() && ::getpeername(probe_socket_.get(), &peer, &peer_size) == 0) {
      adopt_socket(now, std::exchange(probe_socket_, {}));
    } else {
      probe_socket_ = transport::begin_connect(probe_address_);
    }
  } catch (const std::system_error& error) {
    close_connection(now, {StatusCode::io_error, error.code().message()});
  }
}

void VoterLink::stop_probing() {
  probe_socket_ = {};
  next_probe_time_ = kNever;
}

void VoterLink::reload_address(MonotonicTime now) {
  if (now < next_reload_time_) {
    return;
  }
  next_reload_time_ = now + kAddressReloadInterval;
  if (const auto voters = load_current_voters(config_file_, hello_.cluster_id)) {
    address_ = voters->at(hello_.voter_id).address;
  }
}

void VoterLink::reconnect_if_moved(MonotonicTime now) {
  const Address previous_address = address_;
  reload_address(now);
  if (address_ != previous_address) {
    close_connection(now, {StatusCode::io_error, "its address has changed"});
  }
}

void VoterLink::handle_progress(MonotonicTime now, transport::Connection& connection) {
  stop_probing();
  if (!connection.has_failed() && !connection.has_tls()) {
    connection.start_tls(tls_);
  }
  if (connection.is_authenticated() && !std::exchange(has_sent_hello_, true)) {
    voter::write_frame(connection, FrameType::hello, encode(hello_));
  }
  receive_frames(now);
  if (!connection_) {
    return;
  }
  if (!connection.has_failed()) {
    connection.send_output();
  }
  if (connection.has_failed()) {
    const bool is_key_refused = connection.get_error().starts_with("TLS") && !has_sent_hello_;
    close_connection(now, {is_key_refused ? StatusCode::invalid_argument : StatusCode::io_error,
                           connection.get_error()});
  }
}

void VoterLink::receive_frames(MonotonicTime now) {
  while (const std::optional<Frame> frame = read_frame(*connection_)) {
    if (!is_connected_) {
      if (Status status = verify_hello(*frame, hello_); !status.is_ok()) {
        close_connection(now, std::move(status));
        return;
      }
      is_connected_ = true;
      failure_ = {};
      failed_attempt_count_ = 0;
      for (const auto& [type, body] : std::exchange(waiting_frames_, {})) {
        write_frame(type, body);
      }
    }
    last_input_time_ = now;
    ping_time_ = kNever;
    try {
      handle_frame_(*frame);
    } catch (const ProtocolError& error) {
      close_connection(now,
                       {StatusCode::io_error, fmt::format("malformed reply: {}", error.what())});
      return;
    }
  }
}

void VoterLink::close_connection(MonotonicTime now, Status failure) {
  if (!is_connected_) {
    ++failed_attempt_count_;
    ++address_index_;
    waiting_frames_.clear();
  }
  const bool is_refused = failure.get_code() == StatusCode::invalid_argument;
  next_attempt_time_ = now + (is_refused ? kRefusedAttemptInterval : kAttemptInterval);
  failure_ = std::move(failure);
  connection_.reset();
  stop_probing();
  is_connected_ = has_sent_hello_ = false;
}

}  // namespace interlock::voter
