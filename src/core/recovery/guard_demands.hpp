// A master's demands that the keeper guard the orphans of requested resources first.
#pragma once

#include <set>

#include "recovery/restore_demands.hpp"

namespace interlock {

// Once every departure is repaired, a frozen resource can lack only guards. So a request waits for
// one round trip, however many other orphans the keeper has to guard.
class GuardDemands {
 public:
  using DemandedResource = RestoreDemands::DemandedResource;

  GuardDemands(const NodeContext& context, const ResourceTable& resources,
               const ReportTable& reports)
      : context_(context), resources_(resources), reports_(reports) {}

  // The serving members must have restored their locks on the frozen `resource` in this epoch.
  void add_resource(PoolIndex resource) { unsent_resources_.insert(resource); }
  // `resource` is no longer frozen.
  void erase_resource(PoolIndex resource) { unsent_resources_.erase(resource); }
  void handle_message(MemberId sender, const GuardDemandDoneMessage& message);
  void clear();

  bool has_urgent_work() const { return answered_count_ != 0 || can_send_batch(); }
  void send_batch();
  // Returns the resources of one batch, on which every orphan has its guard, if there is one.
  std::vector<DemandedResource> take_answered_resources();

 private:
  bool can_send_batch() const;

  const NodeContext& context_;
  const ResourceTable& resources_;
  const ReportTable& reports_;
  std::set<PoolIndex> unsent_resources_;
  std::deque<std::vector<DemandedResource>> batches_;
  std::size_t answered_count_ = 0;  // At the front of batches_.
};

}  // namespace interlock
