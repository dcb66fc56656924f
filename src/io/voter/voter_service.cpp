#include "voter/voter_service.hpp"

#include <fmt/core.h>

#include <future>
#include <mutex>

#include "arbiter/voter.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "config/key_file.hpp"
#include "metrics/metrics_server.hpp"
#include "metrics/metrics_writer.hpp"
#include "posix/files.hpp"
#include "posix/job_thread.hpp"
#include "posix/scheduling.hpp"
#include "protocol/codec.hpp"
#include "transport/socket.hpp"
#include "voter/link_set.hpp"
#include "voter/stamp_table.hpp"
#include "voter/state_file.hpp"
#include "voter/voter_listener.hpp"
#include "voter/voter_status.hpp"

namespace interlock::voter {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(100);

MonotonicTime read_clock() { return std::chrono::steady_clock::now(); }

std::string format_metrics(const VoterStatus& status) {
  metrics::MetricsWriter writer;
  writer.add_metric("voter_voting", "1 once the voter has caught up.", status.is_voting);
  writer.add_metric("voter_unreachable_peers", "Other voters to which it has no connection.",
                    std::popcount(status.unreachable_peers));
  writer.add_metric("voter_revision", "Of the membership record that it has stored.",
                    status.revision);
  writer.add_metric("voter_clients", "Connected nodes, commands and voters.", status.client_count);
  writer.add_metric("voter_store_age_seconds", "Age of the unfinished store of its state, or 0.",
                    metrics::count_seconds(status.store_age));
  return writer.take_text();
}

// Runs one store at a time on its thread, and wakes the thread of `links` after each.
class BackgroundStore {
 public:
  explicit BackgroundStore(LinkSet& links) : links_(links) {}

  void start_store(std::function<Status()> store) {
    has_ended_ = false;
    start_time_ = read_clock();
    std::packaged_task<Status()> task(std::move(store));
    result_ = task.get_future();
    thread_.submit_job(Job([this, run_store = std::move(task)]() mutable {
      run_store();
      has_ended_ = true;
      links_.wake_thread();
    }));
  }

  std::optional<Status> take_result() {
    return result_.valid() && has_ended_ ? std::optional(result_.get()) : std::nullopt;
  }
  Duration get_age() const { return result_.valid() ? read_clock() - start_time_ : Duration(); }

 private:
  LinkSet& links_;
  MonotonicTime start_time_;
  std::atomic<bool> has_ended_ = false;
  std::future<Status> result_;
  posix::JobThread thread_;
};

class VoterService final : private transport::PollHandler {
 public:
  VoterService(const ClusterConfig& config, std::uint32_t id, posix::FileDescriptor listener,
               const std::optional<arbiter::VoterState>& state, spdlog::logger& logger)
      : config_(config),
        id_(id),
        logger_(logger),
        state_file_(config, id),
        stamp_file_(config.voters[id].state_file, config.cluster_id),
        voter_(id, state, run_token_, stamp_file_.load_stamps()),
        links_(config, std::bind_front(&VoterService::receive_peer_frame, this), id),
        listener_(std::move(listener),
                  {.cluster_id = config.cluster_id, .voter_id = id, .run_token = run_token_},
                  links_.get_poller(), links_.get_tls(), logger,
                  std::bind_front(&VoterService::receive_client_frame, this)) {}

  Status serve_clients(int stop_descriptor) {
    links_.get_poller().add(stop_descriptor, EPOLLIN, *this);
    while (!is_stopping_) {
      INTERLOCK_RETURN_IF_ERROR(advance_stores());
      const MonotonicTime now = read_clock();
      voter_.run_timers(now);
      const arbiter::VoterOutput output = voter_.take_output();
      for (const auto& [client, reply] : output.replies) {
        listener_.write_frame(client, FrameType::message, encode(reply));
      }
      for (const auto& [peer, request] : output.peer_requests) {
        links_.get_link(peer).write_frame(FrameType::message, encode(request));
      }
      const MonotonicTime deadline =
          std::min(listener_.run_iteration(now), voter_.get_next_deadline());
      report_changes(now);
      links_.run_iteration(deadline);
    }
    return {};
  }

