#include "disk/flush_witnesses.hpp"

#include <algorithm>

namespace interlock::disk {
namespace {

// nbdkit ends a closed connection only after its commands have returned.
constexpr Duration kWitnessPollTimeout = std::chrono::milliseconds(500);
// With two, one that has just failed delays no flush.
constexpr int kAskedWitnessCount = 2;

}  // namespace

void FlushWitnesses::wait_for_flush(MemberId member, std::uint64_t seen_flush_count) {
  std::unique_lock lock(mutex_);
  Witness& witness = witnesses_[get_node(member)];
  witness.member = std::max(witness.member, member);
  if (seen_flush_count > witness.seen_flush_count) {
    witness.seen_flush_count = seen_flush_count;
    flush_acknowledged_.notify_all();
  }
  ++witness.waiting_call_count;
  witness.flush_requested.wait_for(
      lock, kWitnessPollTimeout, [&] { return witness.requested_flush_count > seen_flush_count; });
  --witness.waiting_call_count;
  witness.response_deadline = std::chrono::steady_clock::now() + response_timeout_;
}

void FlushWitnesses::wait_for_acknowledgement(MemberId writer, std::uint64_t flush_count) {
  std::unique_lock lock(mutex_);
  const Witness& writer_entry = witnesses_[get_node(writer)];
  const auto has_acknowledged = [&](const Witness& witness) {
    return &witness != &writer_entry && witness.seen_flush_count >= flush_count;
  };
  if (request_acknowledgements(writer_entry, flush_count)) {
    flush_acknowledged_.wait_for(lock, response_timeout_,
                                 [&] { return std::ranges::any_of(witnesses_, has_acknowledged); });
  }
}

void FlushWitnesses::remove_member(MemberId member) {
  const std::lock_guard lock(mutex_);
  if (Witness& witness = witnesses_[get_node(member)]; witness.member <= member) {
    witness.member = MemberId::none;
  }
}

bool FlushWitnesses::request_acknowledgements(const Witness& writer, std::uint64_t flush_count) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  int asked_count = 0;
  // The second pass takes those whose response is outstanding, which may be slow.
  for (const bool is_waiting : {true, false}) {
    for (Witness& witness : witnesses_) {
      if (asked_count < kAskedWitnessCount && &witness != &writer &&
          witness.member != MemberId::none && (witness.waiting_call_count != 0) == is_waiting &&
          (is_waiting || now < witness.response_deadline)) {
        witness.requested_flush_count = std::max(witness.requested_flush_count, flush_count);
        witness.flush_requested.notify_all();
        ++asked_count;
      }
    }
  }
  return asked_count != 0;
}

}  // namespace interlock::disk
