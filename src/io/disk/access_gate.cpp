#include "disk/access_gate.hpp"

#include <algorithm>

namespace interlock::disk {
namespace {

// Only the test target interlock_unfenced defines this macro.
#ifdef INTERLOCK_TEST_DISABLE_FENCE
constexpr bool kIsFenceEnforced = false;
#else
constexpr bool kIsFenceEnforced = true;
#endif

}  // namespace

bool AccessGate::is_fenced_locked(MemberId member) const {
  return kIsFenceEnforced && !is_observer(member) &&
         get_incarnation_number(member) <= fences_[get_node(member)];
}

bool AccessGate::is_fenced(MemberId member) const {
  const std::lock_guard lock(mutex_);
  return is_fenced_locked(member);
}

FenceTable AccessGate::get_fences() const {
  const std::lock_guard lock(mutex_);
  return fences_;
}

void AccessGate::open_connection(MemberId member, std::uint64_t generation, ExportKind area) {
  const std::lock_guard lock(mutex_);
  if (is_fenced_locked(member) && !writers_.contains({member, area})) {
    return;
  }
  if (Writer& writer = writers_[{member, area}]; generation > writer.generation) {
    writer.generation = generation;
    writer.superseded_operation_count = writer.active_operation_count;
    writer_drained_.notify_all();  // Ends the waits of the superseded connections.
  }
}

int AccessGate::run_operation(MemberId member, std::uint64_t generation,
                              const std::function<int()>& operation, ExportKind area) {
  std::unique_lock lock(mutex_);
  // A fenced incarnation waits too: the error that it gets completes its earlier writes.
  writer_drained_.wait(lock, [&] {
    const auto entry = writers_.find({member, area});
    return entry == writers_.end() || entry->second.superseded_operation_count == 0 ||
           entry->second.generation != generation;
  });
  if (is_fenced_locked(member)) {
    return kFencedError;
  }
  Writer& writer = writers_[{member, area}];
  if (writer.generation != generation) {
    return kSupersededError;
  }
  ++writer.active_operation_count;
  lock.unlock();
  const int error = operation();
  lock.lock();
  const bool is_superseded = writer.generation != generation;
  writer.superseded_operation_count -= is_superseded ? 1 : 0;
  if (--writer.active_operation_count == 0 || is_superseded) {
    writer_drained_.notify_all();
  }
  return error;
}

bool AccessGate::fence_member(MemberId issuer, MemberId target) {
  std::unique_lock lock(mutex_);
  if (is_fenced_locked(issuer)) {
    return false;
  }
  std::uint32_t& fenced_incarnation = fences_[get_node(target)];
  fenced_incarnation = std::max(fenced_incarnation, get_incarnation_number(target));
  const auto is_target = [&](const auto& entry) {
    const MemberId member = entry.first.first;
    return get_node(member) == get_node(target) && is_fenced_locked(member);
  };
  writer_drained_.wait(lock, [&] {
    return std::none_of(writers_.begin(), writers_.end(), [&](const auto& entry) {
      return is_target(entry) && entry.second.active_operation_count != 0;
    });
  });
  std::erase_if(writers_, is_target);
  return true;
}

}  // namespace interlock::disk
