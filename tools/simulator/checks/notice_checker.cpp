#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

template <typename Value>
using ValueByMode = std::array<Value, kModes.size()>;

struct NoticeState {
  std::uint32_t first_epoch = 0;
  std::uint32_t request_count = 0;
  Mode strongest_mode = Mode::NL;
  ValueByMode<std::uint32_t> notice_counts{};
  // The notified modes that the lock has blocked ever since.
  ValueByMode<bool> is_notified{};
};

class NoticeChecker : public Checker {
 public:
  using Checker::Checker;

  void handle_request(const Lock& lock, const Request& request) override {
    NoticeState& state = get_or_create(states_, lock.index);
    if (state.request_count++ == 0) {
      state.first_epoch = lock.owner->installed_epoch;
    }
    state.strongest_mode = get_upper_bound(state.strongest_mode, request.mode);
    if (!request.options.no_wait || request.options.notify_blockers) {
      get_or_create(requested_ranges_, lock.resource->index)[get_index(request.mode)].insert(
          lock.range);
    }
    for (const Mode mode : kModes) {
      state.is_notified[get_index(mode)] &= lock.blocks(mode);
    }
  }

  void handle_notice(const Lock& lock, Mode blocked_mode) override {
    NoticeState& state = states_[lock.index];
    const std::size_t index = get_index(blocked_mode);
    if (!lock.held_mode && lock.owner->is_live()) {
      throw Violation("notice", "{} got a notice while it was not held", format_lock(lock));
    }
    if (!are_in_conflict(state.strongest_mode, blocked_mode) ||
        std::ranges::none_of(
            get_or_create(requested_ranges_, lock.resource->index)[index],
            [&](const KeyRange& range) { return have_common_key(range, lock.range); })) {
      throw Violation("notice", "{} cannot have blocked a request for {}", format_lock(lock),
                      get_mode_name(blocked_mode));
    }
    // Each conversion and each rebuild may repeat a notice.
    if (++state.notice_counts[index] > state.request_count + 1 + model_.epoch - state.first_epoch) {
      throw Violation("notice", "{} got {} notices for {}", format_lock(lock),
                      state.notice_counts[index], get_mode_name(blocked_mode));
    }
    state.is_notified[index] = true;
  }

  void check_deadlines() override {
    model_.visit_pending_locks([this](const Lock& waiter, const Request& request) {
      if (!request.queued || !model_.has_propagated(request.queued->time, model_.now.time)) {
        return;
      }
      for (const Lock* holder : waiter.resource->locks) {
        if (holder->overlaps(waiter) && holder->blocks(request.mode) &&
            model_.has_propagated(holder->held_since.time, model_.now.time) &&
            !was_notified(*holder, request.mode)) {
          throw Violation("notice", "{} blocks {} and got no notice", format_lock(*holder),
                          format_lock(waiter));
        }
      }
    });
  }

 private:
  bool was_notified(const Lock& lock, Mode blocked_mode) const {
    return std::any_of(kModes.begin(), kModes.end(), [&](Mode mode) {
      return states_[lock.index].is_notified[get_index(mode)] &&
             is_as_strong_as(mode, blocked_mode);
    });
  }

  std::vector<NoticeState> states_;  // By lock.
  // By resource: ever, by a request that notifies.
  std::vector<ValueByMode<std::set<KeyRange>>> requested_ranges_;
};

}  // namespace

std::unique_ptr<Checker> make_notice_checker(const Model& model) {
  return std::make_unique<NoticeChecker>(model);
}

}  // namespace interlock::simulator
