#include "simulator/scenario/workload.hpp"

#include "simulator/checks/wait_graph.hpp"

namespace interlock::simulator {
namespace {

constexpr std::uint32_t kBurstStepCount = 150;
constexpr std::size_t kMaxCachedLockCount = 8;
constexpr std::size_t kMaxLocksPerPart = 8;
constexpr std::size_t kMaxSequenceSize = 4;
constexpr std::size_t kMaxPartCount = 3;
constexpr Duration kMaxDrainTime = 30s;

bool has_pending_request(const ClientTransaction* part) {
  return std::any_of(part->locks.begin(), part->locks.end(),
                     [](const ClientLock* lock) { return lock->is_pending(); });
}

// After these outcomes a database rolls back.
bool must_roll_back(const ClientTransaction& part) {
  return part.is_abort_requested ||
         std::any_of(part.locks.begin(), part.locks.end(),
                     [](const ClientLock* lock) { return lock->outcome == StatusCode::deadlock; });
}

void create_savepoint(ClientTransaction& part) {
  std::map<LockId, Mode>& modes = part.savepoint.emplace();
  for (const ClientLock* lock : part.locks) {
    modes[lock->id] = lock->model->held_mode.value_or(Mode::EX);
  }
}

}  // namespace

Workload::Workload(CheckedCluster& cluster, Client& client, Random& random, WorkloadProfile profile)
    : cluster_(cluster),
      client_(client),
      random_(random),
      profile_(std::move(profile)),
      sessions_(profile_.session_count) {
  cluster.add_observer(*this);
  start_burst();
}

Duration Workload::start_burst() {
  if (remaining_burst_count_ != 0 && burst_step_count_ == 0) {
    --remaining_burst_count_;
    burst_step_count_ = kBurstStepCount;
    affinity_shift_ += random_.draw_chance(20) ? 1 : 0;
    schedule_step();
  }
  return profile_.burst_interval * burst_step_count_ / 2;
}

void Workload::drain_sessions() {
  is_draining_ = true;
  const TrueTime deadline = cluster_.get_scheduler().get_time() + kMaxDrainTime;
  const auto is_idle = [](const Session& session) { return session.empty(); };
  while (!cached_locks_.empty() || !std::all_of(sessions_.begin(), sessions_.end(), is_idle) ||
         deferred_count_ != 0 || client_.has_unanswered_query() ||
         cluster_.get_history().may_have_orphan()) {
    if (cluster_.get_scheduler().get_time() > deadline) {
      throw Violation("liveness", "a request, release or locate did not end within {} s",
                      get_seconds(kMaxDrainTime));
    }
    cluster_.get_scheduler().run_for(5ms);
    run_drain_step();
  }
}

void Workload::handle_epoch_change(NodeId, const View&) {
  if (random_.draw_chance(30)) {
    start_burst();
  }
}

void Workload::schedule_step() {
  Duration interval = burst_step_count_ != 0 ? profile_.burst_interval : profile_.idle_interval;
  if (cluster_.get_scheduler().get_time() < high_rate_end_time_) {
    interval = std::min<Duration>(interval, 2ms);
  }
  cluster_.get_scheduler().schedule_after(
      random_.draw_duration({}, interval), [this, generation = ++timer_generation_] {
        if (generation != timer_generation_ || is_draining_) {
          return;
        }
        burst_step_count_ -= burst_step_count_ != 0 ? 1 : 0;
        remove_ended_objects();
        run_session_step(sessions_[random_.draw_index(sessions_.size())]);
        run_cached_lock_step();
        schedule_step();
        if (random_.draw_index(100) == 0) {
          start_burst();
        }
      });
}

void Workload::run_session_step(Session& session) {
  if (session.empty()) {
    const std::optional<NodeId> node = draw_active_node();
    if (ClientTransaction* part = node ? client_.begin_transaction(*node) : nullptr) {
      session.push_back(part);
      request_lock(Operation::request_lock, *part);
    }
    return;
  }
  ClientTransaction& part = *random_.draw_element(session);
  if (!client_.can_call(part.owner) ||
      (std::any_of(session.begin(), session.end(), has_pending_request) &&
       !random_.draw_chance(profile_.concurrency_percent))) {
    return;
  }
  run_operation(
      must_roll_back(part) && random_.draw_chance(70)
          ? Operation::end_transaction
          : static_cast<Operation>(random_.draw_weighted_index(profile_.operation_weights)),
      session, part);
}

// A cache drops a lock that blocks someone, unless a transaction uses it.
void Workload::run_cached_lock_step() {
  if (cached_locks_.empty() || !random_.draw_chance(30)) {
    return;
  }
  ClientLock& lock = *random_.draw_element(cached_locks_);
  if (!lock.exists() || lock.transaction != nullptr || !client_.can_call(lock.owner) ||
      (lock.is_pending() && !random_.draw_chance(profile_.concurrency_percent))) {
    return;
  }
  if (!lock.blocked_modes.empty() || random_.draw_chance(20)) {
    lock.blocked_modes.clear();
    run_lock_operation(random_.draw_choice({Operation::release_lock, Operation::release_lock,
                                            Operation::convert_lock}),
                       lock);
  }
}

void Workload::run_drain_step() {
  remove_ended_objects();
  for (Session& session : sessions_) {
    if (std::none_of(session.begin(), session.end(), has_pending_request)) {
      end_session(session);
    }
  }
  for (ClientLock* lock : cached_locks_) {
    if (lock->exists() && !lock->is_pending() && lock->transaction == nullptr &&
        client_.can_call(lock->owner)) {
      run_lock_operation(Operation::release_lock, *lock);
    }
  }
}

void Workload::run_operation(Operation operation, Session& session, ClientTransaction& part) {
  switch (operation) {
    case Operation::request_lock:
    case Operation::request_at_least:
    case Operation::request_cached_lock:
      return request_lock(operation, part);
    case Operation::end_transaction:
      return end_session(session);
    case Operation::join_transaction:
      if (const auto node = draw_active_node(); node && session.size() < kMaxPartCount) {
        if (ClientTransaction* joined = client_.begin_transaction(*node, &part)) {
          session.push_back(joined);
        }
      }
      return;
    case Operation::attach_lock:
      return attach_cached_lock(part);
    case Operation::locate:
      client_.query_locks(get_node(part.owner), LockQueryType::resource,
                          draw_name(get_node(part.owner)).name);
      client_.locate(get_node(part.owner), draw_name(get_node(part.owner)).name);
      return;
    case Operation::prefetch_lock: {
      const NameProfile& name = draw_name(get_node(part.owner));
      return client_.prefetch_lock(part.owner, name.name, draw_mode(name));
    }
    case Operation::scan_names:
      return scan_names(part);
    case Operation::request_ordered_locks:
      return request_ordered_locks(part);
    case Operation::abort_transaction:
      return client_.abort_transaction(part);
    case Operation::describe_transaction:
      return client_.describe_transaction(part, random_.draw_index(3));
    case Operation::cancel_requests:
      return client_.cancel_requests(part);
    case Operation::create_savepoint:
      return create_savepoint(part);
    case Operation::roll_back:
      return part.savepoint ? roll_back(part) : create_savepoint(part);
    case Operation::use_stale_lock:
      if (stale_lock_ != nullptr && client_.can_call(stale_lock_->owner)) {
        client_.use_stale_lock(*stale_lock_);
      }
      return;
    default:
      if (!part.locks.empty()) {
        run_lock_operation(operation, *random_.draw_element(part.locks));
      }
  }
}

void Workload::run_lock_operation(Operation operation, ClientLock& lock) {
  // The owner of a lock that does not exist was evicted, and does not know it yet.
  if (!lock.exists() || lock.is_lowering) {
    return;
  }
  if (operation == Operation::release_lock) {
    release_lock(lock);
  } else if (operation == Operation::get_fencing_token) {
    client_.check_fencing_token(lock);
  } else if (operation == Operation::prefetch_release) {
    client_.prefetch_release(lock);
  } else if (operation == Operation::detach_lock && lock.own_number) {
    client_.detach_lock(lock);
  } else if (operation == Operation::cancel_request || lock.is_pending()) {
    client_.cancel_request(lock);
    // Answers and deadlock cancels for the old request then meet a new one.
    if (!lock.is_pending() && random_.draw_chance(50)) {
      run_lock_operation(Operation::convert_lock, lock);
    }
  } else if (operation == Operation::set_value) {
    stage_value(lock);
  } else if (operation == Operation::upgrade_lock && can_add_request()) {
    client_.request_conversion(lock, Mode::EX, draw_request_options());
  } else if (operation == Operation::convert_lock && can_add_request()) {
    convert_lock(lock);
  }
}

void Workload::convert_lock(ClientLock& lock) {
  stage_value(lock);
  const Mode mode =
      random_.draw_chance(50) ? random_.draw_element(kModes) : draw_mode(get_name_profile(lock));
  RequestOptions options = draw_request_options();
  const Mode held_mode = lock.model->held_mode.value_or(Mode::NL);
  const bool is_down_conversion = mode != held_mode && is_as_strong_as(held_mode, mode);
  options.persistent = options.persistent && !is_down_conversion;
  if (!is_down_conversion || !random_.draw_chance(profile_.deferral_percent)) {
    return client_.request_conversion(lock, mode, options);
  }
  client_.set_deferred_down_conversion(lock, true);
  defer_operation(lock.owner, [=, this, &lock] {
    if (lock.exists()) {
      client_.set_deferred_down_conversion(lock, false);
      client_.request_conversion(lock, mode, options);
    }
  });
}

void Workload::release_lock(ClientLock& lock) {
  stage_value(lock);
  const auto release = [this, &lock] {
    client_.release_lock(lock, draw_release_options());
    stale_lock_ = &lock;
  };
  if (!lock.model->held_mode || !random_.draw_chance(profile_.deferral_percent)) {
    return release();
  }
  client_.prepare_release(lock);
  defer_operation(lock.owner, release);
}

void Workload::roll_back(ClientTransaction& part) {
  const std::map<LockId, Mode>& modes = part.savepoint.value();
  for (ClientLock* lock : std::vector(part.locks)) {
    if (!lock->exists() || lock->own_number || lock->is_lowering) {
      continue;
    }
    if (const auto mode = modes.find(lock->id); mode != modes.end()) {
      stage_value(*lock);
      client_.roll_back_lock(*lock, mode->second, draw_release_options());
    } else {
      release_lock(*lock);
    }
  }
}

void Workload::defer_operation(MemberId owner, const std::function<void()>& operation) {
  ++deferred_count_;
  cluster_.get_scheduler().schedule_after(
      random_.draw_duration({}, 20 * profile_.burst_interval), [=, this] {
        --deferred_count_;
        if (client_.can_call(owner)) {
          operation();
        } else if (cluster_.get_member(get_node(owner)) == owner) {
          defer_operation(owner, operation);  // It is paused, or leaving.
        }
      });
}

void Workload::request_lock(Operation operation, ClientTransaction& part) {
  if (!can_add_request() || part.locks.size() >= kMaxLocksPerPart) {
    return;
  }
  const NodeId node = get_node(part.owner);
  const NameProfile& name = draw_name(node);
  const Mode mode = draw_mode(name);
  const RequestOptions options = draw_request_options();
  const KeyRange range = name.ranges.empty() ? KeyRange() : random_.draw_element(name.ranges);
  const bool has_lock = std::any_of(part.locks.begin(), part.locks.end(), [&](const auto* lock) {
    return lock->model->resource->name == name.name && have_common_key(lock->model->range, range);
  });
  if (random_.draw_chance(profile_.prefetch_percent)) {
    client_.prefetch_lock(part.owner, name.name, mode);
  }
  if (operation == Operation::request_cached_lock && cached_locks_.size() < kMaxCachedLockCount) {
    if (ClientLock* lock =
            client_.request_lock(node, nullptr, name.name, mode, options, false, range)) {
      add_cached_lock(*lock);
      if (lock->exists() && random_.draw_chance(40)) {
        client_.attach_lock(part, *lock);
      }
    }
  } else if (operation == Operation::request_at_least && !has_pending_request(&part) &&
             std::ranges::none_of(part.locks, &ClientLock::is_lowering) &&
             cluster_.get_history().get_model().members.at(part.owner).is_live()) {
    client_.request_at_least(part, name.name, mode, options, range);
  } else if (!has_lock || random_.draw_chance(10)) {
    client_.request_lock(node, &part, name.name, mode, options, false, range);
  }
}

void Workload::request_ordered_locks(ClientTransaction& part) {
  std::vector<LockSpecification> specifications;
  for (std::size_t count = 0; count < kMaxSequenceSize; ++count) {
    const NameProfile& name = draw_name(get_node(part.owner));
    const Mode mode = draw_mode(name);
    if (!name.ranges.empty()) {
      specifications.push_back(
          {name.name, mode, &name.ranges[random_.draw_index(name.ranges.size())]});
    } else if (std::ranges::count(specifications, name.name, &LockSpecification::name) == 0) {
      specifications.push_back({name.name, mode});
    }
  }
  std::ranges::stable_sort(specifications, {}, &LockSpecification::name);
  RequestOptions options = draw_request_options();
  options.no_wait = options.notify_blockers = false;
  if (options.timeout != 0s && can_add_request(specifications.size()) &&
      part.locks.size() < kMaxLocksPerPart) {
    client_.request_ordered_locks(part, specifications, options);
  }
}

// Requests consecutive names in one shared mode, and prefetches the next one each time.
void Workload::scan_names(ClientTransaction& part) {
  const Mode mode = random_.draw_choice({Mode::CR, Mode::CW, Mode::PR});
  for (std::size_t index = random_.draw_index(profile_.names.size());
       index < profile_.names.size() && can_add_request() && part.locks.size() < kMaxLocksPerPart;
       ++index) {
    const NodeId node = get_node(part.owner);
    client_.prefetch_lock(part.owner, get_usable_name(node, index + 1).name, mode);
    client_.request_lock(node, &part, get_usable_name(node, index).name, mode,
                         draw_request_options());
  }
}

void Workload::attach_cached_lock(ClientTransaction& part) {
  for (ClientLock* lock : cached_locks_) {
    if (lock->owner == part.owner && lock->exists() && lock->transaction == nullptr &&
        !lock->is_lowering) {
      client_.attach_lock(part, *lock);
      return;
    }
  }
}

void Workload::end_session(Session& session) {
  std::erase_if(session, [this](ClientTransaction* part) {
    if (!client_.can_call(part->owner)) {
      return false;
    }
    for (ClientLock* lock : part->locks) {
      stage_value(*lock);
    }
    const auto end = [this, part] { client_.end_transaction(*part, draw_release_options()); };
    if (random_.draw_chance(profile_.deferral_percent)) {
      client_.prepare_end(*part);
      defer_operation(part->owner, end);
    } else {
      end();
    }
    return true;
  });
}

// Each value is unique, so a read names its write.
void Workload::stage_value(ClientLock& lock) {
  const std::optional<Mode> held_mode = lock.model->held_mode;
  if (held_mode && is_writer_mode(*held_mode) && get_name_profile(lock).uses_value &&
      lock.model->range.is_whole() && random_.draw_chance(70)) {
    std::string bytes = fmt::format("v{}", ++value_count_);
    bytes.resize(random_.draw_chance(5) ? kMaxValueSize : bytes.size(), '_');
    client_.set_value(lock, value_count_ == 1 ? "" : bytes);
  }
}

void Workload::remove_ended_objects() {
  std::erase_if(cached_locks_, [](const ClientLock* lock) { return !lock->exists(); });
  for (Session& session : sessions_) {
    std::erase_if(session, [this](const ClientTransaction* part) {
      return cluster_.get_member(get_node(part->owner)) != part->owner;
    });
  }
}

bool Workload::can_add_request(std::size_t count) const {
  std::size_t pending_count = 0;
  cluster_.get_history().get_model().visit_pending_locks([&](auto&&...) { ++pending_count; });
  return pending_count + count <= kMaxVertexCount;
}

// Name i has affinity to the node i + affinity_shift_, modulo the node count.
const NameProfile& Workload::draw_name(NodeId node) {
  const std::size_t node_count = cluster_.get_node_count();
  std::size_t index = random_.draw_index(profile_.names.size());
  if (random_.draw_chance(profile_.affinity_percent)) {
    index = index / node_count * node_count + (node + affinity_shift_) % node_count;
  }
  return get_usable_name(node, index);
}

// The first name is in the default lockspace.
const NameProfile& Workload::get_usable_name(NodeId node, std::size_t index) const {
  const NameProfile& name = profile_.names[index % profile_.names.size()];
  return client_.can_use_name(node, name.name) ? name : profile_.names.front();
}

const NameProfile& Workload::get_name_profile(const ClientLock& lock) const {
  return *std::find_if(profile_.names.begin(), profile_.names.end(), [&](const NameProfile& name) {
    return name.name == lock.model->resource->name;
  });
}

Mode Workload::draw_mode(const NameProfile& name) {
  return kModes[random_.draw_weighted_index(name.mode_weights)];
}

RequestOptions Workload::draw_request_options() {
  RequestOptions options{.no_wait = random_.draw_chance(profile_.no_wait_percent),
                         .acknowledge = random_.draw_chance(profile_.acknowledge_percent)};
  options.notify_blockers = options.no_wait && random_.draw_chance(30);
  options.persistent = random_.draw_chance(profile_.persistent_percent);
  options.fail_if_retained = random_.draw_chance(8);
  if (random_.draw_chance(profile_.timeout_percent)) {
    options.timeout = random_.draw_duration(
        {}, random_.draw_choice<Duration>({0ms, 8 * profile_.burst_interval, 40ms, 1500ms}));
  }
  return options;
}

ReleaseOptions Workload::draw_release_options() {
  return {.acknowledge = random_.draw_chance(profile_.acknowledge_percent),
          .invalidate_value = random_.draw_chance(profile_.invalidate_percent),
          .orphan = !is_draining_ && random_.draw_chance(profile_.orphan_percent)};
}

std::optional<NodeId> Workload::draw_active_node() {
  const NodeId node = random_.draw_index(cluster_.get_node_count());
  return cluster_.is_active_member(node) ? std::optional(node) : std::nullopt;
}

}  // namespace interlock::simulator