  // Thread-safe.
  VoterStatus get_reported_status() const {
    const std::lock_guard lock(status_mutex_);
    return reported_status_;
  }

 private:
  void handle_events(MonotonicTime /*now*/, std::uint32_t /*events*/) override {
    is_stopping_ = true;
  }

  void receive_peer_frame(std::uint32_t peer_id, const Frame& frame) {
    if (frame.type == FrameType::message) {
      voter_.receive_peer_reply(peer_id, arbiter::decode_reply(frame.body));
    } else if (frame.type == FrameType::hello) {
      VoterHello hello;
      Decoder(frame.body).read(hello);
      peer_run_tokens_[peer_id] = hello.run_token;
    }
  }

  // A replaced voter that returns must not supersede the process at the configured address, which
  // would then need both peers to vote again.
  bool is_from_replaced_voter(const arbiter::Request& request) {
    const std::uint64_t token = peer_run_tokens_[request.voter_id];
    return request.operation == arbiter::Operation::register_run && token != 0 &&
           token != request.ballot.token && links_.get_link(request.voter_id).is_connected();
  }

  void receive_client_frame(VoterListener::ClientId client, const Frame& frame) {
    if (frame.type == FrameType::message) {
      const arbiter::Request request = arbiter::decode_request(frame.body);
      if (is_from_replaced_voter(request)) {
        return;
      }
      if (request.operation == arbiter::Operation::confirm_state && !voter_.is_voting()) {
        logger_.warn("an operator has confirmed that this voter's state is current");
      }
      voter_.receive_request(read_clock(), client, request);
    } else if (frame.type == FrameType::status) {
      VoterStatus status = make_status();
      for (const PresharedKey& key : load_current_keys(config_.key_file).keys) {
        status.key_identities.push_back(key.identity);
      }
      listener_.write_frame(client, FrameType::status, encode(status));
    }
  }

  Status advance_stores() {
    if (const std::optional<Status> status = state_store_.take_result()) {
      INTERLOCK_RETURN_IF_ERROR(*status);
      voter_.finish_store();
    }
    if (const std::optional<Status> status = stamp_store_.take_result()) {
      INTERLOCK_RETURN_IF_ERROR(*status);
      voter_.finish_stamp_store();
    }
    if (const arbiter::VoterState* state = voter_.begin_store()) {
      state_store_.start_store([this, state] { return state_file_.store_state(encode(*state)); });
    }
    if (const arbiter::Stamps* stamps = voter_.begin_stamp_store()) {
      stamp_store_.start_store(
          [this, stamps] { return stamp_file_.store_stamps(*stamps, /*is_durable=*/true); });
    }
    return {};
  }

  VoterStatus make_status() {
    VoterStatus status{.version = INTERLOCK_VERSION,
                       .is_voting = voter_.is_voting(),
                       .has_state = voter_.has_state(),
                       .revision = voter_.get_revision(),
                       .client_count = static_cast<std::uint32_t>(listener_.get_client_count()),
                       .store_age = std::max(state_store_.get_age(), stamp_store_.get_age())};
    for (std::uint32_t peer = 0; peer < kVoterCount; ++peer) {
      if (peer != id_ && !links_.get_link(peer).get_failure().is_ok()) {
        status.unreachable_peers |= 1 << peer;
      }
    }
    return status;
  }

