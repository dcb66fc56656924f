// The clients that belong to one process.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "dispatch/client_state.hpp"
#include "dispatch/write_scanner.hpp"

namespace interlock::detail {

// A write whose deferred operations have not all run. It counts in client->disk_operation_count.
struct CompletedWrite {
  ClientState* client = nullptr;
  PortId queue = 0;
  std::uint64_t number = 0;
};

// A process has one client for each handle, and may hold a lock through one while it writes through
// another, its *sibling*. Each client has its own rings, so the node may not have read that write.
//
// A wait for a sibling is an entry of the waiting client's WriteBarrier, as a write of its own is.
// It begins only if the sibling has an unread or outstanding write. It ends once the sibling's
// earlier operations have run, and its writes until then are complete.
// Not thread-safe.
class ProcessTable {
 public:
  struct Process {
    std::vector<ClientState*> clients;
    MonotonicTime activity_time;  // For IdleProcessMonitor.
  };

  void add_client(ClientState& client);
  // Needs that `client` is closed, and that end_waits() has run since its last disk operation.
  void remove_client(const ClientState& client);
  // `token` names the process of `client`, if the node's PID namespace cannot.
  void set_token(ClientState& client, std::uint64_t token);
  Process& get_process(const ClientState& client) { return members_.at(client.id).process->second; }

  // For the writes that siblings can await.
  std::uint64_t get_next_write_number() const { return last_write_number_ + 1; }
  void begin_write(const ClientState& client);
  void end_write(const ClientState& client, std::uint64_t number);

  // Makes the scope kAllQueues of `client` include the earlier writes of its siblings.
  void await_siblings(ClientState& client);
  // Appends the waits that have ended to `completed_writes`.
  void end_waits(std::deque<CompletedWrite>& completed_writes) {
    if (!awaited_client_ids_.empty()) [[unlikely]] {
      std::erase_if(awaited_client_ids_, [&](std::uint32_t id) {
        return try_end_waits(members_.at(id), completed_writes);
      });
    }
  }

 private:
  struct Key {
    pid_t process_id = 0;
    uid_t user_id = 0;
    std::uint64_t token = 0;
    std::uint32_t client_id = 0;  // If the process is unknown.

    auto operator<=>(const Key&) const = default;
  };
  using Processes = std::map<Key, Process>;

  struct Wait {
    CompletedWrite write;
    OperationReader::Position position;
    std::uint64_t last_write_number = 0;  // Set once the reader has passed `position`.
  };
  struct Member {
    ClientState* client = nullptr;
    Processes::iterator process;
    std::set<std::uint64_t> write_numbers;  // Of its outstanding writes.
    std::deque<Wait> submission_waits;      // Both are those of its siblings, oldest first.
    std::deque<Wait> write_waits;
    WriteScanner write_scanner;
  };

  void join_process(Member& member, const Key& key);
  void leave_process(const Member& member);
  // Returns whether no wait for `member` is left.
  bool try_end_waits(Member& member, std::deque<CompletedWrite>& completed_writes) const;

  Processes processes_;
  std::map<std::uint32_t, Member> members_;  // By client ID.
  std::set<std::uint32_t> awaited_client_ids_;
  std::uint64_t last_write_number_ = 0;
};

}  // namespace interlock::detail
