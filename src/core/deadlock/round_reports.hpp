// The locks that the members have reported in one round, and their division into parts.
//
// A transaction is connected to each resource on which it has a lock. No cycle leaves a connected
// component, and no victim affects another, so each part is a union of whole components.
//
// It refers to nothing else in the engine, so its jobs can run on another thread. The round calls
// only the counts while one is running. Not thread-safe.
#pragma once

#include <vector>

#include "deadlock/messages.hpp"

namespace interlock::deadlock {

template <typename Entry>
struct NodeEntry {
  const Entry* entry = nullptr;
  NodeId node = 0;
};

// Points into a RoundReports.
struct PartEntries {
  PageVector<NodeEntry<WaitEntry>> waits;
  PageVector<NodeEntry<LockEntry>> holds;
};

class RoundReports {
 public:
  template <typename Entry>
  using Chunks = std::vector<std::pair<NodeId, PageVector<Entry>>>;

  // It limits the work of comparing the parts of two concurrent rounds.
  static constexpr std::size_t kMaxPartCount = 64;

  void add_waits(NodeId node, PageVector<WaitEntry> entries);
  void add_holds(NodeId node, PageVector<LockEntry> entries);
  // Some waits of `transaction`, or what they wait for, are unreported. No part has its component.
  void exclude_transaction(TransactionId transaction) { excluded_.push_back(transaction); }

  const Chunks<WaitEntry>& get_wait_chunks() const { return wait_chunks_; }
  std::size_t get_wait_count() const { return wait_count_; }
  std::size_t get_entry_count() const { return entry_count_; }

  // Job: lists each transaction that has a wait once.
  void list_transactions();
  const HugePageVector<TransactionId>& get_transactions() const { return transactions_; }

  // Job: makes parts of about `part_lock_count` entries, where the components permit that.
  void divide_entries(std::size_t part_lock_count);
  std::vector<PartEntries>& get_parts() { return parts_; }

 private:
  template <typename PartSelector>
  void assign_entries(PartSelector&& select_part);

  Chunks<WaitEntry> wait_chunks_;
  Chunks<LockEntry> hold_chunks_;
  std::vector<TransactionId> excluded_;
  std::size_t wait_count_ = 0;
  std::size_t entry_count_ = 0;
  HugePageVector<TransactionId> transactions_;
  std::vector<PartEntries> parts_;
};

}  // namespace interlock::deadlock
