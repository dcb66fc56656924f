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

void AccessGate::open_connection(MemberId member, std::uint64_t generation) {
  std::unique_lock lock(mutex_);
  if (!is_fenced_locked(member)) {
    Writer& writer = writers_[member];
    writer.generation = std::max(writer.generation, generation);
  }
  // A fenced incarnation waits too: the error that it gets next completes its earlier writes.
  writer_drained_.wait(lock, [&] {
    const auto writer = writers_.find(member);
    return writer == writers_.end() || writer->second.active_operation_count == 0 ||
           writer->second.generation > generation;
  });
}

int AccessGate::run_operation(MemberId member, std::uint64_t generation,
                              const std::function<int()>& operation) {
  std::unique_lock lock(mutex_);
  if (is_fenced_locked(member)) {
    return kFencedError;
  }
  Writer& writer = writers_[member];
  if (writer.generation != generation) {
    return kSupersededError;
  }
  ++writer.active_operation_count;
  lock.unlock();
  const int error = operation();
  lock.lock();
  if (--writer.active_operation_count == 0) {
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
    return get_node(entry.first) == get_node(target) && is_fenced_locked(entry.first);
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
