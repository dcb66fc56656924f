#include "recovery/guard_demands.hpp"

#include <algorithm>

namespace interlock {

void GuardDemands::handle_message(MemberId sender, const GuardDemandDoneMessage& message) {
  if (message.epoch == context_.view.epoch && sender == context_.view.get_keeper() &&
      answered_count_ < batches_.size()) {
    ++answered_count_;
  }
}

void GuardDemands::clear() {
  unsent_resources_.clear();
  batches_.clear();
  answered_count_ = 0;
}

bool GuardDemands::can_send_batch() const {
  const View& view = context_.view;
  const auto has_only_orphans = [this](const Departure& departure) {
    return reports_.is_expired(departure.member) &&
           (!departure.needs_recovery || reports_.is_repaired(departure.member));
  };
  return !unsent_resources_.empty() && !view.departures.empty() &&
         std::ranges::all_of(view.departures, has_only_orphans) &&
         reports_.have_all_reported({.departure_epoch = view.epoch}, view.get_serving_nodes());
}

void GuardDemands::send_batch() {
  if (!can_send_batch()) {
    return;
  }
  std::vector<DemandedResource>& batch = batches_.emplace_back();
  GuardDemandMessage message{context_.view.epoch};
  while (!unsent_resources_.empty() &&
         batch.size() < std::min<std::size_t>(context_.slice_size, kMaxGuardDemandNameCount)) {
    const PoolIndex resource = unsent_resources_.extract(unsent_resources_.begin()).value();
    const HashedName name = resources_.get_name(resource);
    batch.push_back({resource, name.hash});
    message.names.emplace_back(name.bytes);
  }
  context_.send(context_.view.get_keeper(), message);
}

std::vector<GuardDemands::DemandedResource> GuardDemands::take_answered_resources() {
  if (answered_count_ == 0) {
    return {};
  }
  std::vector<DemandedResource> resources = std::move(batches_.front());
  batches_.pop_front();
  --answered_count_;
  return resources;
}

}  // namespace interlock
