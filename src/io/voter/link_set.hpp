// What a thread needs to reach the voters.
#pragma once

#include <spdlog/logger.h>

#include <array>
#include <optional>

#include "posix/event_descriptor.hpp"
#include "voter/voter_link.hpp"

namespace interlock::voter {

// Returns a random number for a ballot or a run.
std::uint64_t generate_token();

// Not thread-safe, except for wake_thread().
class LinkSet final : private transport::PollHandler {
 public:
  using FrameHandler = std::function<void(std::uint32_t voter_id, const Frame& frame)>;

  // Has no link to `own_id`. Throws std::invalid_argument without a usable key file, and
  // std::system_error.
  LinkSet(const ClusterConfig& config, const FrameHandler& handle_frame,
          std::optional<std::uint32_t> own_id = std::nullopt);

  transport::Poller& get_poller() { return poller_; }
  transport::TlsContext& get_tls() { return tls_; }
  // Needs voter_id != own_id.
  VoterLink& get_link(std::uint32_t voter_id) { return *links_.at(voter_id); }
  void write_to_all(FrameType type, std::string_view body);
  // Makes run_iteration() return.
  void wake_thread() const { wake_event_.set_readable(); }
  // Sends the written frames, waits for input until `deadline` at most, and handles it.
  void run_iteration(MonotonicTime deadline);

 private:
  void handle_events(MonotonicTime /*now*/, std::uint32_t /*events*/) override {
    wake_event_.clear_readable();
  }

  posix::EventDescriptor wake_event_;
  spdlog::logger silent_logger_{""};
  transport::Poller poller_;
  transport::TlsContext tls_;
  std::array<std::unique_ptr<VoterLink>, kVoterCount> links_;
};

}  // namespace interlock::voter
