#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

class SubmissionChecker : public Checker {
 public:
  using Checker::Checker;

  void handle_queued(const Lock& lock, const Request& request) override {
    check_not_overtaken(lock, request);
    for (const Lock* other : lock.resource->locks) {
      if (!other->request || !other->request->queued) {
        continue;
      }
      const bool is_ahead = request.sequence < other->request->sequence;
      const Lock& first = is_ahead ? lock : *other;
      const Lock& second = is_ahead ? *other : lock;
      // A request that was granted within the same call reports no position.
      if (second.request->sequence != UINT64_MAX && must_precede(second, first)) {
        throw Violation("submission", "{} got a position ahead of {}", format_lock(first),
                        format_lock(second));
      }
    }
  }

  // The earlier request may already have failed, with an outcome that is still to be delivered.
  void handle_grant(const Lock& lock, const Request& request) override {
    check_not_overtaken(lock, request);
    if (may_be_delegated(lock, request)) {
      return;
    }
    for (const Lock* other : lock.resource->locks) {
      if (must_precede(*other, lock)) {
        overtaking_locks_.try_emplace(other->request->submitted.step, format_lock(lock));
      }
    }
  }

 private:
  // Needs later.request. No event tells when the engine submits a later request of a sequence.
  static bool must_precede(const Lock& earlier, const Lock& later) {
    return earlier.request && earlier.owner == later.owner && earlier.owner->is_live() &&
           earlier.overlaps(later) && earlier.request->kind == RequestKind::new_lock &&
           later.request->kind == RequestKind::new_lock && earlier.request->can_wait() &&
           !earlier.request->is_cancelled && !later.request->is_cancelled &&
           earlier.request->predecessor == nullptr && earlier.request->resume_time == TrueTime() &&
           earlier.request->submitted.step < later.request->submitted.step &&
           are_in_conflict(earlier.request->mode, later.request->mode);
  }

  // A delegation grants at once, until the earlier request's master has recalled it.
  static bool may_be_delegated(const Lock& lock, const Request& request) {
    return !is_as_strong_as(request.mode, Mode::PW) && !request.queued && lock.masters.empty();
  }

  void check_not_overtaken(const Lock& lock, const Request& request) const {
    if (const auto entry = overtaking_locks_.find(request.submitted.step);
        entry != overtaking_locks_.end()) {
      throw Violation("submission", "{} overtook {}", entry->second, format_lock(lock));
    }
  }

  std::map<Step, std::string> overtaking_locks_;  // By the submission of the overtaken request.
};

}  // namespace

std::unique_ptr<Checker> make_submission_checker(const Model& model) {
  return std::make_unique<SubmissionChecker>(model);
}

}  // namespace interlock::simulator
