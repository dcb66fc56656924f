#include "bench/page_cache.hpp"

#include <algorithm>

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/workloads/name_encoding.hpp"
#include "bench/workloads/national.hpp"

namespace interlock::bench {
namespace {

// Per loop iteration: lock numbers examined, and conversions back.
constexpr std::uint32_t kMaxScanCount = 1024;
constexpr int kMaxReuseCount = 64;
constexpr Duration kRejoinLoadInterval = 10us;
constexpr Duration kReuseDelay = 1s;
constexpr Duration kMaxPollTime = 10ms;

}  // namespace

PageCache::PageCache(const Plan& plan, Node& node, bool is_rejoining, Results& results)
    : plan_(plan),
      node_(node),
      load_interval_(is_rejoining ? kRejoinLoadInterval : Duration()),
      results_(results),
      queue_(take_value(node.create_queue())),
      history_(take_value(history::HistoryWriter::create(
          plan.history_directory, node.get_incarnation(),
          {.sampled_fraction = select_check_fraction(plan, plan.get_max_offered_rate())}))),
      task_(std::async(std::launch::async, &PageCache::run_cache, this)) {}

bool PageCache::wait_until_loaded(Duration timeout) {
  if (task_.wait_for(timeout) == std::future_status::ready) {
    task_.get();
    throw Failure("the node was fenced before the load started");
  }
  return is_loaded_;
}

void PageCache::leave_cluster() {
  is_leaving_ = true;
  require_ok(node_.leave());
}

// After a leave, others may already hold its locks, so the history ends with the last poll.
void PageCache::close_cache() {
  should_stop_ = true;
  queue_.wake();
  task_.get();
  require_ok(history_.close(is_leaving_ ? now_ : read_clock(), history::Ending::abandoned));
}

void PageCache::run_cache() {
  std::array<Event, 256> events;
  while (!should_stop_ && !is_fenced_) {
    const MonotonicTime poll_start_time = read_clock();
    const std::size_t count = queue_.poll(
        events, std::clamp(get_next_deadline() - poll_start_time, Duration(), kMaxPollTime));
    const auto is_stop = [](const Event& event) {
      return event.type == EventType::fenced || event.status == StatusCode::fenced;
    };
    if (is_leaving_ && std::ranges::any_of(std::span(events).first(count), is_stop)) {
      return;  // The history would show an eviction.
    }
    now_ = read_clock();
    for (const Event& event : std::span(events).first(count)) {
      history_.record_event(now_, event);
    }
    if (count < events.size() && node_.is_lease_valid()) {
      history_.record_drained(poll_start_time);
    }
    for (const Event& event : std::span(events).first(count)) {
      handle_event(event);
    }
    load_entries();
    reuse_entries();
  }
}

MonotonicTime PageCache::get_next_deadline() const {
  const bool can_load = next_lock_number_ < get_cached_lock_count(plan_) &&
                        entries_.size() - held_count_ < plan_.get_preload_window();
  return std::min(can_load ? next_load_time_ : kNever,
                  reuses_.empty() ? kNever : reuses_.front().time);
}

void PageCache::handle_event(const Event& event) {
  is_fenced_ |= event.type == EventType::fenced || event.status == StatusCode::fenced;
  if (is_fenced_ || event.type == EventType::queued) {
    return;
  }
  Entry& entry = *static_cast<Entry*>(event.context);
  if (event.type == EventType::blocking) {
    entry.allowed_mode = std::min(entry.allowed_mode, event.mode == Mode::PR ? Mode::PR : Mode::NL);
  } else {
    entry.is_pending = false;
    if (event.type == EventType::granted) {
      entry.held_mode = event.mode;
      held_count_ += std::exchange(entry.lock, event.lock) == LockId::none ? 1 : 0;
    }
  }
  advance_entry(entry);
}

void PageCache::advance_entry(Entry& entry) {
  if (entry.is_pending) {
    return;
  }
  if (entry.held_mode > entry.allowed_mode) {
    ++results_.cache_down_conversion_count;
    request_conversion(entry, entry.allowed_mode, {});
  } else if (!entry.is_reuse_scheduled &&
             (entry.lock == LockId::none ||
              entry.held_mode != get_cached_page(plan_, entry.lock_number).mode)) {
    entry.is_reuse_scheduled = true;
    reuses_.push_back({now_ + kReuseDelay, &entry});
  }
}

void PageCache::load_entries() {
  const std::uint32_t lock_count = get_cached_lock_count(plan_);
  if (next_lock_number_ == lock_count) {
    is_loaded_ = held_count_ == entries_.size();
    return;
  }
  const NodeId node_id = node_.get_incarnation().node;
  for (const std::uint32_t end = std::min(next_lock_number_ + kMaxScanCount, lock_count);
       next_lock_number_ < end && next_load_time_ <= now_ && !is_fenced_ &&
       entries_.size() - held_count_ < plan_.get_preload_window();
       ++next_lock_number_) {
    if (get_cached_page(plan_, next_lock_number_).node == node_id) {
      next_load_time_ = std::max(next_load_time_, now_ - 1ms) + load_interval_;
      request_lock(entries_.emplace_back(Entry{.lock_number = next_lock_number_}));
    }
  }
  std::atomic_ref(results_.cache_memory_size) =
      entries_.size() * sizeof(Entry) + history::WriterOptions{}.ring_size;
}

void PageCache::reuse_entries() {
  for (int count = 0; count < kMaxReuseCount && !reuses_.empty() && reuses_.front().time <= now_;
       ++count) {
    Entry& entry = *reuses_.front().entry;
    reuses_.pop_front();
    entry.is_reuse_scheduled = false;
    if (entry.is_pending || is_fenced_) {
      continue;  // Its outcome schedules the next attempt.
    }
    entry.allowed_mode = Mode::EX;
    if (entry.lock == LockId::none) {
      request_lock(entry);
    } else {
      ++results_.cache_up_conversion_count;
      request_conversion(entry, get_cached_page(plan_, entry.lock_number).mode, {.no_wait = true});
    }
  }
}

void PageCache::request_lock(Entry& entry) {
  const CachedPage page = get_cached_page(plan_, entry.lock_number);
  const std::string name =
      encode_name(plan_.name_encoding, fmt::format("{}{}/{}", kPagePrefix, page.train, page.page));
  const Result<LockId> lock = queue_.request_lock(nullptr, name, page.mode, {}, &entry);
  if (lock.is_ok()) {
    history_.record_request(now_, *lock, {}, name, page.mode);
  }
  check_request(entry, lock.get_status().get_code());
}

void PageCache::request_conversion(Entry& entry, Mode mode, const RequestOptions& options) {
  history_.record_conversion(now_, entry.lock, mode);
  const StatusCode status = queue_.request_conversion(entry.lock, mode, options, &entry).get_code();
  if (status != StatusCode::ok && !(is_leaving_ && status == StatusCode::fenced)) {
    history_.record_failed(now_, entry.lock, status);
  }
  check_request(entry, status);
}

void PageCache::check_request(Entry& entry, StatusCode status) {
  entry.is_pending = status == StatusCode::ok;
  is_fenced_ |= status == StatusCode::fenced;
  if (entry.is_pending || is_fenced_) {
    return;
  }
  if (status != StatusCode::retryable || entry.held_mode > entry.allowed_mode) {
    throw Failure(fmt::format("the page cache's request for lock_number={} failed with {}",
                              entry.lock_number, get_status_code_name(status)));
  }
  advance_entry(entry);
}

}  // namespace interlock::bench
