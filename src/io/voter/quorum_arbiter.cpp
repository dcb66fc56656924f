#include "voter/quorum_arbiter.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <thread>

#include "arbiter/quorum_client.hpp"
#include "posix/signals.hpp"
#include "protocol/codec.hpp"
#include "voter/link_set.hpp"

namespace interlock::voter {
namespace {

constexpr std::size_t kPathCheckSize = 16 << 10;  // More than a jumbo frame.

class QuorumArbiter final : public shared_storage::Arbiter {
 public:
  explicit QuorumArbiter(const ClusterConfig& config)
      : links_(config, std::bind_front(&QuorumArbiter::receive_frame, this)),
        client_(config.timing.suspicion_timeout / 2, generate_token()),
        thread_(posix::start_thread_without_signals([this] {
          pthread_setname_np(pthread_self(), "interlock-disk");
          while (start_requests()) {
            run_iteration();
          }
        })) {}

  ~QuorumArbiter() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    links_.wake_thread();
    thread_.join();
  }

  void submit_request(ControlRequest request, ReplyCallback callback) override {
    {
      const std::lock_guard lock(mutex_);
      submissions_.push_back({std::move(request), std::move(callback)});
    }
    links_.wake_thread();
  }

  std::string describe_delay() const override {
    const std::lock_guard lock(mutex_);
    return delay_cause_;
  }

 private:
  struct Submission {
    ControlRequest request;
    ReplyCallback callback;
  };
  struct Caller {
    std::uint64_t request_id;
    ReplyCallback callback;
  };

  // Returns false once the thread must stop.
  bool start_requests() {
    std::unique_lock lock(mutex_);
    if (is_stopping_) {
      return false;
    }
    std::vector<Submission> submissions = std::exchange(submissions_, {});
    lock.unlock();
    for (auto& [request, callback] : submissions) {
      if (request.operation == ControlOperation::swap_record &&
          (request.checks_path || get_incarnation_number(request.issuer) == 0)) {
        // A connection keeps its order, so the swap's replies follow this exchange.
        links_.write_to_all(FrameType::ping, std::string(kPathCheckSize, '\0'));
      }
      ++last_caller_id_;
      callers_[last_caller_id_] = {std::exchange(request.id, last_caller_id_), std::move(callback)};
      client_.submit_request(std::chrono::steady_clock::now(), std::move(request));
    }
    return true;
  }

  void run_iteration() {
    client_.run_timers(std::chrono::steady_clock::now());
    arbiter::ClientOutput output = client_.take_output();
    for (const arbiter::Request& request : output.requests) {
      links_.write_to_all(FrameType::message, encode(request));
    }
    update_delay_cause();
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
      client_.receive_reply(std::chrono::steady_clock::now(), voter_id,
                            arbiter::decode_reply(frame.body));
    }
  }

  void update_delay_cause() {
    std::vector<std::string> causes;
    for (std::uint32_t id = 0; id < kVoterCount; ++id) {
      const VoterLink& link = links_.get_link(id);
      if (!link.get_failure().is_ok() && !callers_.empty()) {
        causes.push_back(fmt::format("voter {} at {}: {}", id, format_address(link.get_address()),
                                     link.get_failure().get_message()));
      }
    }
    const std::lock_guard lock(mutex_);
    delay_cause_ = causes.size() < 2 ? "" : fmt::format("no majority: {}", fmt::join(causes, "; "));
  }

  LinkSet links_;
  arbiter::QuorumClient client_;
  std::map<std::uint64_t, Caller> callers_;  // By the ID that client_ sees.
  std::uint64_t last_caller_id_ = 0;
  mutable std::mutex mutex_;  // For the next three. Only the thread writes delay_cause_.
  std::vector<Submission> submissions_;
  bool is_stopping_ = false;
  std::string delay_cause_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<shared_storage::Arbiter> open_quorum_arbiter(const ClusterConfig& config) {
  return std::make_unique<QuorumArbiter>(config);
}

}  // namespace interlock::voter
