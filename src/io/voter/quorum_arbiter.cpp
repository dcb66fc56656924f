#include "voter/quorum_arbiter.hpp"

#include <fmt/format.h>

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "posix/signals.hpp"
#include "protocol/codec.hpp"
#include "voter/link_set.hpp"

namespace interlock::voter {
namespace {

constexpr std::size_t kPathCheckSize = 16 << 10;  // More than a jumbo frame.
// A replaced voter that returns accepts connections and answers pings, but no request.
constexpr Duration kUnansweredRequestTimeout = std::chrono::seconds(1);

class LinkedArbiter final : public QuorumArbiter {
 public:
  explicit LinkedArbiter(const ClusterConfig& config)
      : links_(config, std::bind_front(&LinkedArbiter::receive_frame, this)),
        client_(config.timing.suspicion_timeout / 2, generate_token()),
        thread_(posix::start_thread_without_signals([this] {
          pthread_setname_np(pthread_self(), "interlock-disk");
          while (start_requests()) {
            run_iteration();
          }
        })) {}

  ~LinkedArbiter() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    links_.wake_thread();
    thread_.join();
  }

  void submit_request(ControlRequest request, ReplyCallback callback) override {
    add_submission({std::move(request), std::move(callback)});
  }

  void exchange_stamps(MemberId issuer, arbiter::StampExchange exchange,
                       ReplyCallback callback) override {
    add_submission({{.issuer = issuer}, std::move(callback), std::move(exchange)});
  }

  std::uint64_t get_restart_count() const override { return restart_count_; }
  std::uint8_t get_unreachable_voters() const override { return unreachable_voters_; }

  std::string describe_delay() const override {
    const std::lock_guard lock(mutex_);
    return delay_cause_;
  }

 private:
  struct Submission {
    ControlRequest request;
    ReplyCallback callback;
    std::optional<arbiter::StampExchange> exchange;
  };
  struct Caller {
    std::uint64_t request_id;
    ReplyCallback callback;
  };

  void add_submission(Submission submission) {
    {
      const std::lock_guard lock(mutex_);
      submissions_.push_back(std::move(submission));
    }
    links_.wake_thread();
  }

  // Returns false once the thread must stop.
  bool start_requests() {
    std::unique_lock lock(mutex_);
    if (is_stopping_) {
      return false;
    }
    std::vector<Submission> submissions = std::exchange(submissions_, {});
    lock.unlock();
    for (auto& [request, callback, exchange] : submissions) {
      if (request.operation == ControlOperation::swap_record &&
          (request.checks_path || get_incarnation_number(request.issuer) == 0)) {
        // A connection keeps its order, so the swap's replies follow this exchange.
        links_.write_to_all(FrameType::ping, std::string(kPathCheckSize, '\0'));
      }
      ++last_caller_id_;
      callers_[last_caller_id_] = {std::exchange(request.id, last_caller_id_), std::move(callback)};
      const MonotonicTime now = std::chrono::steady_clock::now();
      if (exchange) {
        client_.exchange_stamps(now, std::move(request), *std::move(exchange));
      } else {
        client_.submit_request(now, std::move(request));
      }
    }
    return true;
  }

  void run_iteration() {
    client_.run_timers(std::chrono::steady_clock::now());
    arbiter::ClientOutput output = client_.take_output();
    for (const arbiter::Request& request : output.requests) {
      links_.write_to_all(FrameType::message, encode(request));
      for (std::optional<MonotonicTime>& time : unanswered_request_times_) {
        time = time.value_or(std::chrono::steady_clock::now());
      }
    }
    update_link_state();
    restart_count_ = client_.get_restart_count();
    for (ControlReply& reply : output.replies) {
      const Caller caller = std::move(callers_.extract(reply.id).mapped());
      reply.id = caller.request_id;
      if (reply.outcome == ControlOutcome::unavailable && !delay_cause_.empty()) {
        reply.bytes = delay_cause_;
      }
      caller.callback(std::move(reply));
    }
    links_.run_iteration(client_.get_next_deadline());
  }

  void receive_frame(std::uint32_t voter_id, const Frame& frame) {
    if (frame.type == FrameType::message) {
      unanswered_request_times_[voter_id].reset();
      client_.receive_reply(std::chrono::steady_clock::now(), voter_id,
                            arbiter::decode_reply(frame.body));
    }
  }

  void update_link_state() {
    std::vector<std::string> causes;
    std::uint8_t unreachable_voters = 0;
    const MonotonicTime now = std::chrono::steady_clock::now();
    for (std::uint32_t id = 0; id < kVoterCount; ++id) {
      VoterLink& link = links_.get_link(id);
      const bool is_silent =
          now - unanswered_request_times_[id].value_or(now) >= kUnansweredRequestTimeout;
      if (is_silent) {
        link.reconnect_if_moved(now);
      }
      unreachable_voters |= is_silent || !link.is_connected() ? 1 << id : 0;
      if (!link.get_failure().is_ok() && !callers_.empty()) {
        causes.push_back(fmt::format("voter {} at {}: {}", id, format_address(link.get_address()),
                                     link.get_failure().get_message()));
      }
    }
    unreachable_voters_ = unreachable_voters;
    const std::lock_guard lock(mutex_);
    delay_cause_ = causes.size() < 2 ? "" : fmt::format("no majority: {}", fmt::join(causes, "; "));
  }

  LinkSet links_;
  arbiter::QuorumClient client_;
  std::map<std::uint64_t, Caller> callers_;  // By the ID that client_ sees.
  std::uint64_t last_caller_id_ = 0;
  // Of the first request since each voter's latest reply.
  std::array<std::optional<MonotonicTime>, kVoterCount> unanswered_request_times_;
  std::atomic<std::uint64_t> restart_count_ = 0;
  std::atomic<std::uint8_t> unreachable_voters_ = 0;
  mutable std::mutex mutex_;  // For the next three. Only the thread writes delay_cause_.
  std::vector<Submission> submissions_;
  bool is_stopping_ = false;
  std::string delay_cause_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<QuorumArbiter> open_quorum_arbiter(const ClusterConfig& config) {
  return std::make_unique<LinkedArbiter>(config);
}

}  // namespace interlock::voter
