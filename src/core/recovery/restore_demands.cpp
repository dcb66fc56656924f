#include "recovery/restore_demands.hpp"

#include <algorithm>

namespace interlock {

void RestoreDemands::handle_message(MemberId sender, const RestoreDemandDoneMessage& message) {
  const NodeMask bit = get_node_bit(get_node(sender));
  if ((nodes_ & bit) == 0) {
    return;
  }
  const auto batch = std::ranges::find_if(
      batches_, [bit](const Batch& other) { return (other.awaited_nodes & bit) != 0; });
  if (message.epoch == context_.view.epoch && batch != batches_.end()) {
    batch->awaited_nodes &= ~bit;
  }
}

void RestoreDemands::reset_demands(NodeMask nodes) {
  nodes_ = nodes;
  unsent_resources_.clear();
  batches_.clear();
}

void RestoreDemands::send_batch() {
  if (unsent_resources_.empty()) {
    return;
  }
  Batch& batch = batches_.emplace_back();
  batch.awaited_nodes = get_unreported_nodes();
  RestoreDemandMessage message{context_.view.epoch};
  const std::size_t max_count = std::min(context_.slice_size, kMaxDemandedNameCount);
  for (; !unsent_resources_.empty() && batch.resources.size() < max_count;
       unsent_resources_.pop_front()) {
    batch.resources.push_back(unsent_resources_.front());
    message.name_hashes.push_back(unsent_resources_.front().name_hash);
  }
  context_.outbox.broadcast(batch.awaited_nodes, message);
}

std::vector<RestoreDemands::DemandedResource> RestoreDemands::take_answered_resources() {
  std::vector<DemandedResource> resources;
  for (; resources.size() < context_.slice_size && has_answered_batch(); batches_.pop_front()) {
    resources.insert(resources.end(), batches_.front().resources.begin(),
                     batches_.front().resources.end());
  }
  return resources;
}

}  // namespace interlock
