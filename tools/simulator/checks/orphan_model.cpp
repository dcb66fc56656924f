#include "simulator/checks/orphan_model.hpp"

#include "base/text.hpp"
#include "simulator/checks/lockspace_names.hpp"

namespace interlock::simulator {
namespace {

bool is_selected(const OrphanQuery& query, const PersistentHold& hold) {
  const std::string& name = hold.lock->resource->name;
  return get_model_lockspace(name) == get_model_lockspace(query.name) &&
         (query.is_prefix || query.name.empty() ? name.starts_with(query.name)
                                                : name == query.name) &&
         (!query.transaction || hold.transactions.contains(*query.transaction));
}

bool is_certainly_selected(const OrphanQuery& query, const PersistentHold& hold) {
  return is_selected(query, hold) && (!query.transaction || hold.transactions.size() == 1);
}

bool can_describe(const ReportedOrphan& orphan, const PersistentHold& hold) {
  return hold.lock->resource->name == orphan.name && hold.lock->range == orphan.range &&
         hold.possible_modes.contains(orphan.mode) &&
         hold.transactions.contains(orphan.transaction);
}

std::string format_orphan(const ReportedOrphan& orphan) {
  return fmt::format("{} on {} of transaction {}", get_mode_name(orphan.mode),
                     escape_bytes(orphan.name), orphan.transaction);
}

// Whether a departed member may hold it, as its first holder or as an adopter.
bool may_be_retained(const PersistentHold& hold) {
  return (!hold.lock->owner->is_live() && !hold.confirmed_step) ||
         std::ranges::any_of(hold.lock->resource->adopters,
                             [](const Member* adopter) { return !adopter->is_live(); });
}

PersistentHold* find_hold(const Lock& lock) {
  const std::vector<PersistentHold*>& holds = lock.resource->persistent_holds;
  const auto hold = std::ranges::find_if(
      holds, [&](const PersistentHold* other) { return other->lock == &lock && !other->ended; });
  return hold != holds.end() ? *hold : nullptr;
}

}  // namespace

PersistentHold& OrphanModel::create_hold(Lock& lock) {
  return *lock.resource->persistent_holds.emplace_back(&holds_.emplace_back(PersistentHold{&lock}));
}

void OrphanModel::record_request(Lock& lock, const Request& request) {
  if (request.kind == RequestKind::adoption) {
    lock.resource->adopters.insert(lock.owner);
    unsettled_adoptions_.push_back({&lock, !request.options.adopt_orphan});
    if (!request.options.adopt_orphan) {
      handler_locks_.insert(&lock);
    }
    // A recovery handler can fail after it has published a higher mode. The orphan of an earlier
    // handler counts as retained, although that one's node is live, until its recovery has ended.
    for (PersistentHold* hold : lock.resource->persistent_holds) {
      if (!request.options.adopt_orphan && hold->may_be_orphan() &&
          (may_be_retained(*hold) || handler_locks_.contains(hold->lock)) &&
          hold->lock->range == lock.range) {
        hold->possible_modes.insert(request.mode);
      }
    }
    return;
  }
  if (!lock.is_persistent && !request.options.persistent) {
    return;
  }
  PersistentHold* const existing_hold = find_hold(lock);
  PersistentHold& hold = existing_hold != nullptr ? *existing_hold : create_hold(lock);
  hold.possible_modes.insert({request.mode, get_upper_bound(request.mode, hold.mode)});
  hold.change_time = model_.now.time;
  if (is_as_strong_as(hold.mode, request.mode)) {
    hold.mode = request.mode;
  }
  hold.is_adopted = hold.is_adopted && hold.mode != Mode::NL;
  if (!hold.is_adopted) {
    hold.transactions.insert(lock.owning_transaction);
  }
}

// Equal orphans cannot be told apart, so the others keep only what is true of each candidate.
bool OrphanModel::take_orphan(const ReportedOrphan& orphan, bool is_retained) {
  std::vector<PersistentHold*> candidates;
  for (PersistentHold& hold : holds_) {
    if (hold.may_be_orphan() && can_describe(orphan, hold)) {
      candidates.push_back(&hold);
    }
  }
  if (candidates.empty()) {
    return false;
  }
  const auto is_exact = [](const PersistentHold* hold) {
    return hold->is_certain && hold->handler_release_count == 0 && hold->confirmed_step &&
           hold->possible_modes == std::set{hold->mode} && hold->transactions.size() == 1;
  };
  PersistentHold& taken =
      **std::ranges::max_element(candidates, {}, [=](const PersistentHold* hold) {
        return std::pair(hold->confirmed_step.has_value() != is_retained,
                         hold->is_orphaned != is_retained);
      });
  const bool are_equal = std::ranges::all_of(candidates, is_exact);
  for (PersistentHold* hold : candidates) {
    hold->is_certain = are_equal;
    hold->possible_modes.insert(taken.possible_modes.begin(), taken.possible_modes.end());
    hold->transactions.insert(taken.transactions.begin(), taken.transactions.end());
    if (hold->confirmed_step) {
      hold->confirmed_step = std::max(hold->confirmed_step, taken.confirmed_step);
    }
  }
  taken.ended = model_.now;
  taken.is_end_visible = model_.has_propagated({}, model_.now.time);
  return true;
}

void OrphanModel::record_adoption(Lock& lock, const Request& request,
                                  TransactionNumber transaction) {
  const ReportedOrphan orphan{lock.resource->name, request.mode, transaction, lock.range};
  if (!take_orphan(orphan, /*is_retained=*/!request.options.adopt_orphan)) {
    throw Violation("orphan", "{} adopted {}, which is no orphan", format_lock(lock),
                    format_orphan(orphan));
  }
  create_hold(lock) = {.lock = &lock,
                       .transactions = {transaction},
                       .possible_modes = {request.mode},
                       .is_adopted = true};
}

void OrphanModel::record_grant(Lock& lock, const Request& request) {
  if (request.is_subject_to_queue() || request.options.adopt_orphan) {
    for (const PersistentHold* hold : lock.resource->persistent_holds) {
      if (hold->lock->overlaps(lock) && are_in_conflict(hold->mode, request.mode) &&
          must_exist(*hold)) {
        throw Violation("exclusion", "{} was granted against {}, whose owner left it as an orphan",
                        format_lock(lock), format_lock(*hold->lock));
      }
    }
  }
  if (PersistentHold* const hold = find_hold(lock);
      hold != nullptr && hold->mode != request.mode && !request.has_lowered_mode &&
      (lock.is_persistent || request.options.persistent)) {
    hold->mode = request.mode;
    hold->change_time = model_.now.time;
  }
}

void OrphanModel::check_conflict(const Lock& lock, const Request& request) const {
  for (const PersistentHold* hold : lock.resource->persistent_holds) {
    if (request.options.adopt_orphan && lock.owner->is_live() && hold->lock->range == lock.range &&
        hold->possible_modes == std::set{request.mode} &&
        must_be_orphan_since(*hold, request.submitted)) {
      throw Violation("orphan", "{} did not find the orphan of {}", format_lock(lock),
                      format_lock(*hold->lock));
    }
  }
}

void OrphanModel::check_refused_release(const Resource& resource) const {
  const bool was_interrupted = std::ranges::any_of(unsettled_adoptions_, [&](const auto& entry) {
    return entry.lock->resource == &resource &&
           (entry.is_abandoned || !entry.lock->owner->is_live());
  });
  if (resource.persistent_holds.empty() || !was_interrupted) {
    throw Violation("orphan",
                    "release_retained_lock refused name={}, which had no interrupted adoption",
                    escape_bytes(resource.name));
  }
}

void OrphanModel::record_release(const Lock& lock) {
  if (PersistentHold* const hold = find_hold(lock)) {
    hold->mode = Mode::NL;
    hold->change_time = model_.now.time;
  }
}

void OrphanModel::record_orphaning(const Lock& lock) {
  for (Adoption& adoption : unsettled_adoptions_) {
    adoption.is_abandoned |= adoption.lock == &lock && adoption.is_by_handler;
  }
  if (PersistentHold* const hold = find_hold(lock)) {
    hold->is_orphaned = true;
    hold->change_time = model_.now.time;
  }
}

void OrphanModel::record_acknowledgement(const Lock& lock) {
  if (PersistentHold* const hold = find_hold(lock);
      hold != nullptr && lock.is_persistent && (!lock.request || lock.request->has_lowered_mode)) {
    settle_hold(*hold);
  }
}

// The log has the latest state of `hold`.
void OrphanModel::settle_hold(PersistentHold& hold) {
  if (hold.mode == Mode::NL) {
    hold.ended = model_.now;
    hold.is_end_visible = true;
  } else if (hold.is_certain) {
    hold.possible_modes = {hold.mode};
  }
  if (hold.is_orphaned && !hold.confirmed_step) {
    hold.confirmed_step = model_.now.step;
  }
}

bool OrphanModel::is_being_purged(const PersistentHold& hold) const {
  return hold.may_be_orphan() && std::ranges::any_of(queries_, [&](const OrphanQuery& query) {
           return query.is_purge && is_selected(query, hold);
         });
}

bool OrphanModel::must_exist(const PersistentHold& hold) const {
  return !hold.ended && hold.mode != Mode::NL && hold.is_certain &&
         hold.handler_release_count == 0 && !is_being_purged(hold);
}

bool OrphanModel::must_be_orphan_since(const PersistentHold& hold, Instant instant) const {
  return hold.confirmed_step && *hold.confirmed_step < instant.step && must_exist(hold);
}

OrphanQuery& OrphanModel::record_query(OrphanQuery query) {
  query.submitted = model_.now;
  return queries_.emplace_back(std::move(query));
}

void OrphanModel::record_answer(OrphanQuery& query, StatusCode status,
                                const std::vector<ReportedOrphan>& orphans) {
  if (status != StatusCode::ok) {
    if (model_.has_propagated({}, query.submitted.time)) {
      throw Violation("orphan", "a query failed with `{}` in a stable cluster",
                      get_status_code_name(status));
    }
    query.has_failed = true;
    return;
  }
  const OrphanQuery answered_query = query;
  queries_.remove_if([&](const OrphanQuery& other) { return &other == &query; });
  if (!answered_query.is_purge) {
    return check_listing(answered_query, orphans);
  }
  for (const ReportedOrphan& orphan : orphans) {
    if (!take_orphan(orphan, /*is_retained=*/false)) {
      throw Violation("orphan", "a purge released {}, which is no orphan", format_orphan(orphan));
    }
  }
  check_listing(answered_query, {});
}

void OrphanModel::check_listing(const OrphanQuery& query,
                                const std::vector<ReportedOrphan>& orphans) {
  if (!query.caller->is_live()) {
    return;  // The other members no longer inform it.
  }
  for (const ReportedOrphan& orphan : orphans) {
    if (std::ranges::count(orphans, orphan) >
        std::ranges::count_if(holds_, [&](const PersistentHold& hold) {
          return hold.is_abandoned() && (!hold.ended || hold.ended->step > query.submitted.step) &&
                 is_selected(query, hold) && can_describe(orphan, hold);
        })) {
      throw Violation("orphan", "a listing has {}, which is no orphan", format_orphan(orphan));
    }
  }
  // The loop ends none of these: it throws instead.
  std::vector<const PersistentHold*> certain_orphans;
  for (const PersistentHold& hold : holds_) {
    if (must_be_orphan_since(hold, query.submitted)) {
      certain_orphans.push_back(&hold);
    }
  }
  for (PersistentHold& hold : holds_) {
    if (!hold.may_be_orphan() || !is_certainly_selected(query, hold)) {
      continue;
    }
    const auto listed_count = std::ranges::count_if(
        orphans, [&](const ReportedOrphan& orphan) { return can_describe(orphan, hold); });
    const auto expected_count = std::ranges::count_if(certain_orphans, [&](const auto* other) {
      return other->lock->resource == hold.lock->resource &&
             other->possible_modes == hold.possible_modes &&
             other->transactions == hold.transactions && other->lock->range == hold.lock->range;
    });
    if (listed_count < expected_count) {
      throw Violation("orphan", "a query omits the orphan of {}", format_lock(*hold.lock));
    }
    // The application now knows the outcome of a release or a purge that a failure interrupted.
    if (listed_count == 0 && hold.confirmed_step && *hold.confirmed_step < query.submitted.step &&
        !is_being_purged(hold)) {
      hold.ended = model_.now;
    }
  }
}

void OrphanModel::record_stability() {
  if (!model_.has_propagated({}, model_.now.time)) {
    return;
  }
  handler_locks_.clear();  // A stable cluster has no running recovery.
  unsettled_adoptions_.remove_if([this](auto& entry) {
    auto& [lock, is_by_handler, is_abandoned, end_time] = entry;
    if (!end_time && !(lock->request && lock->request->kind == RequestKind::adoption)) {
      end_time = model_.now.time;
    }
    return !lock->owner->is_live() ||
           (end_time && model_.has_propagated(*end_time, model_.now.time));
  });
  queries_.remove_if([this](const OrphanQuery& query) {
    const bool is_over = query.has_failed || query.caller->has_exited;
    for (PersistentHold& hold : holds_) {
      hold.is_certain &=
          !(is_over && query.is_purge && hold.may_be_orphan() && is_selected(query, hold));
    }
    return is_over;
  });
  for (PersistentHold& hold : holds_) {
    if (hold.ended) {
      if (!hold.is_end_visible && model_.has_propagated(hold.ended->time, model_.now.time)) {
        hold.ended = model_.now;
        hold.is_end_visible = true;
      }
      continue;
    }
    if (hold.lock->request) {
      hold.change_time = model_.now.time + kDeadlineCheckInterval;
    } else if (!hold.lock->owner->is_live()) {
      hold.confirmed_step = hold.confirmed_step.value_or(model_.now.step);
    } else if (model_.has_propagated(hold.change_time, model_.now.time)) {
      settle_hold(hold);
    }
  }
  holds_.remove_if([this](const PersistentHold& hold) {
    const bool is_obsolete = hold.ended && !hold.is_abandoned();
    if (is_obsolete) {
      std::erase(hold.lock->resource->persistent_holds, &hold);
    }
    return is_obsolete;
  });
}

}  // namespace interlock::simulator
