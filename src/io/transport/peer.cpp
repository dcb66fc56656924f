#include "transport/peer.hpp"

#include <system_error>

#include "posix/clock.hpp"

namespace interlock::transport {
namespace {

// Bounds the encryption work for one peer in one loop iteration.
constexpr std::size_t kMaxSendSize = 128 * 1024;
constexpr std::uint32_t kSendsPerRoundTripSample = 256;
constexpr int kRefusedTimePerDelay = 4;

}  // namespace

Peer::Peer(Environment& environment, MemberId member)
    : environment_(environment), member_(member), session_(environment.config.timing) {}

void Peer::set_address(MonotonicTime now, const std::string& address) {
  Result<Address> parsed = parse_address(address);
  if (!parsed.is_ok()) {
    end_session(parsed.get_status());
    return;
  }
  address_ = *std::move(parsed);
  // A server's first probe waits, because the client is about to connect.
  const bool waits = !is_client() && connection_number_ == 0;
  next_attempt_time_ = waits ? now + environment_.config.timing.max_retry_interval : now;
  environment_.schedule_advance(next_attempt_time_);
}

void Peer::set_blocked(bool is_blocked) {
  is_blocked_ = is_blocked;
  if (is_blocked_) {
    close_connections();
  }
}

void Peer::send_messages(MonotonicTime now, std::string_view bytes, SendPriority priority) {
  if (has_ended_) {
    return;
  }
  const std::size_t limit = environment_.config.max_retained_size;
  if (session_.get_retained_size() + bytes.size() > limit) [[unlikely]] {
    end_session({StatusCode::io_error, fmt::format("over {} bytes are unacknowledged", limit)});
    return;
  }
  session_.append(now, bytes);
  send_segments(now, priority);
}

Status Peer::adopt_connection(MonotonicTime now, std::unique_ptr<Connection>& connection,
                              const Hello& hello, std::uint64_t peer_received_offset) {
  if (has_ended_ || is_blocked_) {
    return {StatusCode::io_error, has_ended_ ? "the session has ended" : "a fault is injected"};
  }
  if (hello.connection_number <= connection_number_) {
    return {StatusCode::invalid_argument, fmt::format("connection_number={} is not above {}",
                                                      hello.connection_number, connection_number_)};
  }
  connection_number_ = hello.connection_number;
  close_connections();
  connection_ = std::move(connection);
  connection_->set_owner(*this);
  environment_.write_hello(*connection_,
                           {.receiver = member_, .connection_number = connection_number_},
                           session_.get_received_offset());
  resume_session(now, peer_received_offset);
  return {};
}

void Peer::run_timers(MonotonicTime now) {
  send_segments(now);
  const bool needs_connection = !connection_ || (is_client() && session_.is_stalled(now));
  if (!needs_connection || !address_ || has_ended_ || is_blocked_) {
    attempts_.clear();
    return;
  }
  if (!attempts_.empty() &&
      now - attempts_.front()->get_start_time() >= environment_.config.timing.handshake_timeout) {
    remove_attempt(*attempts_.front());
  }
  if (now >= next_attempt_time_) {
    start_attempt(now);
  }
  environment_.schedule_advance(next_attempt_time_);
}

void Peer::handle_progress(MonotonicTime now, Connection& connection) {
  if (&connection == connection_.get()) [[likely]] {
    has_progress_ = true;
  } else {
    advance_attempt(now, connection);
  }
}

std::optional<MonotonicTime> Peer::estimate_next_arrival(MonotonicTime read_time) {
  const std::optional<Segment> segment =
      has_progress_ && connection_ ? connection_->peek_segment() : std::nullopt;
  if (!segment) {
    return std::nullopt;
  }
  return segment->send_time ? arrivals_.estimate_arrival(*segment->send_time, read_time)
                            : read_time;
}

std::size_t Peer::deliver_next_segment(MonotonicTime now) {
  const Segment segment = connection_->read_segment().value();
  last_input_time_ = now;
  has_delivered_segment_ = true;
  Status status = session_.receive_segment(now, segment);
  if (status.is_ok() && !segment.payload.empty()) {
    status = environment_.listener.receive_messages(member_, segment.payload);
  }
  if (!status.is_ok()) [[unlikely]] {
    end_session(status);
  }
  return segment.payload.size();
}

bool Peer::try_read_input() {
  has_progress_ = true;
  return connection_ && connection_->try_read_input();
}

void Peer::finish_input(MonotonicTime now, bool has_deferred_input) {
  if (std::exchange(has_progress_, has_deferred_input)) {
    if (connection_ && connection_->take_partial_input_flag()) {
      report_partial_input(now);
    } else if (has_delivered_segment_) {
      partial_input_time_.reset();
    }
    has_delivered_segment_ = false;
    send_segments(now);
  }
}

// A segment can take several round trips, and the heartbeats wait behind it. If the backlog lasts
// for handshake_timeout, only whole segments count, so that an unusable link times out.
void Peer::report_partial_input(MonotonicTime now) {
  last_input_time_ = now;
  partial_input_time_ = partial_input_time_.value_or(now);
  if (now - *partial_input_time_ < environment_.config.timing.handshake_timeout) {
    environment_.listener.handle_partial_input(member_);
  }
}

void Peer::send_segments(MonotonicTime now, SendPriority priority) {
  if (!connection_) {
    return;
  }
  if (!connection_->is_congested()) {
    connection_->send_output(write_segments(now), priority);
  }
  if (connection_->has_failed()) [[unlikely]] {
    environment_.logger.info("lost the connection to {}: {}", format_member(member_),
                             connection_->get_error());
    connection_.reset();
    next_attempt_time_ = now;
    environment_.schedule_advance(now);
  }
}

bool Peer::write_segments(MonotonicTime now) {
  if (!session_.has_output(now)) {
    return false;
  }
  if (const MonotonicTime time = pacer_.schedule_send(now, environment_.packet_schedule);
      now < time) {
    environment_.schedule_advance(time);
    return false;
  }
  if (send_count_++ % kSendsPerRoundTripSample == 0) [[unlikely]] {
    pacer_.set_round_trip(read_min_round_trip(connection_->get_socket()));
    environment_.is_network_slow = pacer_.is_network_slow();
  }
  pacer_.record_send(now);
  ++environment_.sent_packet_count;
  do {
    Segment segment = session_.take_segment();
    segment.send_time = posix::read_boot_clock().time_since_epoch();
    connection_->write_segment(segment);
  } while (session_.has_output(now) && connection_->get_output_size() < kMaxSendSize &&
           !connection_->has_failed());
  return session_.has_output(now);
}

void Peer::resume_session(MonotonicTime now, std::uint64_t peer_received_offset) {
  if (const Status status = session_.resume(now, peer_received_offset); !status.is_ok()) {
    end_session(status);
    return;
  }
  environment_.logger.log(connection_number_ == 1 ? spdlog::level::debug : spdlog::level::info,
                          "connected to {}", format_member(member_));
  connection_->open_channels(environment_.send_queue);
  has_ever_connected_ = true;
  retry_delay_ = kMinRetryDelay;
  next_attempt_time_ = now;
  logged_error_.clear();
  handle_progress(now, *connection_);
}

void Peer::end_session(const Status& cause) {
  environment_.logger.error("ended the session with {}: {}", format_member(member_),
                            cause.get_message());
  has_ended_ = true;
  close_connections();
}

void Peer::start_attempt(MonotonicTime now) {
  next_attempt_time_ = now + environment_.config.timing.max_retry_interval;
  if (attempts_.size() == kMaxAttemptCount) {
    // The oldest attempt stays until its timeout, so that a slow handshake can complete.
    remove_attempt(*attempts_[1]);
  }
  const std::optional<Resolution> resolution = poll_resolution(address_.value());
  if (!resolution || !resolution->is_ok()) {
    schedule_retry(now, resolution ? resolution->get_status().get_message() : "", false);
    return;
  }
  const std::vector<SocketAddress>& addresses = **resolution;
  const std::size_t index = attempt_count_++ % addresses.size();
  refusing_addresses_.resize(addresses.size());
  try {
    attempts_.push_back(std::make_unique<Connection>(
        begin_connect(addresses[index]), ConnectionRole::client, environment_.poller, *this, now));
    address_indexes_[attempts_.back().get()] = index;
  } catch (const std::system_error& error) {
    schedule_retry(now, error.what(),
                   record_attempt_result(index, error.code() == std::errc::connection_refused));
  }
}

void Peer::advance_attempt(MonotonicTime now, Connection& attempt) {
  if (is_client() && !attempt.has_failed()) {
    next_attempt_time_ = now + environment_.config.timing.stall_timeout;
    if (!attempt.has_tls()) {
      attempt.start_tls(environment_.tls);
    }
    if (attempt.is_authenticated() && must_keep_connection(now, attempt)) {
      schedule_retry(now, "", false);
      remove_attempt(attempt);
      return;
    }
    if (attempt.is_authenticated() && hello_attempt_ != &attempt) {
      send_client_hello(attempt);
    } else if (const std::optional<Segment> segment = attempt.read_segment()) {
      receive_server_hello(now, attempt, *segment);
      return;
    }
    attempt.send_output();
  }
  if (!is_client() || attempt.has_failed()) {
    schedule_retry(now, attempt.get_error(),
                   record_attempt_result(address_indexes_.at(&attempt), attempt.is_refused()));
    remove_attempt(attempt);
  }
}

// A replacement silences the link for a round trip, which on a slow link can cause an eviction.
bool Peer::must_keep_connection(MonotonicTime now, const Connection& attempt) const {
  const Duration handshake_duration = now - attempt.get_start_time();
  return connection_ && last_input_time_ > attempt.get_start_time() &&
         handshake_duration >= environment_.config.timing.stall_timeout;
}

void Peer::send_client_hello(Connection& attempt) {
  // No byte may arrive on another connection once the Hello has stated the received offset.
  connection_.reset();
  std::erase_if(attempts_, [&attempt](const auto& other) { return other.get() != &attempt; });
  address_indexes_ = {{&attempt, address_indexes_.at(&attempt)}};
  hello_attempt_ = &attempt;
  environment_.write_hello(attempt,
                           {.receiver = member_, .connection_number = ++connection_number_},
                           session_.get_received_offset());
}

void Peer::receive_server_hello(MonotonicTime now, Connection& attempt, const Segment& segment) {
  const Result<Hello> hello =
      parse_hello(segment.payload, environment_.config.cluster_id, environment_.self);
  if (!hello.is_ok() || hello->sender != member_) {
    schedule_retry(now, hello.is_ok() ? "another node answered" : hello.get_status().get_message(),
                   false);
    back_off_after_refusal(now);
    remove_attempt(attempt);
    return;
  }
  // send_client_hello() made this attempt the oldest.
  std::unique_ptr<Connection> connection = std::move(attempts_.front());
  close_connections();
  connection_ = std::move(connection);
  resume_session(now, segment.received_offset);
}

// Each refusal costs both processes a TLS handshake, and that of an ended incarnation lasts until
// its eviction. A member that is about to learn of its join is delayed by only a fraction, and one
// that has had a connection not at all.
void Peer::back_off_after_refusal(MonotonicTime now) {
  if (has_ever_connected_) {
    return;
  }
  first_refusal_time_ = std::min(first_refusal_time_, now);
  const Duration delay = std::min((now - first_refusal_time_) / kRefusedTimePerDelay,
                                  2 * environment_.config.timing.stall_timeout);
  next_attempt_time_ = std::max(next_attempt_time_, now + delay);
}

void Peer::schedule_retry(MonotonicTime now, const std::string& error, bool is_refused) {
  if (!error.empty() && std::exchange(logged_error_, error) != error) {
    environment_.logger.info("cannot connect to {} at {}: {}", format_member(member_),
                             format_address(address_.value()), error);
  }
  next_attempt_time_ = std::min(next_attempt_time_, now + retry_delay_);
  retry_delay_ = std::min(2 * retry_delay_, environment_.config.timing.max_retry_interval);
  environment_.schedule_advance(next_attempt_time_);
  if (is_refused) {
    environment_.listener.handle_connection_refused(member_);
  }
}

bool Peer::record_attempt_result(std::size_t address_index, bool is_refused) {
  if (address_index < refusing_addresses_.size()) {
    refusing_addresses_[address_index] = is_refused;
  }
  return is_refused && std::ranges::all_of(refusing_addresses_, std::identity());
}

void Peer::remove_attempt(const Connection& attempt) {
  address_indexes_.erase(&attempt);
  if (hello_attempt_ == &attempt) {
    hello_attempt_ = nullptr;
  }
  std::erase_if(attempts_, [&attempt](const auto& other) { return other.get() == &attempt; });
}

void Peer::close_connections() {
  address_indexes_.clear();
  refusing_addresses_.clear();
  connection_.reset();
  attempts_.clear();
  hello_attempt_ = nullptr;
}

}  // namespace interlock::transport
