#include "dispatch/port.hpp"

#include <sys/eventfd.h>

#include <algorithm>

#include "dispatch/client_state.hpp"

namespace interlock::detail {
namespace {

constexpr std::ptrdiff_t kWritePrefetchDistance = 8;

}  // namespace

bool Port::has_space() {
  if (write_position_ - read_position_ >= entries_.size()) {
    read_position_ = header_.read_position.load(std::memory_order_acquire);
  }
  return write_position_ - read_position_ < entries_.size();
}

void Port::push_completion(const Completion& completion) {
  if (!overflow_.empty()) [[unlikely]] {
    refill_ring();
  }
  if (overflow_.empty() && has_space()) [[likely]] {
    Completion& entry = entries_[write_position_++ % entries_.size()];
    // One load of both narrow fields would wait for the caller's stores of them.
    entry.event = completion.event;
    entry.kind = completion.kind;
    entry.ticket = completion.ticket;
    if (&entries_.back() - &entry >= kWritePrefetchDistance) {
      prefetch_cache_line_for_write(&entry + kWritePrefetchDistance);
    }
  } else if (completion.event.type != EventType::blocking || overflow_.size() < kMaxNoticeBacklog) {
    overflow_.push_back(completion);
  } else {
    merge_notice(completion.event);
  }
}

// An earlier lock with the same handle index has ended, and needs no notice.
[[gnu::noinline]] void Port::merge_notice(const Event& notice) {
  MergedNotices& notices = merged_notices_[get_handle_index(static_cast<Handle>(notice.lock))];
  const ModeMask earlier_modes = notices.lock == notice.lock ? notices.blocked_modes : 0;
  notices = {notice.lock, notice.context,
             static_cast<ModeMask>(earlier_modes | get_mode_bit(notice.mode))};
}

void Port::append_merged_notices() {
  const MergedNotices notices = merged_notices_.extract(merged_notices_.begin()).mapped();
  if (owner.find_binding(static_cast<Handle>(notices.lock), BindingType::lock) != nullptr) {
    visit_modes(notices.blocked_modes, [&](Mode mode) {
      overflow_.push_back({{.type = EventType::blocking,
                            .mode = mode,
                            .lock = notices.lock,
                            .context = notices.context}});
    });
  }
}

[[gnu::noinline]] void Port::refill_ring() {
  while (!overflow_.empty() && has_space()) {
    entries_[write_position_++ % entries_.size()] = overflow_.front();
    overflow_.pop_front();
    // One for each completion, and all that it takes for `overflow_` to end last.
    for (bool is_due = overflow_.size() < kMaxNoticeBacklog; is_due && !merged_notices_.empty();
         is_due = overflow_.empty()) {
      append_merged_notices();
    }
  }
}

void Port::publish_completions() {
  header_.write_position = write_position_;
  if (header_.overflow_count.load(std::memory_order_relaxed) != overflow_.size()) [[unlikely]] {
    header_.overflow_count = overflow_.size();
  }
}

void Port::wake_after_stop() noexcept {
  header_.wait_word.take_waiter();
  WaitWord::wake(header_.wait_word.get_address());
  ::eventfd_write(descriptor.get(), 1);
}

std::vector<Event> Port::list_unread_events() const {
  std::vector<Event> events;
  for (std::uint64_t count = std::min(write_position_ - header_.read_position, entries_.size());
       count != 0; --count) {
    events.push_back(entries_[(write_position_ - count) % entries_.size()].event);
  }
  for (const Completion& completion : overflow_) {
    events.push_back(completion.event);
  }
  return events;
}

}  // namespace interlock::detail
