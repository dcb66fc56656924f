// Prepared transactions on kGlobal. A global ID starts with the set of its rows, as a bit mask, so
// that any process can check that a call saw all of them or none.
#pragma once

#include <bit>

#include "workloads.hpp"

namespace history::recording {

static_assert(kGlobalCount <= 64);

inline std::vector<uint32_t> list_rows(uint64_t row_mask) {
  std::vector<uint32_t> rows;
  for (; row_mask != 0; row_mask &= row_mask - 1) {
    rows.push_back(make_resource(kGlobal, std::countr_zero(row_mask)));
  }
  return rows;
}

template <typename Lock>
uint64_t compute_row_mask(const std::vector<Lock>& locks) {
  uint64_t row_mask = 0;
  for (const Lock& lock : locks) {
    row_mask ^= uint64_t{1} << std::stoi(lock.name.substr(lock.name.rfind('/') + 1));
  }
  return row_mask;
}

// `expected_mask` is empty if another session may end the transaction meanwhile.
inline void check_listed_locks(Session& session, const std::string& global_id,
                               std::optional<uint64_t> expected_mask) {
  const auto locks = session.node.list_prepared_locks(global_id);
  if (!locks.is_ok()) {
    return;
  }
  const uint64_t row_mask = std::stoull(global_id), listed_mask = compute_row_mask(*locks);
  const bool is_correct =
      expected_mask ? listed_mask == *expected_mask : listed_mask == 0 || listed_mask == row_mask;
  session.recorder.record_model_check(expected_mask ? kPreparedListed : kPreparedAtomic, is_correct,
                                      list_rows(row_mask)[0], session.transaction_number,
                                      expected_mask.value_or(row_mask), listed_mask);
}

// Ends the session's prepared transaction, or leaves it to resolve_global_transaction().
inline void finish_global_transaction(Session& session, const std::string& global_id) {
  check_listed_locks(session, global_id, std::stoull(global_id));
  session.sleep_up_to(8000);
  const RecordPointer record = session.locks.front().record;
  const bool is_orphaned = session.draw_percent(30);
  session.end_transaction({.acknowledge = true, .orphan = is_orphaned});
  if (!is_orphaned && record->acknowledged_ns != 0) {
    check_listed_locks(session, global_id, 0);
  }
}

inline void run_global_transaction(Session& session) {
  uint64_t row_mask = 0;
  for (int count = 2 + session.draw_index(3); count > 0; --count) {
    row_mask |= uint64_t{1} << session.draw_index(kGlobalCount);
  }
  for (const uint32_t row : list_rows(row_mask)) {
    if (!session.acquire_lock(row, Mode::EX, {.timeout = 5ms})) {
      return session.end_transaction();
    }
  }
  const std::string global_id =
      std::to_string(row_mask) + "/" + std::to_string(session.recorder.create_version());
  for (const HeldLock& lock : session.locks) {
    add_flags(lock.record, kPersistent | kUncertainPersistence);
  }
  if (const Status status = session.transaction.prepare(global_id); !status.is_ok()) {
    const bool is_expected =
        status.get_code() == StatusCode::retryable || status.get_code() == StatusCode::fenced;
    session.recorder.record_model_check(kCallAccepted, is_expected, list_rows(row_mask)[0],
                                        session.transaction_number, 0, int(status.get_code()));
    check_listed_locks(session, global_id, std::nullopt);
    return session.end_transaction();
  }
  for (const HeldLock& lock : session.locks) {
    lock.record->flags = lock.record->flags & ~kUncertainPersistence;
  }
  finish_global_transaction(session, global_id);
}

inline void adopt_global_transaction(Session& session, const std::string& global_id) {
  const uint64_t row_mask = std::stoull(global_id);
  std::vector<RecordPointer> records;
  for (const uint32_t row : list_rows(row_mask)) {
    records.push_back(session.record_request(row, Mode::EX, {.adopt_orphan = true}, 0,
                                             session.transaction_number));
  }
  Result<AdoptedTransaction> adopted = session.node.adopt_prepared_transaction(global_id);
  if (!adopted.is_ok()) {
    for (const RecordPointer record : records) {
      session.recorder.record_outcome(record, adopted.get_status());
    }
    return;
  }
  const uint64_t adopted_mask = compute_row_mask(adopted->locks);
  session.recorder.record_model_check(kPreparedAtomic, adopted_mask == row_mask,
                                      records[0]->resource, session.transaction_number, row_mask,
                                      adopted_mask);
  session.transaction = std::move(adopted->transaction);
  for (const RecordPointer record : records) {
    const auto lock =
        std::ranges::find(adopted->locks, get_name(record->resource), &AdoptedLock::name);
    if (lock != adopted->locks.end()) {
      session.record_blocking_outcome(record, {}, lock->lock);
      session.read_value(session.locks.emplace_back(HeldLock{lock->lock, record}));
    }
  }
  if (!session.locks.empty()) {
    finish_global_transaction(session, global_id);
  }
}

// It is recorded as a purge of each row, unless it has certainly ended nothing.
inline void end_global_transaction(Session& session, const std::string& global_id) {
  std::vector<RecordPointer> records;
  for (const uint32_t row : list_rows(std::stoull(global_id))) {
    records.push_back(session.recorder.add_record(kPurge, row));
  }
  const Result<bool> has_ended = session.node.end_prepared_transaction(global_id);
  const StatusCode code = has_ended.get_status().get_code();
  for (const RecordPointer record : records) {
    session.recorder.record_outcome(record, code);
    if (code == StatusCode::conflict || (has_ended.is_ok() && !*has_ended)) {
      record->type = kIncomplete;
    }
  }
  if (has_ended.is_ok()) {
    check_listed_locks(session, global_id, 0);
  }
}

// The sessions of all nodes compete for the same few transactions.
inline void resolve_global_transaction(Session& session) {
  list_orphans(session, make_resource(kGlobal, session.draw_index(kGlobalCount)));
  const auto transactions = session.node.list_prepared_transactions();
  if (!transactions.is_ok() || transactions->empty()) {
    return;
  }
  const std::string& global_id =
      (*transactions)[session.draw_index(transactions->size())].global_id;
  check_listed_locks(session, global_id, std::nullopt);
  if (session.draw_percent(50)) {
    adopt_global_transaction(session, global_id);
  } else {
    end_global_transaction(session, global_id);
  }
}

}  // namespace history::recording
