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
  // The members drop the demands of earlier epochs, so those are sent again.
  void install_view();
  void clear();

  bool has_background_work() const { return !unsent_resources_.empty() || has_answered_batch(); }
  // Sends up to one slice of names to the serving members that have not reported.
  void send_batch();
  // Returns resources on which no serving member has an unrestored lock that can block a request.
  std::vector<DemandedResource> take_answered_resources();

 private:
  struct Batch {
    std::vector<DemandedResource> resources;
    NodeMask awaited_nodes = 0;
  };

  bool has_answered_batch() const {
    return !batches_.empty() &&
           (batches_.front().awaited_nodes & reports_.get_unreported_serving_nodes()) == 0;
  }

  const NodeContext& context_;
  const ReportTable& reports_;
  std::deque<DemandedResource> unsent_resources_;
  std::deque<Batch> batches_;
};

}  // namespace interlock
