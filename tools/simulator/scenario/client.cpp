#include "simulator/scenario/client.hpp"

namespace interlock::simulator {
namespace {

const Status& get_status(const Status& status) { return status; }
template <typename Value>
const Status& get_status(const Result<Value>& result) {
  return result.get_status();
}

}  // namespace

Client::Client(CheckedCluster& cluster)
    : cluster_(cluster), history_(cluster.get_history()), event_recorder_(cluster) {
  cluster.add_observer(*this);
}

bool Client::can_call(MemberId member) const {
  return cluster_.is_active_member(get_node(member)) &&
         cluster_.get_member(get_node(member)) == member;
}

template <typename Operation, typename Recorder>
void Client::call_engine(MemberId member, std::string_view operation_name, Operation&& operation,
                         Recorder&& record) {
  const auto count_local_grants = [&] {
    return cluster_.get_engine(get_node(member)).get_statistics().local_grant_count;
  };
  const std::uint64_t local_grant_count = count_local_grants();
  std::ignore = cluster_.call_engine(get_node(member), operation, [&](const auto& result) {
    const Status& status = get_status(result);
    if (status.is_ok()) {
      cluster_.increment_counter("operation", operation_name);
      if (count_local_grants() != local_grant_count) {
        cluster_.increment_counter("local_grant", operation_name);
      }
      record(result);
    } else if (status.get_code() == StatusCode::retryable &&
               (operation_name == "begin_transaction" || operation_name == "request_lock" ||
                operation_name == "request_at_least" || operation_name == "adopt_lock" ||
                (operation_name == "convert_up" && !get_lockspaces(get_node(member)).is_empty()))) {
      cluster_.increment_counter("outcome", "refused_at_limit");
    } else if (status.get_code() == StatusCode::unsupported &&
               cluster_.get_engine(get_node(member)).get_membership().get_view().protocol_version <
                   kRangeProtocolVersion) {
      cluster_.increment_counter("outcome", "unsupported");
    } else {
      throw Violation("operation", "{} on {} failed with `{}`: {}", operation_name,
                      format_member(member), get_status_code_name(status.get_code()),
                      status.get_message());
    }
  });
}

Result<LockId> Client::submit_request(Engine& engine, NodeId node, LockRequest request) {
  const QuotaCheck check(cluster_, node, request.name, locks_);
  const std::string engine_name = make_engine_name(engine.get_lockspaces(), request.name);
  request.name = engine_name;
  Result<LockId> lock = engine.request_lock(request);
  if (!request.is_adoption && !request.options.adopt_orphan) {
    check.check_result(lock.get_status());
  }
  return lock;
}

ClientTransaction* Client::begin_transaction(NodeId node, const ClientTransaction* joined) {
  ClientTransaction& transaction = transactions_.emplace_back();
  transaction.owner = cluster_.get_member(node);
  const TransactionRequest request{
      .joined_id = joined ? std::optional(joined->started.id) : std::nullopt,
      .notice_target = {&transaction, kTransactionQueue},
      .lockspace = static_cast<LockspaceId>(transactions_.size() %
                                            get_lockspaces(node).get_lockspace_count())};
  call_engine(
      transaction.owner, "begin_transaction",
      [&](Engine& engine) { return engine.begin_transaction(request); },
      [&](const Result<StartedTransaction>& started) {
        transaction.started = *started;
        transaction.number = joined ? joined->number : history_.allocate_transaction();
        event_recorder_.add_transaction(started->id, transaction.number);
      });
  return transaction.number != 0 ? &transaction : nullptr;
}

void Client::end_transaction(ClientTransaction& transaction, const ReleaseOptions& options) {
  std::vector<ClientLock*> own_locks = transaction.locks;
  std::erase_if(own_locks, [](const ClientLock* lock) { return lock->own_number.has_value(); });
  const EventTarget target = make_release_target(transaction.owner, options, own_locks);
  call_engine(
      transaction.owner, "end_transaction",
      [&](Engine& engine) {
        return engine.end_transaction(transaction.started.handle, options, target);
      },
      [&](const Status&) {
        for (ClientLock* lock : own_locks) {
          history_.record_cancel(*lock->model);
        }
        for (ClientLock* lock : std::vector(transaction.locks)) {
          if (lock->own_number) {
            record_detachment(*lock);
          } else {
            record_release(*lock, options);
          }
        }
      });
}

void Client::describe_transaction(const ClientTransaction& transaction, std::uint32_t victim_cost) {
  call_engine(
      transaction.owner, "describe_transaction",
      [&](Engine& engine) {
        const Status status =
            engine.set_label(transaction.started.handle, std::to_string(transaction.number));
        return status.is_ok() ? engine.set_victim_cost(transaction.started.handle, victim_cost)
                              : status;
      },
      [](const Status&) {});
}

void Client::abort_transaction(const ClientTransaction& transaction) {
  call_engine(
      transaction.owner, "abort_transaction",
      [&](Engine& engine) { return Result(engine.abort_transaction(transaction.started.id)); },
      [&](const Result<std::size_t>&) {
        for (const ClientTransaction& part : transactions_) {
          if (part.number == transaction.number && part.owner == transaction.owner) {
            for (ClientLock* lock : part.locks) {
              record_cancel(*lock);
            }
          }
        }
      });
  if (!transaction.is_abort_requested) {
    throw Violation("outcome", "transaction {} got no abort_requested", transaction.number);
  }
}

void Client::cancel_requests(const ClientTransaction& transaction) {
  call_engine(
      transaction.owner, "cancel_requests",
      [&](Engine& engine) { return engine.cancel_requests(transaction.started.handle); },
      [&](const Result<bool>& had_request) {
        if (*had_request != std::ranges::any_of(transaction.locks, &ClientLock::is_cancellable)) {
          throw Violation("outcome", "cancel_requests of transaction {} returned {}",
                          transaction.number, *had_request);
        }
        for (ClientLock* lock : transaction.locks) {
          record_cancel(*lock);
        }
      });
}

void Client::prepare_end(ClientTransaction& transaction) {
  call_engine(
      transaction.owner, "prepare_end",
      [&](Engine& engine) { return engine.prepare_end(transaction.started.handle); },
      [&](const Status&) {
        transaction.is_ending = true;
        for (ClientLock* lock : std::vector(transaction.locks)) {
          if (lock->own_number) {
            record_detachment(*lock);
          } else {
            record_cancel(*lock);
            history_.record_lowering(*lock->model);
          }
        }
      });
}

void Client::prepare_release(ClientLock& lock) {
  call_engine(
      lock.owner, "prepare_release",
      [&](Engine& engine) { return engine.prepare_release(lock.id); },
      [&](const Status&) {
        record_interruption(lock);
        lock.is_lowering = true;
        lock.remove_from_transaction();
        history_.record_lowering(*lock.model);
      });
}

void Client::set_deferred_down_conversion(ClientLock& lock, bool is_lowering) {
  call_engine(
      lock.owner, "set_deferred_down_conversion",
      [&](Engine& engine) { return engine.set_deferred_down_conversion(lock.id, is_lowering); },
      [&](const Status&) {
        lock.is_lowering = is_lowering;
        if (is_lowering) {
          history_.record_lowering(*lock.model);
        } else if (lock.transaction == nullptr || !lock.transaction->is_ending) {
          history_.record_attachment(*lock.model, lock.transaction != nullptr
                                                      ? lock.transaction->number
                                                      : lock.own_number.value());
        }
      });
}

void Client::roll_back_lock(ClientLock& lock, Mode mode, const ReleaseOptions& options) {
  const Mode held_mode = lock.model->held_mode.value_or(mode);
  const bool holds_more = held_mode != mode && is_as_strong_as(held_mode, mode);
  call_engine(
      lock.owner, "prepare_rollback",
      [&](Engine& engine) {
        return engine.prepare_rollback(lock.id, mode, options.invalidate_value);
      },
      [&](const Result<bool>& needs_conversion) {
        if (*needs_conversion != holds_more) {
          throw Violation("outcome", "prepare_rollback of {} to {} returned {}",
                          format_lock(*lock.model), get_mode_name(mode), *needs_conversion);
        }
        holds_more ? record_interruption(lock) : record_cancel(lock);
      });
  if (holds_more) {
    convert_lock(lock, mode, {.acknowledge = options.acknowledge}, options.invalidate_value);
  }
}

ClientLock* Client::request_lock(NodeId node, ClientTransaction* transaction, std::string_view name,
                                 Mode mode, const RequestOptions& options, bool is_adoption,
                                 const KeyRange& range) {
  const MemberId owner = cluster_.get_member(node);
  LockRequest request = make_lock_request(transaction, name, mode, options);
  request.is_adoption = is_adoption;
  const EncodedRange encoded_range = *encode_range(range);
  request.range = encoded_range.get_view();
  ClientLock* lock = nullptr;
  call_engine(
      owner, is_adoption ? "adopt_lock" : "request_lock",
      [&](Engine& engine) { return submit_request(engine, node, request); },
      [&](const Result<LockId>& id) { lock = &add_lock(owner, *id, transaction, request); });
  return lock;
}

std::vector<ClientLock*> Client::request_ordered_locks(
    ClientTransaction& transaction, std::span<const LockSpecification> specifications,
    const RequestOptions& options) {
  std::vector<ClientLock*> locks;
  for (const LockSpecification& specification : specifications) {
    LockRequest request =
        make_lock_request(&transaction, specification.name, specification.mode, options);
    const EncodedRange range =
        *encode_range(specification.range != nullptr ? *specification.range : KeyRange());
    request.range = range.get_view();
    ClientLock* const predecessor = locks.empty() ? nullptr : locks.back();
    if (predecessor != nullptr) {
      request.predecessor = predecessor->id;
    }
    const std::size_t lock_count = locks.size();
    call_engine(
        transaction.owner, "request_lock",
        [&](Engine& engine) {
          return submit_request(engine, get_node(transaction.owner), request);
        },
        [&](const Result<LockId>& id) {
          locks.push_back(&add_lock(transaction.owner, *id, &transaction, request));
          if (predecessor != nullptr) {
            cluster_.increment_counter("operation", "request_next_lock");
            history_.record_predecessor(*locks.back()->model, *predecessor->model);
          }
        });
    if (locks.size() == lock_count || !can_call(transaction.owner)) {
      break;
    }
  }
  return locks;
}

void Client::request_at_least(ClientTransaction& transaction, std::string_view name, Mode mode,
                              const RequestOptions& options, const KeyRange& range) {
  LockRequest request = make_lock_request(&transaction, name, mode, options);
  const EncodedRange encoded_range = *encode_range(range);
  request.range = encoded_range.get_view();
  const bool has_lock =
      std::any_of(transaction.locks.begin(), transaction.locks.end(), [&](const ClientLock* lock) {
        return !lock->own_number && lock->model->resource->name == name &&
               lock->model->range == range;
      });
  call_engine(
      transaction.owner, "request_at_least",
      [&](Engine& engine) {
        const std::string engine_name = make_engine_name(engine.get_lockspaces(), name);
        LockRequest engine_request = request;
        engine_request.name = engine_name;
        return engine.request_at_least(engine_request);
      },
      [&](const Result<HoldResult>& result) {
        if (!result->prior_mode && !has_lock) {
          add_lock(transaction.owner, result->lock, &transaction, request);
          return;
        }
        ClientLock& lock = event_recorder_.get_lock(transaction.owner, result->lock);
        if (!result->prior_mode || lock.model->held_mode != result->prior_mode ||
            lock.transaction != &transaction || lock.own_number ||
            lock.model->resource->name != name || lock.model->range != range) {
          throw Violation("outcome", "request_at_least misreported {}", format_lock(*lock.model));
        }
        lock.outcome.reset();
        lock.is_reused = is_as_strong_as(*result->prior_mode, mode);
        RequestOptions recorded_options = options;
        recorded_options.acknowledge = false;
        history_.record_conversion(*lock.model, get_upper_bound(*result->prior_mode, mode),
                                   recorded_options);
      });
}

void Client::convert_lock(ClientLock& lock, Mode mode, const RequestOptions& options,
                          bool invalidates_value) {
  call_engine(
      lock.owner,
      is_as_strong_as(lock.model->held_mode.value_or(Mode::NL), mode) ? "convert_down"
                                                                      : "convert_up",
      [&](Engine& engine) {
        return engine.request_conversion(lock.id, mode, options, kLockTarget);
      },
      [&](const Status&) {
        lock.outcome.reset();
        lock.is_reused = false;
        history_.record_conversion(*lock.model, mode, options, invalidates_value);
      });
}

void Client::cancel_request(ClientLock& lock) {
  call_engine(
      lock.owner, "cancel_request", [&](Engine& engine) { return engine.cancel_request(lock.id); },
      [&](const Result<bool>& was_pending) {
        if (*was_pending != lock.is_cancellable()) {
          throw Violation("outcome", "the cancel of {} returned {}", format_lock(*lock.model),
                          *was_pending);
        }
        record_cancel(lock);
      });
}

void Client::release_lock(ClientLock& lock, const ReleaseOptions& options) {
  const EventTarget target = make_release_target(lock.owner, options, {&lock});
  call_engine(
      lock.owner, "release_lock",
      [&](Engine& engine) { return engine.release_lock(lock.id, options, target); },
      [&](const Status&) { record_release(lock, options); });
}

// The checkers reject any effect of a prefetch, until `member` is fenced.
void Client::prefetch_lock(MemberId member, std::string_view name, Mode mode) {
  call_engine(
      member, "prefetch_lock",
      [&](Engine& engine) {
        return engine.prefetch_lock(make_engine_name(engine.get_lockspaces(), name), mode);
      },
      [&](const Status&) { history_.record_prefetch(member, name); });
}

void Client::prefetch_release(const ClientLock& lock) {
  call_engine(
      lock.owner, "prefetch_release",
      [&](Engine& engine) { return engine.prefetch_release(lock.id); }, [](const Status&) {});
}

void Client::attach_lock(ClientTransaction& transaction, ClientLock& lock) {
  call_engine(
      lock.owner, "attach_lock",
      [&](Engine& engine) { return engine.attach_lock(transaction.started.handle, lock.id); },
      [&](const Status&) {
        lock.transaction = &transaction;
        transaction.locks.push_back(&lock);
        history_.record_attachment(*lock.model, transaction.number);
      });
}

void Client::detach_lock(ClientLock& lock) {
  call_engine(
      lock.owner, "detach_lock",
      [&](Engine& engine) { return engine.detach_lock(lock.transaction->started.handle, lock.id); },
      [&](const Status&) { record_detachment(lock); });
}

void Client::set_value(ClientLock& lock, std::string_view bytes) {
  call_engine(
      lock.owner, "set_value", [&](Engine& engine) { return engine.set_value(lock.id, bytes); },
      [&](const Status&) { lock.model->staged_value = bytes; });
}

void Client::check_fencing_token(const ClientLock& lock) {
  const Result<FencingToken> token = cluster_.call_engine(
      get_node(lock.owner), [&](Engine& engine) { return engine.get_fencing_token(lock.id); });
  const bool is_writer = is_writer_mode(lock.model->held_mode.value_or(Mode::NL));
  // The model ends the locks of an evicted member before that member knows.
  if (lock.model->owner->is_live() &&
      (token.is_ok() ? *token : 0) != (is_writer ? lock.fencing_token : 0)) {
    throw Violation("token", "get_fencing_token of {} contradicts its grant",
                    format_lock(*lock.model));
  }
}

void Client::handle_stop(NodeId node, Engine& engine) {
  const MemberId member = cluster_.get_member(node);
  const std::uint64_t message_count = engine.get_outbox().get_sent_message_count();
  const auto check_refusals = [&](const auto&... results) {
    cluster_.increment_counter("operation", "after_stop");
    if (((get_status(results).get_code() != StatusCode::fenced) || ...) ||
        !engine.get_events().empty() ||
        engine.get_outbox().get_sent_message_count() != message_count) {
      throw Violation("operation", "{} accepted an operation after it had stopped",
                      format_member(member));
    }
  };
  check_refusals(engine.begin_transaction({}), engine.complete_recovery(member),
                 engine.list_retained_locks(member, nullptr, {}),
                 engine.query_locks({LockQueryType::list_orphans}, nullptr, {}));
  for (const ClientLock& lock : locks_) {
    if (lock.owner != member || lock.is_released || lock.outcome != StatusCode::ok) {
      continue;
    }
    const std::string& name = lock.model->resource->name;
    const LockRequest request = make_lock_request(lock.transaction, name, Mode::EX, {});
    const TransactionHandle transaction = request.transaction;
    check_refusals(engine.request_lock(request), engine.request_at_least(request),
                   engine.prefetch_lock(name, Mode::PR), engine.locate(name, {}),
                   engine.release_retained_lock(member, name, {}));
    check_refusals(
        engine.set_value(lock.id, "late"), engine.get_value(lock.id),
        engine.get_fencing_token(lock.id), engine.cancel_request(lock.id),
        engine.request_conversion(lock.id, Mode::NL, {}, kLockTarget),
        engine.prepare_rollback(lock.id, Mode::NL, true), engine.prepare_release(lock.id),
        engine.prefetch_release(lock.id), engine.set_deferred_down_conversion(lock.id, true),
        engine.release_lock(lock.id, {.orphan = true}, {}), engine.release_lock(lock.id, {}, {}));
    check_refusals(engine.attach_lock(transaction, lock.id),
                   engine.detach_lock(transaction, lock.id), engine.cancel_requests(transaction),
                   engine.prepare_end(transaction), engine.end_transaction(transaction, {}, {}));
  }
}

void Client::use_stale_lock(const ClientLock& lock) {
  const auto is_refused = [&](Engine& engine) {
    return engine.release_lock(lock.id, {}, {}).get_code() == StatusCode::invalid_argument &&
           engine.request_conversion(lock.id, Mode::EX, {}, kLockTarget).get_code() ==
               StatusCode::invalid_argument;
  };
  if (!cluster_.call_engine(get_node(lock.owner), is_refused)) {
    throw Violation("operation", "the ended {} accepted an operation", format_lock(*lock.model));
  }
}

const std::optional<ResourceLocation>& Client::locate(NodeId node, std::string_view name) {
  ClientQuery& query = queries_.emplace_back(ClientQuery{.owner = cluster_.get_member(node)});
  call_engine(
      query.owner, "locate",
      [&](Engine& engine) {
        return engine.locate(make_engine_name(engine.get_lockspaces(), name),
                             {&query, kQueryQueue});
      },
      [](const Status&) {});
  return query.location;
}

std::shared_ptr<std::deque<RetainedLock>> Client::list_retained_locks(NodeId node, MemberId owner) {
  ClientQuery& query = queries_.emplace_back(ClientQuery{.owner = cluster_.get_member(node)});
  auto locks = std::make_shared<std::deque<RetainedLock>>();
  const auto result = std::make_shared<EncodedList<RetainedLock>>();
  query.handle_answer = [this, node, locks, result](StatusCode /*status*/) {
    for (RetainedLock& lock : result->decode_elements()) {
      lock.name = make_model_name(get_lockspaces(node), lock.name);
      locks->push_back(std::move(lock));
    }
  };
  call_engine(
      query.owner, "list_retained_locks",
      [&](Engine& engine) {
        return engine.list_retained_locks(owner, result, {&query, kQueryQueue});
      },
      [](const Status&) {});
  return locks;
}

std::shared_ptr<std::vector<LockDetails>> Client::query_locks(NodeId node,
                                                              const LockQuery& lock_query) {
  ClientQuery& query = queries_.emplace_back(ClientQuery{.owner = cluster_.get_member(node)});
  auto locks = std::make_shared<std::vector<LockDetails>>();
  const OrphanFilter& filter = lock_query.filter;
  const std::string name(filter.name);
  const bool is_purge = lock_query.type == LockQueryType::purge_orphans;
  if (lock_query.type == LockQueryType::resource) {
    query.handle_answer = [=, this, owner = query.owner,
                           step = history_.get_model().now.step](StatusCode status) {
      if (status == StatusCode::ok && history_.get_model().members.at(owner).is_live()) {
        history_.record_query_answer(name, step, *locks);
      }
    };
  } else {
    OrphanQuery model_query{.name = name, .is_prefix = filter.is_prefix, .is_purge = is_purge};
    if (filter.transaction) {
      model_query.transaction = event_recorder_.find_transaction_number(*filter.transaction);
    }
    query.handle_answer = [this, locks,
                           &recorded_query = history_.record_orphan_query(
                               query.owner, model_query)](StatusCode status) {
      std::vector<ReportedOrphan> orphans;
      for (const LockDetails& orphan : *locks) {
        orphans.push_back(make_reported_orphan(orphan));
      }
      history_.record_orphan_answer(recorded_query, status, orphans);
    };
  }
  const auto result = std::make_shared<EncodedList<LockDetails>>();
  query.handle_answer = [this, node, locks, result,
                         record_answer = query.handle_answer](StatusCode status) {
    *locks = decode_query_result(std::exchange(*result, {}));
    for (LockDetails& lock : *locks) {
      lock.name = make_model_name(get_lockspaces(node), lock.name);
    }
    record_answer(status);
  };
  call_engine(
      query.owner, is_purge ? "purge_orphans" : "query_locks",
      [&](Engine& engine) {
        const std::string engine_name = make_engine_name(engine.get_lockspaces(), name);
        LockQuery engine_query = lock_query;
        engine_query.filter.name = engine_name;
        return engine.query_locks(engine_query, result, {&query, kQueryQueue});
      },
      [](const Status&) {});
  return locks;
}

// describe_transaction() sets the only label.
ReportedOrphan Client::make_reported_orphan(const LockDetails& orphan) const {
  const TransactionNumber number = event_recorder_.find_transaction_number(orphan.transaction);
  if (!orphan.label.empty() && orphan.label != std::to_string(number)) {
    throw Violation("orphan", "an orphan of transaction {} has label={}", number, orphan.label);
  }
  return {orphan.name, orphan.held_mode.value_or(Mode::NL), number, orphan.range};
}

const std::optional<StatusCode>& Client::release_retained_lock(NodeId node, MemberId owner,
                                                               std::string_view name) {
  INTERLOCK_TRACE(cluster_.get_scheduler(), "node {} releases {} of {}", node, name,
                  format_member(owner));
  ClientQuery& query = queries_.emplace_back(ClientQuery{.owner = cluster_.get_member(node)});
  query.handle_answer = [this, &query,
                         record_refusal =
                             history_.record_retained_release(owner, name)](StatusCode status) {
    query.outcome = status;
    if (status == StatusCode::conflict) {
      cluster_.increment_counter("outcome", "refused_release");
      record_refusal();
    }
  };
  call_engine(
      query.owner, "release_retained_lock",
      [&](Engine& engine) {
        return engine.release_retained_lock(owner, make_engine_name(engine.get_lockspaces(), name),
                                            {&query, kQueryQueue});
      },
      [](const Status&) {});
  return query.outcome;
}

// The engine refuses the call if the recovery has meanwhile been completed or reassigned.
void Client::complete_recovery(NodeId node, MemberId recovered_member) {
  INTERLOCK_TRACE(cluster_.get_scheduler(), "node {} completes the recovery of {}", node,
                  format_member(recovered_member));
  history_.record_recovery(recovered_member);
  const Status status = cluster_.call_engine(
      node, [&](Engine& engine) { return engine.complete_recovery(recovered_member); });
  cluster_.increment_counter("operation", status.is_ok() ? "complete_recovery" : "late_recovery");
}

bool Client::has_unanswered_query() const {
  return std::any_of(queries_.begin(), queries_.end(), [this](const ClientQuery& query) {
    return !query.is_answered && can_call(query.owner);
  });
}

LockRequest Client::make_lock_request(const ClientTransaction* transaction, std::string_view name,
                                      Mode mode, const RequestOptions& options) {
  return {.transaction = transaction ? transaction->started.handle : TransactionHandle::none,
          .name = name,
          .mode = mode,
          .options = options,
          .target = kLockTarget,
          .notice_target = kLockTarget};
}

void Client::record_cancel(ClientLock& lock) {
  if (lock.is_cancellable()) {
    history_.record_cancel(*lock.model);
  }
}

// A down-conversion then ends as granted, without its acknowledgement.
void Client::record_interruption(ClientLock& lock) {
  if (lock.model->request && lock.model->request->has_lowered_mode) {
    lock.model->request->is_interrupted = true;
  } else {
    history_.record_cancel(*lock.model);
  }
}

void Client::record_release(ClientLock& lock, const ReleaseOptions& options) {
  if (options.orphan && lock.model->is_persistent && lock.model->held_mode > Mode::NL) {
    cluster_.increment_counter("operation", "orphan_lock");
    history_.record_orphaning(*lock.model);
  } else {
    history_.record_release(*lock.model, options.invalidate_value);
  }
  lock.is_released = true;
  lock.remove_from_transaction();
}

ClientLock& Client::add_lock(MemberId owner, LockId id, ClientTransaction* transaction,
                             const LockRequest& request) {
  ClientLock& lock =
      locks_.emplace_back(ClientLock{.owner = owner, .id = id, .transaction = transaction});
  event_recorder_.add_lock(lock);
  if (!request.range.is_whole()) {
    cluster_.increment_counter("operation", "lock_range");
  }
  const TransactionNumber number =
      transaction ? transaction->number : lock.own_number.emplace(history_.allocate_transaction());
  if (transaction != nullptr) {
    transaction->locks.push_back(&lock);
  }
  lock.model = &history_.record_request(owner, number, request.name, request.mode, request.options,
                                        request.is_adoption || request.options.adopt_orphan,
                                        decode_range(request.range));
  INTERLOCK_TRACE(cluster_.get_scheduler(), "  lock {} has ID #{:x}", lock.model->index,
                  static_cast<std::uint64_t>(id));
  return lock;
}

void Client::record_detachment(ClientLock& lock) {
  lock.remove_from_transaction();
  history_.record_attachment(*lock.model, lock.own_number.value());
}

EventTarget Client::make_release_target(MemberId owner, const ReleaseOptions& options,
                                        const std::vector<ClientLock*>& locks) {
  if (!options.acknowledge) {
    return {};
  }
  ClientQuery& query = queries_.emplace_back(ClientQuery{.owner = owner});
  for (const ClientLock* lock : locks) {
    query.released_locks.push_back(lock->model);
  }
  return {&query, kQueryQueue};
}

}  // namespace interlock::simulator
