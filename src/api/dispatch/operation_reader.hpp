// Merges the submission rings of one client in the order of their tickets.
#pragma once

#include <bit>
#include <memory>
#include <vector>

#include "base/time.hpp"
#include "dispatch/port_table.hpp"
#include "session/layout.hpp"

namespace interlock::detail {

// The values of a SessionBlock's counters.
struct SessionCounts {
  std::uint64_t grant_count = 0;
  std::uint64_t queue_overload_refusal_count = 0;
  std::uint64_t limit_refusal_count = 0;
  std::uint64_t transaction_count = 0;

  bool operator==(const SessionCounts&) const = default;
};

// The engine's side of one SessionBlock.
struct SessionState {
  SessionBlock& block;
  Port& port;
  SubmissionReader submissions{block.submissions};
  Operation next_operation;  // Valid while is_ready.
  bool is_ready = false;
  bool is_active = false;  // See ActiveSessions.
  std::uint32_t idle_scan_count = 0;
  SessionCounts collected_counts;
  std::shared_ptr<EncodedList<RetainedLock>> retained_locks;  // The rest of its latest list.
};

// A round reads the ticket counter and then the rings, and runs the operations below that ticket.
// If call A returned before call B took its ticket, a round that includes B therefore sees A. A
// thread that stalls between its ticket and its ring has not returned, so nobody waits for it.
// Methods throw SessionError. Not thread-safe.
class OperationReader {
 public:
  struct Submission {
    SessionState* session = nullptr;
    Operation operation;
    std::string_view payload;  // Valid until the next take_submission().
  };

  // Follows every operation whose call has returned.
  struct Position {
    std::uint64_t round_count = 0;
    std::uint64_t ticket_end = 0;
  };

  OperationReader(ClientState& owner, ClientChannel& channel, PortTable& ports)
      : owner_(owner), channel_(channel), ports_(ports) {}

  // Whether a round may find an operation. Does not throw.
  bool has_submissions() const;
  Position get_position() const { return {round_count_, channel_.header.next_ticket}; }
  // Whether each operation before `position` has been taken.
  bool has_passed(Position position) const {
    return !has_submissions() ||
           (round_count_ > position.round_count &&
            (ready_sessions_.empty() ||
             ready_sessions_.front()->next_operation.ticket >= position.ticket_end));
  }
  void begin_round();
  // Returns false at the end of the round.
  bool take_submission(Submission& submission);
  // The session of the next submission, or null.
  SessionState* get_next_session() const {
    return ready_sessions_.empty() ? nullptr : ready_sessions_.front();
  }

  // The call time of the next operation below `ticket_end`: kNever if there is none, and the
  // earliest time unless it is a request.
  MonotonicTime get_next_call_time(std::uint64_t ticket_end) const {
    if (ready_sessions_.empty() || ready_sessions_.front()->next_operation.ticket >= ticket_end) {
      return kNever;
    }
    const Operation& operation = ready_sessions_.front()->next_operation;
    return operation.is_request() ? std::bit_cast<MonotonicTime>(operation.size)
                                  : MonotonicTime::min();
  }
  // Exceeds the tickets of the current round.
  std::uint64_t get_ticket_end() const { return ticket_end_; }
  // The operations that fit into the rings of the sessions that have one.
  std::size_t get_max_round_size() const {
    return ready_sessions_.size() * (SubmissionRing::kCapacity / sizeof(Operation) + 1);
  }

  // By block index; null for a block that is not a known session.
  const std::vector<std::unique_ptr<SessionState>>& get_sessions() const { return sessions_; }
  const std::vector<SessionState*>& get_ready_sessions() const { return ready_sessions_; }

 private:
  std::size_t get_bitmap_size() const;
  SessionState& find_or_add_session(std::uint32_t block_index);
  void add_if_ready(SessionState& session);

  ClientState& owner_;
  ClientChannel& channel_;
  PortTable& ports_;
  std::vector<std::unique_ptr<SessionState>> sessions_;
  std::vector<SessionState*> ready_sessions_;  // A heap, with the lowest ticket first.
  std::uint64_t ticket_end_ = 0;
  std::uint64_t round_count_ = 0;
  SubmissionReader::PayloadBuffer payload_{};
};

}  // namespace interlock::detail
