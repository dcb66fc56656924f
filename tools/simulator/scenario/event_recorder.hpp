// Applies the engines' events to the client's records, and records them in the History.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "deadlock/messages.hpp"
#include "simulator/scenario/client_records.hpp"

namespace interlock::simulator {

// The caller owns the records, which outlive the recorder. Not thread-safe.
class EventRecorder : private ClusterObserver {
 public:
  explicit EventRecorder(CheckedCluster& cluster);

  // These throw Violation for an ID that the owner has issued before, or has never issued.
  void add_lock(ClientLock& lock);
  ClientLock& get_lock(MemberId owner, LockId id);

  void add_transaction(TransactionId id, TransactionNumber number) {
    transaction_numbers_[id] = number;
  }
  // Returns 0 for an ID that no application has used.
  TransactionNumber find_transaction_number(TransactionId id) const;

 private:
  void handle_event(NodeId node, const EngineEvent& event) override;
  void handle_end_of_events(NodeId node) override;
  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;
  void record_detector_state(NodeId node);
  void handle_lock_event(NodeId node, const Event& event);
  void handle_answer(ClientQuery& query, const Event& event);
  void handle_queued(ClientLock& lock);
  void handle_grant(ClientLock& lock, Mode mode);

  CheckedCluster& cluster_;
  History& history_;
  boost::unordered_flat_map<std::pair<MemberId, LockId>, ClientLock*> locks_by_id_;
  std::map<TransactionId, TransactionNumber> transaction_numbers_;
  // The epoch of the latest flush marker from one member to another.
  boost::unordered_flat_map<std::pair<MemberId, MemberId>, std::uint32_t> link_epochs_;
  std::array<deadlock::Term, kMaxNodeCount> resolver_terms_;
};

}  // namespace interlock::simulator
