#include "disk/flush_witnesses.hpp"

#include <algorithm>
#include <utility>

namespace interlock::disk {
namespace {

// nbdkit ends a closed connection only after its commands have returned.
constexpr Duration kWitnessPollTimeout = std::chrono::milliseconds(500);

}  // namespace

void FlushWitnesses::wait_for_flush(MemberId member, std::uint64_t seen_flush_count) {
  std::unique_lock lock(mutex_);
  Witness& witness = witnesses_[get_node(member)];
  witness.member = std::max(witness.member, member);
  if (seen_flush_count > witness.seen_flush_count) {
    if (witness.requested_flush_count > witness.seen_flush_count) {
      const MonotonicTime now = std::chrono::steady_clock::now();
      witness.is_slow = now - std::exchange(witness.request_time, now) > slowness_threshold_;
    }
    witness.seen_flush_count = seen_flush_count;
    flush_acknowledged_.notify_all();
  }
  ++witness.waiting_call_count;
  witness.flush_requested.wait_for(
      lock, kWitnessPollTimeout, [&] { return witness.requested_flush_count > seen_flush_count; });
  --witness.waiting_call_count;
  witness.response_deadline = std::chrono::steady_clock::now() + response_timeout_;
}

bool FlushWitnesses::announce_flush(MemberId writer, std::uint64_t flush_count) {
  const std::lock_guard lock(mutex_);
  return request_acknowledgements(std::chrono::steady_clock::now(), get_node(writer),
                                  flush_count) != 0;
}

void FlushWitnesses::wait_for_acknowledgement(MemberId writer, std::uint64_t flush_count) {
  std::unique_lock lock(mutex_);
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  const NodeMask asked_nodes = request_acknowledgements(start_time, get_node(writer), flush_count);
  if (asked_nodes == 0) {
    return;
  }
  const auto has_acknowledged = [&](NodeId node) {
    return witnesses_[node].seen_flush_count >= flush_count;
  };
  const auto get_awaited_nodes = [&] {
    return select_nodes(asked_nodes, [&](NodeId node) {
      return !witnesses_[node].is_slow && !has_acknowledged(node);
    });
  };
  flush_acknowledged_.wait_until(lock, start_time + slowness_threshold_,
                                 [&] { return get_awaited_nodes() == 0; });
  visit_nodes(get_awaited_nodes(), [this](NodeId node) { witnesses_[node].is_slow = true; });
  flush_acknowledged_.wait_until(lock, start_time + response_timeout_, [&] {
    return select_nodes(~get_node_bit(get_node(writer)), has_acknowledged) != 0;
  });
}

void FlushWitnesses::remove_member(MemberId member) {
  const std::lock_guard lock(mutex_);
  if (Witness& witness = witnesses_[get_node(member)]; witness.member <= member) {
    witness.member = MemberId::none;
  }
}

NodeMask FlushWitnesses::request_acknowledgements(MonotonicTime now, NodeId writer,
                                                  std::uint64_t flush_count) {
  const NodeMask nodes = select_nodes(~get_node_bit(writer), [&](NodeId node) {
    const Witness& witness = witnesses_[node];
    return witness.member != MemberId::none &&
           (witness.waiting_call_count != 0 || now < witness.response_deadline);
  });
  visit_nodes(nodes, [&](NodeId node) {
    Witness& witness = witnesses_[node];
    if (witness.requested_flush_count >= flush_count) {
      return;
    }
    if (witness.requested_flush_count <= witness.seen_flush_count) {
      witness.request_time = now;
    }
    witness.requested_flush_count = flush_count;
    witness.flush_requested.notify_all();
  });
  return nodes;
}

}  // namespace interlock::disk
