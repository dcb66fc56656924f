// The requests whose grant carries a value block or a page.
#pragma once

#include <deque>
#include <map>

#include "dispatch/client_state.hpp"
#include "session/data_slot.hpp"

namespace interlock::detail {

// A client's DataSlot and page block. Throws SessionError.
struct MappedDataSlot {
  MappedDataSlot(ClientState& client, const Operation& operation);

  DataSlot& slot;
  std::span<std::byte> page;
};

// Holds back the outcome of such a request, and the notices that follow it, until its slot is
// filled. To the client, that is a grant which it has not received yet. Not thread-safe.
class GrantDataTable {
 public:
  GrantDataTable(Engine& engine, PortTable& ports, const MonotonicTime& now);

  // For OperationType::request_grant_data. Throws SessionError.
  void add_request(ClientState& client, const Operation& operation);
  // For OperationType::read_page. Throws SessionError.
  Status read_page(ClientState& client, const Operation& operation, LockId lock);
  // The request of `operation` was refused.
  void remove_request(const Operation& operation);

  bool has_new_grants() const { return !new_grants_.empty(); }
  // Fills the slots of the grants that have been held back, or starts their reads.
  void process_new_grants();
  // Begins a round, and copies the pages that earlier rounds had no budget for. Returns whether
  // there was one.
  bool copy_deferred_pages() {
    copied_size_ = 0;
    return !deferred_copies_.empty() && run_deferred_copies();
  }
  // Delivers the held grant of the lock, if any, without its page. Precedes its later events.
  void deliver_held_grant(BindingKey lock) {
    if (!held_grants_.empty()) [[unlikely]] {
      deliver_grant_without_page(lock);
    }
  }
  void remove_port(PortId port);

 private:
  // A grant at the request's timeout still gets this long for its page.
  static constexpr Duration kMinReadTimeout = std::chrono::milliseconds(100);
  // One release can grant thousands of requests, and each copy may touch new memory.
  static constexpr std::size_t kMaxCopiedSizePerRound = std::size_t{1} << 20;

  using Key = std::pair<PortId, std::uint64_t>;  // With the context.

  struct Request {
    ClientState& client;
    Handle lock = 0;
    MappedDataSlot output;
    MonotonicTime deadline;
    std::uint64_t number = 0;   // Unlike the key, it is never reused.
    std::vector<Event> events;  // The outcome, and then notices.
  };
  using Requests = std::map<Key, Request>;

  struct FinishedRead {
    Key key;
    std::uint64_t number = 0;
    PageResult result;
  };

  static void* get_lock_key(const ClientState& client, Handle lock) {
    return BindingKey{client.id, get_handle_index(lock)}.encode();
  }

  Requests::iterator insert_request(ClientState& client, const Operation& operation);
  // Returns whether it has taken `event`.
  bool try_hold_event(Port& port, const Event& event);
  Status start_read(Requests::iterator entry, LockId lock);
  void handle_read(FinishedRead read);
  // Does nothing if the request has ended.
  void finish_read(const FinishedRead& read);
  bool run_deferred_copies();
  void deliver_grant_without_page(BindingKey lock);
  void finish_request(Requests::iterator entry, const PageResult& result);

  Engine& engine_;
  PortTable& ports_;
  const MonotonicTime& now_;
  Requests requests_;
  std::unordered_map<void*, Requests::iterator> held_grants_;  // By BindingKey.
  std::vector<void*> new_grants_;
  std::deque<FinishedRead> deferred_copies_;
  std::size_t copied_size_ = 0;  // In this round.
  std::uint64_t last_number_ = 0;
};

}  // namespace interlock::detail
