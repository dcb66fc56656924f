#include "keeper/keeper.hpp"

#include "protocol/query_messages.hpp"

namespace interlock {
namespace {

// A visit of this many locks takes about as long as a request.
constexpr std::uint64_t kVisitsPerRequest = 4;

void require_valid_request(bool condition, std::string_view violation) {
  if (!condition) {
    throw ProtocolError(fmt::format("a request to the keeper has {}", violation));
  }
}

void check_stored_id(StoredId id) {
  require_valid_request(id.origin != MemberId::none && id.number != 0 && id.number >> 56 == 0,
                        "an invalid ID");
}

void check_change_request(const LockChangeRequest& request) {
  if (request.group) {
    check_stored_id(request.group->id);
    require_valid_request(request.group->label.size() <= kMaxLabelSize &&
                              request.group->global_id.size() <= kMaxQualifiedNameSize,
                          "a label or global ID of more than 255 bytes");
  }
  for (const LockChange& change : request.changes) {
    check_stored_id(change.id);
    const bool is_raise = change.type == LockChangeType::raise;
    const bool is_adoption = change.type == LockChangeType::adopt;
    require_valid_request(change.type <= LockChangeType::confirm, "an unknown type of change");
    require_valid_request(!is_raise || is_valid_qualified_name(change.name), "an invalid name");
    require_valid_request(change.mode != Mode::NL ||
                              !(is_raise || is_adoption || change.type == LockChangeType::lower),
                          "a lock in NL");
    // Otherwise one change could invalidate the keeper's check of another.
    require_valid_request(
        request.group ? is_raise : !(is_raise || is_adoption) || request.changes.size() == 1,
        "changes that cannot be combined");
  }
}

// Returns false if `request` must wait, since the log does not know yet whether it has the space.
bool reserve_log_space(LockStore& store, const LockChangeRequest& request) {
  if (!request.group) {
    return true;
  }
  std::size_t text_size = request.group->label.size() + request.group->global_id.size();
  for (const LockChange& change : request.changes) {
    text_size += change.name.size() + get_stored_size(change.range.value.get_view());
  }
  return store.reserve_space(request.changes.size(), 1, text_size);
}

}  // namespace

void Keeper::enqueue_request(MemberId sender, Request request) {
  require_valid_request(is_keeper_, "reached another member");
  requests_.emplace_back(sender, std::move(request));
}

void Keeper::handle_message(MemberId sender, const LockChangeRequest& request) {
  if (!request.is_continued && !incomplete_requests_.contains(sender)) {
    check_change_request(request);
    return enqueue_request(sender, request);
  }
  const auto [entry, is_new] = incomplete_requests_.try_emplace(sender, request);
  if (!is_new) {
    std::ranges::copy(request.changes, std::back_inserter(entry->second.changes));
  }
  if (!request.is_continued) {
    LockChangeRequest whole = std::move(incomplete_requests_.extract(entry).mapped());
    check_change_request(whole);
    enqueue_request(sender, std::move(whole));
  }
}

void Keeper::handle_message(MemberId sender, const ClaimRequest& request) {
  require_valid_request(is_valid_qualified_name(request.name), "an invalid name");
  enqueue_request(sender, request);
}

void Keeper::handle_message(MemberId sender, const KeeperQuery& query) {
  require_valid_request(query.name.size() <= kMaxQualifiedNameSize, "an invalid name");
  require_valid_request(
      query.type != LockQueryType::resource && query.type <= LockQueryType::end_prepared,
      "an unknown type of query");
  enqueue_request(sender, query);
}

void Keeper::handle_message(MemberId sender, const GuardDemandMessage& message) {
  if (message.epoch == context_.view.epoch) {
    require_valid_request(is_keeper_, "reached another member");
    demands_.emplace_back(sender, message);
  }
}

// A prepare of a lost session may still be in flight, and nothing else orders it with this end.
bool Keeper::try_start_flush(MemberId sender, const KeeperQuery& query) {
  const View& view = context_.view;
  if (query.type != LockQueryType::end_prepared || query.departed != MemberId::none ||
      view.protocol_version < PrepareFlushRequest::kFirstVersion ||
      tables_.value().store.find_prepared_group(query.name) != 0) {
    return false;
  }
  Flush& flush = flushes_[++last_flush_number_] = {sender, {query}};
  visit_nodes(view.nodes, [&](NodeId node) {
    flush.awaited_members.push_back(view.members[node]);
    context_.send(view.members[node], PrepareFlushRequest{last_flush_number_, query.name});
  });
  return true;
}

bool Keeper::try_finish_flush(const Flush& flush) {
  if (flush.awaited_members.empty()) {
    requests_.emplace_back(flush.sender, flush.query);
  }
  return flush.awaited_members.empty();
}

void Keeper::handle_message(MemberId sender, const PrepareFlushReply& reply) {
  if (const auto entry = flushes_.find(reply.number); entry != flushes_.end()) {
    std::erase(entry->second.awaited_members, sender);
    if (try_finish_flush(entry->second)) {
      flushes_.erase(entry);
    }
  }
}

void Keeper::handle_log_reply(LogReply reply) {
  if (store_) {
    store_->handle_reply(context_.now, reply);
    storage_error_time_ =
        store_->get_storage_error().empty() ? kNever : std::min(storage_error_time_, context_.now);
  }
}

void Keeper::install_view(const View& previous_view) {
  const View& view = context_.view;
  is_keeper_ = view.get_keeper() == context_.self;
  const auto has_departed = [&](const auto& entry) { return !view.contains(entry.first); };
  std::erase_if(incomplete_requests_, has_departed);
  std::erase_if(requests_, has_departed);
  for (auto entry = flushes_.begin(); entry != flushes_.end();) {
    Flush& flush = entry->second;
    std::erase_if(flush.awaited_members, [&](MemberId member) { return !view.contains(member); });
    entry = !view.contains(flush.sender) || try_finish_flush(flush) ? flushes_.erase(entry)
                                                                    : std::next(entry);
  }
  if (view.epoch != previous_view.epoch) {
    demands_.clear();
  }
  std::erase_if(holder_sequences_, [&](const auto& entry) {
    return has_departed(entry) && !view.has_departure(entry.first);
  });
  if (tables_) {
    tables_->custody.erase_departed_claims();
    tables_->guards.install_view(previous_view);
  }
}

// The record may list an earlier keeper only as a newer departure of its node, whose fence covers
// it.
bool Keeper::can_load_log() const {
  return !store_ && std::ranges::all_of(context_.view.departures, [this](const auto& departure) {
    return membership_.is_excluded_from_log(departure.member);
  });
}

// Until its lease has expired, a keeper may answer the members that do not know of its eviction.
bool Keeper::can_decide_request() const {
  const auto may_answer = [this](const Departure& departure) {
    return departure.member < context_.self &&
           context_.now < membership_.get_storage_fence(departure.member).lease_expiry;
  };
  return !requests_.empty() && !store_->is_awaiting_space() &&
         membership_.has_valid_renewal(context_.now) &&
         std::ranges::none_of(context_.view.departures, may_answer);
}

bool Keeper::can_decide_demand() const {
  return !demands_.empty() && tables_.value().guards.covers_departures();
}

bool Keeper::has_durable_decision() const {
  return store_ && !decisions_.empty() &&
         decisions_.front().sequence <= store_->get_durable_sequence();
}

MonotonicTime Keeper::compute_next_deadline() const {
  if (can_load_log() || applier_ ||
      (tables_ && (can_decide_request() || can_decide_demand() || has_durable_decision() ||
                   tables_->guards.has_work()))) {
    return context_.now;
  }
  if (store_ && !tables_ && (store_->is_loaded() || !store_->get_damage().is_ok())) {
    return context_.now;
  }
  return store_ ? std::max(context_.now, store_->get_next_deadline()) : kNever;
}

void Keeper::run_timers() {
  if (can_load_log()) {
    store_.emplace(layout_, log_outbox_);
  }
  if (!store_) {
    return;
  }
  if (tables_) {
    for (std::uint32_t count = 0; count < context_.slice_size && has_durable_decision(); ++count) {
      Decision decision = std::move(decisions_.front());
      decisions_.pop_front();
      count += decision.effects.ended_guards.size();
      finish_decision(std::move(decision));
    }
    decide_requests();
    if (applier_) {
      return;
    }
    decide_demands();
    tables_->guards.run_slice();
  }
  if (store_->get_next_deadline() <= context_.now) {
    store_->run_slice(context_.now);
  }
  if (!store_->get_damage().is_ok()) {
    membership_.fail(store_->get_damage().get_message());
  } else if (!tables_ && store_->is_loaded()) {
    tables_.emplace(context_, requester_, *store_);
  }
  if (context_.statistics.orphan_count != 0) {
    membership_.request_lease();  // The departure of a provisional member retains nothing.
  }
}

void Keeper::decide_requests() {
  KeeperTables& tables = tables_.value();
  const std::uint64_t visited_limit =
      tables.visited_count + context_.slice_size * kVisitsPerRequest;
  while ((!applier_ || continue_changes()) && tables.visited_count < visited_limit &&
         can_decide_request()) {
    auto& [sender, request] = requests_.front();
    tables.visited_count += kVisitsPerRequest;
    if (auto* const changes = std::get_if<LockChangeRequest>(&request)) {
      if (!reserve_log_space(tables.store, *changes)) {
        return;
      }
      applier_.emplace(tables, sender, std::move(*changes));
    } else if (const auto* const claim = std::get_if<ClaimRequest>(&request)) {
      RequestEffects effects = select_claim(tables, sender, *claim);
      effects.reply.number = claim->number;
      commit_decision(sender, sender, std::move(effects));
    } else if (const auto* const new_query = std::get_if<KeeperQuery>(&request);
               new_query == nullptr || !try_start_flush(sender, *new_query)) {
      const KeeperQuery& query =
          new_query != nullptr ? *new_query : std::get<FlushedQuery>(request);
      RequestEffects effects = answer_query(tables, query);
      effects.reply.number = query.number;
      commit_decision(sender, query.departed, std::move(effects));
    }
    requests_.pop_front();
  }
}

bool Keeper::continue_changes() {
  ChangeApplier& applier = applier_.value();
  if (!applier.run_slice(context_.slice_size)) {
    return false;
  }
  commit_decision(applier.get_sender(), applier.get_sender(), applier.take_effects());
  applier_.reset();
  return true;
}

void Keeper::commit_decision(MemberId sender, MemberId holder, RequestEffects effects) {
  LockStore& store = tables_.value().store;
  if (store.has_uncommitted_changes()) {
    holder_sequences_[holder] = store.get_appended_sequence() + 1;
  }
  store.commit_changes();
  decisions_.push_back({store.get_appended_sequence(), context_.now, sender, std::move(effects)});
}

// The reply waits for the log too, since a lock whose end is not durable may return.
void Keeper::decide_demands() {
  KeeperTables& tables = tables_.value();
  for (std::uint64_t visited_count = 0; visited_count < context_.slice_size && can_decide_demand();
       demands_.pop_front()) {
    const auto& [sender, demand] = demands_.front();
    for (const std::string& name : demand.names) {
      visited_count += 1 + tables.guards.request_guards(name);
    }
    decisions_.push_back({tables.store.get_appended_sequence(),
                          context_.now,
                          sender,
                          {},
                          GuardDemandDoneMessage{demand.epoch}});
  }
}

void Keeper::finish_decision(Decision decision) {
  GuardPlacer& guards = tables_.value().guards;
  if (decision.demand_reply) {
    return guards.await_guards([this, sender = decision.sender, reply = *decision.demand_reply] {
      context_.send(sender, reply);
    });
  }
  RequestEffects& effects = decision.effects;
  if (effects.ended_guards.empty() && effects.new_orphans.empty()) {
    return send_reply(decision.sender, std::move(effects.reply));
  }
  Acknowledgements& acknowledgements = requester_.get_acknowledgements();
  const PoolIndex acknowledgement = acknowledgements.create_record(
      [this, sender = decision.sender, reply = std::move(effects.reply)] {
        send_reply(sender, reply);
      });
  for (const auto& [guard, invalidates_value] : effects.ended_guards) {
    guards.release_guard(guard, invalidates_value, acknowledgement);
  }
  for (const auto& [id, replaced] : effects.new_orphans) {
    guards.request_guard(id, replaced, acknowledgement);
  }
  acknowledgements.finish_part(acknowledgement);
}

void Keeper::send_reply(MemberId receiver, KeeperReply reply) const {
  while (std::ssize(reply.locks) > kMaxLocksPerMessage) {
    const auto first = reply.locks.end() - kMaxLocksPerMessage;
    context_.send(receiver, KeeperReply{.number = reply.number,
                                        .locks = {first, reply.locks.end()},
                                        .is_continued = true});
    reply.locks.erase(first, reply.locks.end());
  }
  context_.send(receiver, reply);
}

// A lock whose end is not durable returns if this node fails, so it needs its retained lock.
bool Keeper::try_guard_locks(MemberId departed) {
  if (!tables_ || applier_ || !tables_->guards.try_guard_locks(departed)) {
    return false;
  }
  const auto sequence = holder_sequences_.find(departed);
  return sequence == holder_sequences_.end() ||
         sequence->second <= tables_->store.get_durable_sequence();
}

Duration Keeper::get_log_stall_age() const {
  const MonotonicTime decision_time = decisions_.empty() ? context_.now : decisions_.front().time;
  return context_.now - std::min({context_.now, decision_time, storage_error_time_});
}

LockDescription Keeper::describe_lock(PoolIndex lock) const {
  LockDescription description = requester_.get_table().describe_lock(lock);
  const PersistentLockPublisher& publisher = requester_.get_link().get_publisher();
  const Publication publication = publisher.get_publication(lock);
  if (publication.role == PublicationRole::none) {
    return description;
  }
  description.original_transaction = publisher.get_original_transaction(lock);
  description.is_orphan = publisher.is_orphan(lock);
  if (const PoolIndex stored =
          tables_ && description.is_orphan ? tables_->store.find_lock(publication.id) : 0) {
    const StoredGroup group = tables_->store.get_group(tables_->store.get_lock(stored).group);
    description.original_transaction = description.transaction = group.transaction;
    description.label = group.label;
  }
  return description;
}

void Keeper::trim_memory(TrimBudget& budget) {
  if (tables_) {
    tables_->store.trim_memory(budget);
  }
}

}  // namespace interlock
