#include "voter/link_set.hpp"

#include <random>
#include <stdexcept>

#include "arbiter/messages.hpp"
#include "config/key_file.hpp"

namespace interlock::voter {
namespace {

std::vector<PresharedKey> require_keys(const std::filesystem::path& key_file) {
  CurrentKeys current = load_current_keys(key_file);
  if (current.keys.empty()) {
    throw std::invalid_argument(current.file_status.get_message());
  }
  return std::move(current.keys);
}

}  // namespace

std::uint64_t generate_token() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

LinkSet::LinkSet(const ClusterConfig& config, const FrameHandler& handle_frame,
                 std::optional<std::uint32_t> own_id)
    : tls_(config.key_file, require_keys(config.key_file), silent_logger_) {
  static_assert(kVoterCount == arbiter::kVoterCount);
  poller_.add(wake_event_.get(), EPOLLIN, *this);
  for (std::uint32_t id = 0; id < kVoterCount; ++id) {
    if (id != own_id) {
      links_[id] =
          std::make_unique<VoterLink>(config, id, poller_, tls_, std::bind_front(handle_frame, id));
    }
  }
}

void LinkSet::write_to_all(FrameType type, std::string_view body) {
  for (const std::unique_ptr<VoterLink>& link : links_) {
    if (link) {
      link->write_frame(type, body);
    }
  }
}

void LinkSet::run_iteration(MonotonicTime deadline) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  for (const std::unique_ptr<VoterLink>& link : links_) {
    deadline = link ? std::min(deadline, link->run_iteration(now)) : deadline;
  }
  poller_.wait_until(deadline);
  poller_.dispatch(std::chrono::steady_clock::now());
}

}  // namespace interlock::voter
