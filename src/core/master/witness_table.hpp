// The witness role: upper bounds on the locks that other masters hold on their own resources.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/name.hpp"
#include "base/name_store.hpp"
#include "base/page_containers.hpp"
#include "directory/directory.hpp"
#include "protocol/node_context.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// The records of the locks of one owner at one master.
class WitnessRecordSet {
 public:
  explicit WitnessRecordSet(MemberId owner, bool is_exact = false)
      : owner_(owner), is_exact_(is_exact) {}

  MemberId get_owner() const { return owner_; }
  // Whether the records were already retained locks.
  bool is_exact() const { return is_exact_; }
  std::uint32_t get_size() const { return records_.get_size(); }
  // Throws ProtocolError.
  void apply_record(const WitnessRecordMessage& message);

  // Prepares the calls below. No record may follow.
  void index_by_name();
  // The modes in which a grant on `name` could violate exclusion, order or a copy of the value.
  ModeMask get_excluded_modes(const HashedName& name) const;
  bool is_assigned(const HashedName& name) const { return assigned_names_.contains(name.hash); }
  // Visits the records in the next `slot_count` slots. Returns false after the last.
  bool visit_next_records(std::uint32_t slot_count,
                          const std::function<void(const HashedName&, WitnessRecord)>& visit);

  void trim_memory(TrimBudget& budget);

 private:
  struct Record {
    StoredName name;
    WitnessRecord witness_record;
  };

  MemberId owner_;
  bool is_exact_;
  Pool<Record> records_;
  NameStore names_;
  PageHashMap<std::uint32_t, PoolIndex> indexes_;  // By handle, and its kind in the lowest bit.
  PageHashSet<std::uint64_t> assigned_names_;      // By hash.
  PageHashMap<std::uint64_t, ModeMask> excluded_modes_;  // By name hash.
  ScanCursor cursor_ = 0;
};

struct FinalRecords {
  WitnessedMasters masters;
  std::vector<std::unique_ptr<WitnessRecordSet>> sets;
};

class WitnessTable {
 public:
  explicit WitnessTable(NodeContext& context) : context_(context) {}

  // These take only messages of the current epoch. They throw ProtocolError.
  void handle_message(MemberId sender, const WitnessRecordMessage& message);
  void handle_message(MemberId sender, const WitnessCompleteMessage& message);
  void handle_message(MemberId sender, const DepartedRecordMessage& message);
  void handle_message(MemberId sender, const DepartedRecordsCompleteMessage& message);
  // Ends each batch of messages, so that one acknowledgement serves all its records.
  void send_acknowledgements() {
    visit_nodes(std::exchange(unacknowledged_nodes_, 0), [this](NodeId node) {
      context_.outbox.send(
          node, WitnessAcknowledgementMessage{std::exchange(unacknowledged_counts_[node], 0)});
    });
  }

  // Empties the table. Returns the records of each master that has ended since `previous_view`, if
  // they are certain to be complete.
  FinalRecords install_view(const View& previous_view);
  // Erases the records of recovered owners.
  void finish_departures();
  // The masters whose records also cover the departures, at every witness.
  NodeMask get_replicated_nodes() const { return replicated_nodes_; }

  std::uint32_t get_record_count() const;
  void trim_memory(TrimBudget& budget);

 private:
  WitnessRecordSet& get_record_set(MemberId master);

  NodeContext& context_;
  std::array<std::unique_ptr<WitnessRecordSet>, kMaxNodeCount> record_sets_;
  std::map<std::pair<NodeId, MemberId>, std::unique_ptr<WitnessRecordSet>>
      departed_record_sets_;  // By master and owner.
  WitnessedMasters complete_masters_;
  NodeMask replicated_nodes_ = 0;
  std::array<std::uint32_t, kMaxNodeCount> unacknowledged_counts_{};
  NodeMask unacknowledged_nodes_ = 0;
};

}  // namespace interlock
