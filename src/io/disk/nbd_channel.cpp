#include "disk/nbd_channel.hpp"

#include <fmt/core.h>
#include <libnbd.h>

#include <utility>

#include "base/check.hpp"
#include "base/text.hpp"
#include "config/key_file.hpp"
#include "disk/tls_tunnel.hpp"

namespace interlock::disk {
namespace {

constexpr Duration kReconnectInterval = std::chrono::milliseconds(20);
constexpr Duration kResolutionPollInterval = std::chrono::milliseconds(2);
constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(2);
constexpr int kConnectAttemptCount = 16;  // In one silence timeout.
// A refused key looks like a service that died during the TLS handshake, or like a key file that is
// being rewritten. Only this many consecutive failures, about a second of them, are a refusal.
constexpr std::size_t kMaxKeyFailureCount = 50;

std::string get_library_error() {
  const char* message = nbd_get_error();
  return message != nullptr ? message : "the connection was closed";
}

std::string get_export_description(nbd_handle* handle) {
  const std::unique_ptr<char, decltype(&std::free)> text(nbd_get_export_description(handle),
                                                         std::free);
  return text ? text.get() : "it is not an Interlock disk service";
}

// Returns the events for which `handle` waits and its socket is ready.
int poll_handle(nbd_handle* handle) {
  const unsigned direction = nbd_aio_get_direction(handle);
  const int events = ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                     ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0);
  pollfd request{nbd_aio_get_fd(handle), static_cast<short>(events)};
  TEMP_FAILURE_RETRY(::poll(&request, 1, 0));
  return request.revents & events;
}

}  // namespace

NbdChannel::NbdChannel(const ClusterConfig& config, ExportKind kind, MemberId member,
                       Duration silence_timeout, PositionTracker& positions)
    : address_(config.disk.address),
      key_file_(config.key_file),
      export_name_{kind, config.cluster_id, member},
      silence_timeout_(silence_timeout),
      suspicion_timeout_(config.timing.suspicion_timeout),
      positions_(positions),
      handle_(nullptr, nbd_close) {}

NbdChannel::~NbdChannel() {
  // With commands in flight libnbd would read their buffers, which may no longer exist. A control
  // command owns its buffer.
  if (is_open_ ? in_flight_.empty() || export_name_.kind == ExportKind::control
               : admission_poll_time_ != kNever) {
    send_disconnect();
  }
}

// Without NBD_CMD_DISC the service logs an error.
void NbdChannel::send_disconnect() {
  nbd_aio_disconnect(handle_.get(), 0);
  tunnel_->finish_output();
}

pollfd NbdChannel::get_poll_request() const {
  if (!handle_) {
    return connector_ ? connector_->get_poll_request() : pollfd{.fd = -1};
  }
  return tunnel_->get_poll_request();
}

MonotonicTime NbdChannel::get_next_deadline() const {
  if (get_command_count() == 0) {
    return kNever;
  }
  if (!handle_) {
    return connector_ ? connector_->get_next_deadline() : next_connection_time_;
  }
  if (admission_poll_time_ != kNever) {
    return admission_poll_time_;
  }
  if (is_open_ && !queued_.empty() && in_flight_.size() < kMaxInFlightCount) {
    return {};
  }
  return last_activity_time_ + (is_open_ && !is_probing_ ? probe_delay_ : silence_timeout_);
}

void NbdChannel::run_iteration(MonotonicTime now, int poll_events) {
  if (handle_ && poll_events != 0) {
    process_events(now, poll_events);
  }
  if (!handle_ && !connector_ && !queued_.empty() && now >= next_connection_time_) {
    start_connection(now);
  }
  if (connector_) {
    poll_connector(now);
  }
  if (handle_ && !is_open_ && nbd_aio_is_ready(handle_.get()) == 1) {
    finish_handshake(now);
  }
  if (const RunGate* gate = positions_.get_run_gate();
      is_open_ && gate != nullptr && gate->get_admitted_run_id() != identity_.position.run_id) {
    fail_commands(now, kDisconnectedError, "another run of the service is in use");
  }
  if (is_open_) {
    collect_completions(now);
  }
  if (is_open_ && !queued_.empty()) {
    send_commands(now);
  }
  if (handle_ && now >= get_next_deadline()) {
    detect_silence(now);
  }
}