  void report_changes(MonotonicTime now) {
    if (now < next_report_time_ && voter_.is_voting() == reported_status_.is_voting) {
      return;
    }
    next_report_time_ = now + kReportInterval;
    if (now >= next_key_refresh_time_) {
      next_key_refresh_time_ = now + kKeyRefreshInterval;
      load_current_keys(config_.key_file);
    }
    VoterStatus status = make_status();
    if (status.is_voting != reported_status_.is_voting) {
      logger_.log(status.is_voting ? spdlog::level::info : spdlog::level::warn, "{}; revision={}",
                  status.is_voting
                      ? "caught up, and voting"
                      : "another process has started as this voter, so it catches up again",
                  status.revision);
    }
    visit_nodes(status.unreachable_peers ^ reported_status_.unreachable_peers, [this](NodeId peer) {
      const VoterLink& link = links_.get_link(peer);
      if (link.get_failure().is_ok()) {
        logger_.info("reached voter {} at {}", peer, format_address(link.get_address()));
      } else {
        logger_.warn("cannot reach voter {} at {}: {}", peer, format_address(link.get_address()),
                     link.get_failure().get_message());
      }
    });
    const std::lock_guard lock(status_mutex_);
    reported_status_ = std::move(status);
  }

  const ClusterConfig& config_;
  const std::uint32_t id_;
  spdlog::logger& logger_;
  const VoterStateFile state_file_;
  StampFile stamp_file_;
  const std::uint64_t run_token_ = generate_token();
  std::array<std::uint64_t, kVoterCount> peer_run_tokens_{};  // Of each link's latest hello.
  arbiter::Voter voter_;
  LinkSet links_;
  VoterListener listener_;
  bool is_stopping_ = false;
  MonotonicTime next_report_time_;
  MonotonicTime next_key_refresh_time_;
  mutable std::mutex status_mutex_;
  VoterStatus reported_status_;
  // Last, since their destructors wait for their threads.
  BackgroundStore state_store_{links_};
  BackgroundStore stamp_store_{links_};
};

Result<std::optional<arbiter::VoterState>> load_voter_state(const ClusterConfig& config,
                                                            std::uint32_t id,
                                                            spdlog::logger& logger) {
  const Result<VoterStateFile::Content> content = VoterStateFile(config, id).load_state();
  INTERLOCK_RETURN_IF_ERROR(content.get_status());
  if (content->state) {
    return std::optional(arbiter::decode_voter_state(*content->state));
  }
  logger.warn("{} is {}; this voter waits for both others, or for `interlock format`",
              escape_bytes(config.voters[id].state_file.native()),
              content->is_damaged ? "damaged" : "missing");
  // The stamps end with the state, so that a reset of the voters accepts an older storage.
  INTERLOCK_RETURN_IF_ERROR(StampFile(config.voters[id].state_file, config.cluster_id)
                                .store_stamps({}, /*is_durable=*/true));
  return std::optional<arbiter::VoterState>();
}

}  // namespace

Status run_voter(const ClusterConfig& config, std::uint32_t voter_id, int stop_descriptor,
                 spdlog::logger& logger) {
  const VoterConfig& voter = config.voters.at(voter_id);
  INTERLOCK_RETURN_IF_ERROR(verify_key_file(config.key_file));
  // The port comes first, since it excludes a second process from the state file.
  Result<posix::FileDescriptor> listener = transport::open_listener(voter.address);
  INTERLOCK_RETURN_IF_ERROR(listener.get_status());
  Result<std::optional<arbiter::VoterState>> state = load_voter_state(config, voter_id, logger);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  VoterService service(config, voter_id, *std::move(listener), *state, logger);
  std::optional<metrics::MetricsServer> metrics_server;
  if (voter.metrics_address.port != 0) {
    Result<posix::FileDescriptor> metrics_listener =
        transport::open_listener(voter.metrics_address);
    INTERLOCK_RETURN_IF_ERROR(metrics_listener.get_status());
    metrics_server.emplace(*std::move(metrics_listener),
                           [&service] { return format_metrics(service.get_reported_status()); });
  }
  INTERLOCK_RETURN_IF_ERROR(posix::write_pid_file(voter.pid_file, ::getpid()));
  logger.info("listening at {}", format_address(voter.address));
  posix::request_low_latency();
  Status status = service.serve_clients(stop_descriptor);
  ::unlink(voter.pid_file.c_str());
  return status;
}

}  // namespace interlock::voter
