#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

// A mode that a master may have on record for a lock: from the request until its end is known to
// have reached the master.
struct Claim {
  const Lock* lock = nullptr;
  Mode mode = Mode::NL;
  // Set while the claim stands for a request that may be queued.
  std::optional<RequestKind> queue;
  std::optional<Instant> withdrawn;
  std::optional<Step> acknowledged_step;
};

class ContentionChecker : public Checker {
 public:
  using Checker::Checker;

  void handle_request(const Lock& lock, const Request& request) override {
    get_claims(lock).push_back({.lock = &lock, .mode = request.mode});
    if (request.can_wait()) {
      get_claims(lock).push_back({.lock = &lock, .mode = request.mode, .queue = request.kind});
    }
  }

  // A rebuild may queue a request that it cannot yet decide.
  void handle_queued(const Lock& lock, const Request& request) override {
    if (model_.has_propagated({}, request.submitted.time) && !could_be_blocked(lock, request)) {
      throw Violation("contention", "{} was queued although nothing could block it",
                      format_lock(lock));
    }
  }

  void handle_grant(const Lock& lock, const Request& request) override {
    withdraw_claims(lock, request.mode);
  }

  // An evicted member no longer hears of releases.
  void handle_failure(const Lock& lock, const Request& request, StatusCode status) override {
    if (status == StatusCode::conflict && request.kind != RequestKind::adoption &&
        lock.owner->is_live() && !could_be_blocked(lock, request) &&
        !may_meet_retained_grant(request)) {
      throw Violation("contention", "{} conflicted although nothing could block it",
                      format_lock(lock));
    }
    withdraw_claims(lock, lock.held_mode);
  }

  void handle_release(const Lock& lock, Mode, bool) override {
    withdraw_claims(lock, std::nullopt);
  }

  void handle_loss(const Lock& lock, Mode) override { withdraw_claims(lock, std::nullopt); }

  void handle_acknowledgement(const Lock& lock) override {
    for (Claim& claim : get_claims(lock)) {
      if (claim.lock == &lock && claim.withdrawn && !claim.acknowledged_step) {
        claim.acknowledged_step = model_.now.step;
      }
    }
  }

  // Forgets the claims that no pending or future request can meet.
  void check_deadlines() override {
    for (std::size_t index = 0; index < claims_.size(); ++index) {
      Instant oldest = model_.now;
      for (const Lock* lock : model_.resources[index].locks) {
        if (lock->request && !lock->request->queued &&
            lock->request->submitted.step < oldest.step) {
          oldest = lock->request->submitted;
        }
      }
      std::erase_if(claims_[index], [&](const Claim& claim) { return has_ended(claim, oldest); });
    }
  }

 private:
  std::vector<Claim>& get_claims(const Lock& lock) {
    return get_or_create(claims_, lock.resource->index);
  }

  void withdraw_claims(const Lock& lock, std::optional<Mode> kept_mode) {
    for (Claim& claim : get_claims(lock)) {
      if (claim.lock == &lock && !claim.withdrawn && (claim.queue || claim.mode != kept_mode)) {
        claim.withdrawn = model_.now;
      }
    }
  }

  // A request with fail_if_retained also fails on a fenced member's revocable grant, and on a name
  // that is frozen until the recovery.
  bool may_meet_retained_grant(const Request& request) const {
    return request.options.fail_if_retained && model_.last_retention_step > request.submitted.step;
  }

  bool has_ended(const Claim& claim, Instant instant) const {
    return (claim.acknowledged_step && *claim.acknowledged_step < instant.step) ||
           (claim.withdrawn && model_.has_propagated(claim.withdrawn->time, instant.time));
  }

  // Whether a lock other than `lock` may have had a mode in conflict with `mode` since `instant`.
  bool has_conflicting_claim(const Lock& lock, Mode mode, Instant instant) {
    const std::vector<Claim>& claims = get_claims(lock);
    return std::any_of(claims.rbegin(), claims.rend(),
                       [&](const Claim& claim) {
                         return claim.lock->overlaps(lock) && are_in_conflict(claim.mode, mode) &&
                                !has_ended(claim, instant);
                       }) ||
           lock.resource->may_have_had_orphan_against(lock.range, mode, instant.step);
  }

  // Only a conversion waits for a request with which it does not conflict. That is a conversion
  // that overlaps it, and may itself wait for another.
  bool could_be_blocked(const Lock& lock, const Request& request) {
    if (has_conflicting_claim(lock, request.mode, request.submitted)) {
      return true;
    }
    if (request.kind != RequestKind::conversion) {
      return false;
    }
    std::vector<const Lock*> converters{&lock};
    for (std::size_t index = 0; index < converters.size(); ++index) {
      for (const Claim& claim : get_claims(lock)) {
        if (claim.lock == &lock || claim.queue != RequestKind::conversion ||
            !claim.lock->overlaps(*converters[index]) || has_ended(claim, request.submitted)) {
          continue;
        }
        if (has_conflicting_claim(*claim.lock, claim.mode, request.submitted)) {
          return true;
        }
        if (std::ranges::count(converters, claim.lock) == 0) {
          converters.push_back(claim.lock);
        }
      }
    }
    return false;
  }

  std::vector<std::vector<Claim>> claims_;  // By resource.
};

}  // namespace

std::unique_ptr<Checker> make_contention_checker(const Model& model) {
  return std::make_unique<ContentionChecker>(model);
}

}  // namespace interlock::simulator
