// The witness role: upper bounds on the locks that other masters hold on their own resources.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "directory/directory.hpp"
#include "master/witness_record_set.hpp"

namespace interlock {

struct FinalRecords {
  WitnessedMasters masters;
  std::vector<std::unique_ptr<WitnessRecordSet>> sets;
};

class WitnessTable {
 public:
  WitnessTable(NodeContext& context, const ReportTable& reports)
      : context_(context), reports_(reports) {}

  // The handlers throw ProtocolError. These two take messages of any epoch in which the sender and
  // this node have had their present master IDs.
  void handle_message(MemberId sender, const WitnessRecordMessage& message);
  void handle_message(MemberId sender, const WitnessResetMessage& message);
  // These take only messages of the current epoch.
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

  // Removes the records of each master that has ended since `previous_view`, and returns those that
  // are certain to be complete.
  FinalRecords install_view(const View& previous_view);
  // Precedes install_view(), if a departure may have expired. Its retained locks may then have been
  // released or adopted, which its bounds do not show.
  void discard_bounds();
  // Erases the records of recovered owners.
  void finish_departures();
  // The masters whose records also cover the departures, at every witness.
  NodeMask get_replicated_nodes() const { return replicated_nodes_; }

  // Erases the records of shards that have been reset.
  bool has_background_work() const { return reset_nodes_ != 0; }
  void run_slice();

  const WitnessRecordSet* find_record_set(MemberId master) const {
    return record_sets_[get_node(master)].get();
  }
  std::uint32_t get_record_count() const;
  void trim_memory(TrimBudget& budget);

 private:
  WitnessRecordSet& get_record_set(MemberId master);
  WitnessRecordSet& create_record_set(MemberId master);

  NodeContext& context_;
  const ReportTable& reports_;
  std::array<std::unique_ptr<WitnessRecordSet>, kMaxNodeCount> record_sets_;
  std::map<std::tuple<NodeId, MemberId, bool>, std::unique_ptr<WitnessRecordSet>>
      departed_record_sets_;    // By master, owner and DepartedRecordMessage::is_bound.
  NodeMask bounded_nodes_ = 0;  // Their entries in complete_masters_.frozen_shards rest on bounds.
  WitnessedMasters complete_masters_;
  NodeMask replicated_nodes_ = 0;
  NodeMask reset_nodes_ = 0;  // Their record sets have obsolete records.
  std::array<std::uint32_t, kMaxNodeCount> unacknowledged_counts_{};
  NodeMask unacknowledged_nodes_ = 0;
};

}  // namespace interlock
