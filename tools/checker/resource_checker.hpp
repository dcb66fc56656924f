// Checks exclusion, queue order and progress on one partition of the resources.
//
// Every conclusion rests on two facts: a recorded hold lies inside the real one, and a request
// that is called after another's `queued` was recorded reaches the master later. An event costs
// O(1), whatever the number of holders and waiters. Each key of a range lock counts as a resource
// of its own. Not thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <optional>

#include "checker/lock_event.hpp"
#include "checker/rules.hpp"

namespace interlock::checker {

class ResourceChecker {
 public:
  ResourceChecker(const Timeline& timeline, Findings& findings);

  // Events must come in time order.
  void apply_event(const LockEvent& event);
  // Reports queues that nothing has blocked for 10 s. Every live client must have recorded all
  // events from before `progress_time`.
  void check_progress(MonotonicTime progress_time);
  // The samples since the last call. Their names are those of the events.
  std::vector<HandoffSample> take_handoffs() { return std::exchange(handoffs_, {}); }

 private:
  struct ModeHolders {
    std::uint32_t count = 0;
    LockKey key_sum;  // The XOR of the holders' keys, which names the holder if count is 1.
    MonotonicTime start_time;  // Since when count has been above 0.
  };
  using Holders = std::array<ModeHolders, kAllModes.size()>;

  // A later request was granted at `time`. That is a violation if the waiter was still queued.
  struct Overtake {
    MonotonicTime time;
    LockKey key;
    Mode mode = Mode::NL;
  };

  struct Waiter {
    LockKey key;
    MonotonicTime request_time;
    MonotonicTime queued_time;
    Mode requested_mode = Mode::NL;
    Mode held_mode = Mode::NL;
    std::optional<Overtake> overtake;
  };
  using WaiterList = std::list<Waiter>;

  // Exists while a resource has queued requests.
  struct Queue {
    std::string name;
    history::KeySet key = 0;  // At most one.
    std::size_t waiter_count = 0;
    // By requested mode, each in the order of queued_time. Overtaken waiters have their own list.
    std::array<WaiterList, kAllModes.size()> conversions;
    std::array<WaiterList, kAllModes.size()> new_requests;
    WaiterList overtaken;
    std::array<MonotonicTime, kAllModes.size()> last_release_times{};  // By released mode.
    MonotonicTime last_interruption_time;  // A waiter failed, or a holder's client ended.
    MonotonicTime last_change_time;        // kNever once a stall is reported.

    WaiterList& get_list(bool is_conversion, Mode mode) {
      return (is_conversion ? conversions : new_requests)[get_index(mode)];
    }
  };

  static std::optional<Mode> find_conflicting_mode(const Holders& holders, Mode mode,
                                                   Mode own_mode);
  static bool was_always_blocked(const Holders& holders, const Waiter& waiter);
  static MonotonicTime get_unblocked_time(const Queue& queue, Mode mode);

  // `event` has at most one key, and the resource of that key.
  void apply_key_event(const LockEvent& event);
  void update_holders(const LockEvent& event, Holders& holders);
  void add_waiter(const LockEvent& event);
  void update_queue(const LockEvent& event, const Holders& holders, Queue& queue);
  void remove_waiter(const LockEvent& event, Queue& queue);
  void mark_overtaken(const LockEvent& grant, const Holders& holders, Queue& queue,
                      WaiterList& waiters, MonotonicTime arrival_time) const;
  bool is_blocked(std::uint64_t resource, const Queue& queue) const;
  bool is_any_key_blocked(std::uint64_t resource, const Queue& queue) const;

  const Timeline& timeline_;
  Findings& findings_;
  boost::unordered_flat_map<std::uint64_t, Holders> holders_;  // Only holds above NL.
  boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Queue>> queues_;
  boost::unordered_flat_map<std::pair<LockKey, history::KeySet>, WaiterList::iterator> waiters_;
  std::vector<HandoffSample> handoffs_;
};

}  // namespace interlock::checker