void NbdChannel::start_connection(MonotonicTime now) {
  if (untried_addresses_.empty()) {
    const std::optional<Resolution> resolution = poll_resolution(address_);
    if (!resolution) {
      next_connection_time_ = now + kResolutionPollInterval;
      return;
    }
    if (!resolution->is_ok()) {
      fail_commands(now, kDisconnectedError, resolution->get_status().get_message());
      return;
    }
    untried_addresses_ = **resolution;
  }
  last_activity_time_ = now;
  connector_.emplace(untried_addresses_.front(), silence_timeout_ / kConnectAttemptCount);
}

void NbdChannel::poll_connector(MonotonicTime now) {
  Result<posix::FileDescriptor> socket = connector_->poll_connection(now);
  if (!socket.is_ok()) {
    if (socket.get_status().get_code() == kConnectRefusedCode) {
      record_contact(now);
    }
    handle_connection_failure(now, socket.get_status().get_message());
  } else if (socket->is_open()) {
    connector_.reset();
    start_handshake(now, std::move(*socket));
  } else if (now >= last_activity_time_ + silence_timeout_) {
    detect_silence(now);
  }
}

void NbdChannel::start_handshake(MonotonicTime now, posix::FileDescriptor socket) {
  const auto [keys, key_file_status] = load_current_keys(key_file_);
  if (keys.empty()) {
    fail_commands(now, kDisconnectedError, key_file_status.get_message());
    return;
  }
  // Trying every key in turn tolerates a rotation that reaches the hosts in any order.
  const PresharedKey& key = keys[key_failure_count_ % keys.size()];
  try {
    tunnel_ = std::make_unique<TlsTunnel>(std::move(socket), key);
  } catch (const std::runtime_error& error) {
    fail_commands(now, kDisconnectedError, error.what());
    return;
  }
  // The clock orders the connections of successive channels of one incarnation too.
  export_name_.generation =
      std::max<std::uint64_t>(export_name_.generation + 1, now.time_since_epoch().count());
  export_name_.seen_position = positions_.get_position();
  last_activity_time_ = now;
  if (create_handle() &&
      nbd_aio_connect_socket(handle_.get(), tunnel_->take_client_socket().release()) == 0) {
    relay_bytes(now);
  } else {
    handle_connection_failure(now, get_library_error());
  }
}

bool NbdChannel::create_handle() {
  handle_.reset(nbd_create());
  nbd_handle* handle = handle_.get();
  return handle != nullptr &&
         nbd_set_export_name(handle, format_export_name(export_name_).c_str()) == 0 &&
         nbd_set_full_info(handle, true) == 0 &&
         nbd_set_request_structured_replies(handle, false) == 0;
}

void NbdChannel::finish_handshake(MonotonicTime now) {
  const std::string description = get_export_description(handle_.get());
  const std::optional<ServiceIdentity> identity = parse_identity(description);
  if (!identity) {
    fail_commands(now, kRefusedError, explain_refusal(description));
    return;
  }
  if (RunGate* const gate = positions_.get_run_gate()) {
    gate->record_run(now, *identity);
  }
  // An incarnation ends with its image, even if an accepted one has no fence for its number.
  const std::uint64_t seen_image_id = export_name_.seen_position.image_id;
  if (!is_observer(export_name_.member) && seen_image_id != 0 &&
      seen_image_id != identity->position.image_id) {
    fail_commands(now, kFencedError, "an operator has accepted another image");
    return;
  }
  if (!request_admission(now, *identity)) {
    return;
  }
  identity_ = *identity;
  export_size_ = nbd_get_size(handle_.get());
  positions_.record_data_size(identity_.data_size);  // Before the node reports the run.
  positions_.record_position(identity_.position);
  prefer_socket_address(address_, untried_addresses_.front());
  untried_addresses_.clear();
  ++connection_count_;
  sent_write_count_ = 0;
  key_failure_count_ = 0;
  has_retried_handshake_ = false;
  is_open_ = true;
}

