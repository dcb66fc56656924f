// Joins the commit numbers of the clients with the engine's.
#pragma once

#include <map>
#include <mutex>

#include "dispatch/client_state.hpp"

namespace interlock::detail {

// A client issues numbers in its own memory, above the one in the NodePage. The connections of the
// socket issue theirs in the memory of this process, and one process may have both kinds of
// session.
//
// Invariant: before a lock ends, the engine has each number that its process has issued until then.
// Only forward_process_numbers() is thread-safe.
class CommitNumbers {
 public:
  CommitNumbers(Engine& engine, NodePage& page) : engine_(engine), page_(page) {}

  // The first client is one of this process.
  void add_client(const ClientState& client);
  // Follows the last collect_number() of `client`.
  void remove_client(const ClientState& client);

  // Precedes whatever may end or lower a lock of `client`. The engine may be the caller.
  void collect_number(ClientState& client) {
    collect_change(client.channel->header, client.commit_number);
    if (client.is_attached()) {
      collect_change(local_channel_->header, local_number_);
    } else if (has_forwarded_numbers_) [[unlikely]] {
      collect_forwarded_numbers();
    }
  }
  // Precedes whatever may end or lower a lock of a connection of that process.
  void forward_process_numbers(pid_t process_id);
  // Precedes whatever lets a client see a grant.
  void publish_number() {
    if (const CommitNumber number = engine_.get_commit_number(); number != published_number_) {
      page_.commit_number = published_number_ = number;
    }
  }

 private:
  struct AttachedClient {
    std::uint32_t id = 0;
    std::shared_ptr<ClientChannel> channel;
    CommitNumber forwarded_number = 0;
  };

  void collect_change(const ClientHeader& header, CommitNumber& collected_number) {
    if (const CommitNumber number = header.commit_number; number != collected_number) [[unlikely]] {
      collected_number = number;
      raise_number(number);
    }
  }
  // Only a client that has corrupted its memory passes an invalid number.
  void raise_number(CommitNumber number) { static_cast<void>(engine_.raise_commit_number(number)); }
  void collect_forwarded_numbers();

  Engine& engine_;
  NodePage& page_;
  CommitNumber published_number_ = 0;
  std::shared_ptr<ClientChannel> local_channel_;  // All headers of a process have its numbers.
  CommitNumber local_number_ = 0;

  std::mutex mutex_;  // For the next two.
  std::multimap<pid_t, AttachedClient> attached_clients_;
  std::map<std::uint32_t, CommitNumber> forwarded_numbers_;  // By client ID.
  std::atomic<bool> has_attached_clients_ = false;
  std::atomic<bool> has_forwarded_numbers_ = false;
};

}  // namespace interlock::detail
