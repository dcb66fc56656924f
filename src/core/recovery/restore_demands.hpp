// A new master's demands that the members restore the locks of requested resources first.
#pragma once

#include <deque>
#include <vector>

#include "directory/report_table.hpp"
#include "master/resource_table.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// So a request waits for one round trip, however many other locks the rebuild has to restore.
class RestoreDemands {
 public:
  // The hash tells whether `index` has been reused.
  struct DemandedResource {
    PoolIndex index = 0;
    std::uint64_t name_hash = 0;
  };

  RestoreDemands(const NodeContext& context, const ReportTable& reports)
      : context_(context), reports_(reports) {}

  void add_resource(DemandedResource resource) { unsent_resources_.push_back(resource); }
  void handle_message(MemberId sender, const RestoreDemandDoneMessage& message);
  // Forgets the demands, as the members do in a new epoch. Later ones go to `nodes`.
  void reset_demands(NodeMask nodes);
  // Those of `nodes` that have not reported.
  NodeMask get_unreported_nodes() const { return nodes_ & reports_.get_unreported_nodes(); }

  bool has_urgent_work() const { return !unsent_resources_.empty() || has_answered_batch(); }
  // Sends up to one slice of names to get_unreported_nodes().
  void send_batch();
  // Returns resources on which none of `nodes` has an unrestored lock that can block a request.
  std::vector<DemandedResource> take_answered_resources();

 private:
  struct Batch {
    std::vector<DemandedResource> resources;
    NodeMask awaited_nodes = 0;
  };

  bool has_answered_batch() const {
    return !batches_.empty() &&
           (batches_.front().awaited_nodes & reports_.get_unreported_nodes()) == 0;
  }

  const NodeContext& context_;
  const ReportTable& reports_;
  NodeMask nodes_ = 0;
  std::deque<DemandedResource> unsent_resources_;
  std::deque<Batch> batches_;
};

}  // namespace interlock
