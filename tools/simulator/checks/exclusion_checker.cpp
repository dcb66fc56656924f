#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

class ExclusionChecker : public Checker {
 public:
  using Checker::Checker;

  void handle_grant(const Lock& lock, const Request& request) override {
    if (request.kind == RequestKind::down_conversion) {
      return;
    }
    if (const Member& owner = *lock.owner; owner.fence_time) {
      const Duration lease_age = model_.now.time - owner.renewal_time.value_or(*owner.fence_time);
      if (lease_age > model_.get_max_true_duration(model_.options.lease_period)) {
        throw Violation("lease", "{} was granted after its fence, {:.3f} s after its last renewal",
                        format_lock(lock), get_seconds(lease_age));
      }
    }
    for (const Lock* holder : lock.resource->locks) {
      if (!holder->overlaps(lock) || !holder->blocks(request.mode)) {
        continue;
      }
      if (const auto reason = find_reason_to_exclude(*holder, request)) {
        throw Violation("exclusion", "{} was granted against {}, whose owner {}", format_lock(lock),
                        format_lock(*holder), *reason);
      }
    }
  }

 private:
  // Empty if `lock` no longer excludes `request`.
  std::optional<std::string_view> find_reason_to_exclude(const Lock& lock,
                                                         const Request& request) const {
    const Member& holder = *lock.owner;
    if (!holder.fence_time) {
      return "is not fenced";
    }
    if (model_.now.time < holder.renewal_time.value_or(*holder.fence_time) +
                              model_.get_min_true_duration(model_.options.lease_period)) {
      return "renewed less than a lease period ago";
    }
    if (model_.options.has_recovery_handlers && !holder.is_recovered && lock.is_retained() &&
        request.kind != RequestKind::adoption) {
      return "is not recovered";
    }
    return std::nullopt;
  }
};

}  // namespace

std::unique_ptr<Checker> make_exclusion_checker(const Model& model) {
  return std::make_unique<ExclusionChecker>(model);
}

}  // namespace interlock::simulator