// A joining node is refused if it would split the cluster. A member waits without a lease.
bool NbdChannel::request_admission(MonotonicTime now, const ServiceIdentity& identity) {
  RunGate* const gate = positions_.get_run_gate();
  const Status verdict = gate != nullptr ? gate->request_admission(identity) : Status();
  admission_poll_time_ = verdict.is_ok() ? kNever : now + kAdmissionPollInterval;
  if (verdict.get_code() == StatusCode::io_error && is_observer(export_name_.member)) {
    fail_commands(now, kRefusedError, verdict.get_message());
  } else if (!verdict.is_ok() && now >= last_activity_time_ + silence_timeout_) {
    send_disconnect();
    fail_commands(now, kDisconnectedError, verdict.get_message());
  }
  return verdict.is_ok();
}

void NbdChannel::record_contact(MonotonicTime now) {
  if (RunGate* const gate = positions_.get_run_gate()) {
    gate->record_contact(now);
  }
}

void NbdChannel::record_success(const NbdCommand& command) {
  if (RunGate* const gate = positions_.get_run_gate();
      export_name_.kind == ExportKind::control && command.offset == kHeartbeatOffset &&
      command.type == NbdCommand::Type::write && gate != nullptr) {
    gate->record_renewal(command.send_time, suspicion_timeout_);
  }
}

void NbdChannel::process_events(MonotonicTime now, int poll_events) {
  last_activity_time_ = now;
  is_probing_ = false;
  if (const Status status = poll_events != POLLOUT ? tunnel_->receive_input() : Status();
      !status.is_ok()) {
    handle_connection_error(now, status.get_message());
  } else {
    relay_bytes(now);
  }
}

// Runs after each call that lets libnbd send. Afterwards, only the service's socket can cause
// progress, so the owner polls no other.
void NbdChannel::relay_bytes(MonotonicTime now) {
  while (true) {
    if (const Status status = tunnel_->forward_bytes(); !status.is_ok()) {
      handle_connection_error(now, status.get_message());
      return;
    }
    const int events = poll_handle(handle_.get());
    if (events == 0) {
      return;
    }
    const int result = (events & POLLIN) != 0 ? nbd_aio_notify_read(handle_.get())
                                              : nbd_aio_notify_write(handle_.get());
    if (result != 0 || is_connection_lost()) {
      handle_connection_error(now, get_library_error());
      return;
    }
  }
}

void NbdChannel::handle_connection_error(MonotonicTime now, const std::string& cause) {
  record_contact(now);
  if (tunnel_->is_in_tls_handshake()) {
    handle_key_failure(
        now, fmt::format("the service refuses every key in {} ({})", key_file_.native(), cause));
  } else if (!is_open_ && !std::exchange(has_retried_handshake_, true)) {
    close_connection(now);  // A flood may have displaced it before its proof of the key arrived.
  } else {
    handle_connection_failure(now, cause);
  }
}

void NbdChannel::handle_connection_failure(MonotonicTime now, std::string_view cause) {
  if (untried_addresses_.size() > 1) {
    untried_addresses_.erase(untried_addresses_.begin());
    close_connection(now);
    next_connection_time_ = now;
  } else {
    fail_commands(now, kDisconnectedError, cause);
  }
}

void NbdChannel::collect_completions(MonotonicTime now) {
  while (!in_flight_.empty()) {
    const std::int64_t cookie = nbd_aio_peek_command_completed(handle_.get());
    if (cookie <= 0) {
      return;
    }
    const int error = nbd_aio_command_completed(handle_.get(), cookie) == 1
                          ? 0
                          : (nbd_get_errno() != 0 ? nbd_get_errno() : EIO);
    if (error == kSupersededError) {
      fail_commands(now, kDisconnectedError, "the service ended the connection");
      return;
    }
    auto entry = in_flight_.extract(cookie);
    INTERLOCK_CHECK(!entry.empty(), "libnbd completed an unknown command: cookie={}", cookie);
    if (error == 0) {
      record_success(entry.mapped());
    }
    entry.mapped().complete(error);
  }
}

void NbdChannel::send_commands(MonotonicTime now) {
  while (!queued_.empty() && in_flight_.size() < kMaxInFlightCount) {
    if (in_flight_.empty()) {
      last_activity_time_ = now;
    }
    const std::int64_t cookie = send_command(queued_.front());
    if (is_connection_lost()) {
      fail_commands(now, kDisconnectedError, get_library_error());
      return;
    }
    NbdCommand command = std::move(queued_.front());
    queued_.pop_front();
    if (cookie < 0) {
      command.complete(nbd_get_errno() != 0 ? nbd_get_errno() : EIO);
    } else {
      sent_write_count_ += command.type == NbdCommand::Type::write ? 1 : 0;
      command.send_time = now;
      in_flight_.emplace(cookie, std::move(command));
    }
  }
  relay_bytes(now);
}

// Returns the command's cookie, or -1.
std::int64_t NbdChannel::send_command(const NbdCommand& command) {
  const std::span<std::byte> buffer = command.buffer;
  switch (command.type) {
    case NbdCommand::Type::read:
      return nbd_aio_pread(handle_.get(), buffer.data(), buffer.size(), command.offset, {}, 0);
    case NbdCommand::Type::write:
      return nbd_aio_pwrite(handle_.get(), buffer.data(), buffer.size(), command.offset, {}, 0);
    case NbdCommand::Type::ordered_flush:
      return nbd_aio_pread(handle_.get(), buffer.data(), buffer.size(),
                           kFlushOffset + sent_write_count_, {}, 0);
    case NbdCommand::Type::probe:
      break;
  }
  return nbd_aio_cache(handle_.get(), 1, 0, {}, 0);
}

void NbdChannel::detect_silence(MonotonicTime now) {
  if (!is_open_ || is_probing_) {
    handle_connection_failure(
        now, fmt::format("no answer for {} ms", silence_timeout_ / std::chrono::milliseconds(1)));
    return;
  }
  is_probe_answered_ = false;
  NbdCommand probe{.complete = [this](int /*error*/) { is_probe_answered_ = is_open_; }};
  const std::int64_t cookie = send_command(probe);
  if (cookie < 0 || is_connection_lost()) {
    fail_commands(now, kDisconnectedError, get_library_error());
    return;
  }
  in_flight_.emplace(cookie, std::move(probe));
  is_probing_ = true;
  // The probe gets the rest of the timeout, even if this process was paused before it sent it.
  last_activity_time_ = now - probe_delay_;
  relay_bytes(now);
}

bool NbdChannel::is_connection_lost() const {
  return nbd_aio_is_dead(handle_.get()) == 1 || nbd_aio_is_closed(handle_.get()) == 1;
}

// The queued commands wait for the next attempt, until the failures amount to a refusal.
void NbdChannel::handle_key_failure(MonotonicTime now, std::string_view cause) {
  if (++key_failure_count_ < kMaxKeyFailureCount) {
    close_connection(now);
  } else {
    // A node that has connected waits until the key files agree again.
    fail_commands(now, positions_.get_connected_run_id() == 0 ? kRefusedError : kDisconnectedError,
                  cause);
  }
}

void NbdChannel::close_connection(MonotonicTime now) {
  next_connection_time_ = is_open_ ? now : now + kReconnectInterval;
  connector_.reset();
  handle_.reset();
  tunnel_.reset();
  is_open_ = false;
  admission_poll_time_ = kNever;
  is_probing_ = false;
  is_probe_answered_ = false;
}

void NbdChannel::fail_commands(MonotonicTime now, int error, std::string_view cause) {
  failure_cause_ = fmt::format("disk {}: {}", format_address(address_), escape_bytes(cause));
  key_failure_count_ = 0;
  has_retried_handshake_ = false;
  untried_addresses_.clear();
  close_connection(now);
  const auto in_flight = std::exchange(in_flight_, {});
  const auto queued = std::exchange(queued_, {});
  for (const auto& entry : in_flight) {
    entry.second.complete(error);
  }
  for (const NbdCommand& command : queued) {
    command.complete(error);
  }
}

}  // namespace interlock::disk
