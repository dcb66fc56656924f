// Workloads that each follow one pattern of use.
#pragma once

#include <algorithm>
#include <set>

#include "session.hpp"

namespace history::recording {

inline uint32_t draw_row(Session& session) {
  if (session.draw_percent(8)) {
    return make_resource(kPinnedRow, session.draw_percent(80)
                                         ? options.node_id
                                         : session.draw_index(options.node_count));
  }
  if (session.draw_percent(20)) {
    const uint32_t owner =
        session.draw_percent(92) ? options.node_id : session.draw_index(options.node_count);
    return make_resource(kAffineRow,
                         owner * kAffineRowsPerNode + session.draw_index(kAffineRowsPerNode));
  }
  return make_resource(kRow, session.draw_index(kRowCount));
}

// A table lock, and then rows in ascending order and in any mode.
inline void run_row_transaction(Session& session) {
  if (session.draw_percent(30) &&
      !session.acquire_lock(make_resource(kTable, session.draw_index(kTableCount)), Mode::CW,
                            session.draw_options())) {
    return session.end_transaction();
  }
  std::set<uint32_t> rows;
  for (int count = 1 + session.draw_index(2); count > 0; --count) {
    rows.insert(draw_row(session));
  }
  for (const uint32_t row : rows) {
    const Mode mode = session.draw_mode(
        {Mode::NL, Mode::CR, Mode::CW, Mode::PR, Mode::PR, Mode::PW, Mode::EX, Mode::EX});
    if (session.draw_percent(10)) {
      session.recorder.header->prefetch_count +=
          session.node.prefetch_lock(get_name(row), mode).is_ok();
      session.sleep_up_to(500);
    }
    HeldLock* lock = session.acquire_lock(row, mode, session.draw_options());
    if (!lock) {
      break;
    }
    if (mode == Mode::EX && get_class(row) == kRow && get_index(row) < kCounterRowCount) {
      session.increment_counter(row);
    }
    if (mode == Mode::EX && session.draw_percent(20)) {
      session.convert_lock(*lock,
                           session.draw_mode({Mode::NL, Mode::CR, Mode::CW, Mode::PR, Mode::PW}));
    }
    if (session.draw_percent(10)) {
      (void)session.node.prefetch_release(lock->id);
    }
  }
  session.sleep_up_to(500);
  session.end_transaction();
}

// Short shared table locks, frequent enough for a published delegation.
inline void run_table_transaction(Session& session) {
  const uint32_t table = make_resource(kTable, session.draw_index(kTableCount));
  HeldLock* lock = session.acquire_lock(table, get_index(table) == 2 ? Mode::CR : Mode::CW,
                                        session.draw_options());
  if (lock && session.draw_percent(60)) {
    session.sleep_up_to(600);
  }
  if (lock && session.draw_percent(0.03)) {
    session.convert_lock(*lock, session.draw_mode({Mode::PR, Mode::EX}), session.draw_options());
  }
  session.end_transaction();
}

inline void run_ddl_transaction(Session& session) {
  const uint32_t table = make_resource(kTable, session.draw_index(kTableCount));
  if (session.acquire_lock(table, session.draw_mode({Mode::EX, Mode::EX, Mode::PW, Mode::PR}),
                           session.draw_options())) {
    session.sleep_up_to(3000);
  }
  session.end_transaction();
}

// Unordered locks and conversions, which deadlock.
inline void run_upgrade_transaction(Session& session) {
  const uint32_t first_index = session.draw_index(kUpgradeCount);
  HeldLock* lock = session.acquire_lock(make_resource(kUpgrade, first_index),
                                        session.draw_mode({Mode::PR, Mode::PR, Mode::CW, Mode::CR}),
                                        session.draw_options());
  for (int count = 1 + session.draw_index(2); lock && count > 0; --count) {
    session.sleep_up_to(400);
    const Mode mode =
        session.draw_mode({Mode::EX, Mode::EX, Mode::EX, Mode::PW, Mode::CW, Mode::PR});
    if (int(mode) != lock->record->mode &&
        !session.convert_lock(*lock, mode, session.draw_options())) {
      lock = nullptr;
    }
  }
  if (lock && session.draw_percent(30)) {
    session.acquire_lock(
        make_resource(kUpgrade,
                      (first_index + 1 + session.draw_index(kUpgradeCount - 1)) % kUpgradeCount),
        Mode::EX);
  }
  session.end_transaction();
}

// Exactly kRingSize sessions use a ring, so its cycles never overlap and each has one victim.
inline void run_ring_transaction(Session& session, uint32_t position) {
  const uint32_t first_index = (options.node_id + position) % options.node_count * kRingSize;
  (void)session.transaction.set_victim_cost(get_victim_cost(session.transaction_number));
  if (session.acquire_lock(make_resource(kRing, first_index + position), Mode::EX)) {
    session.sleep_up_to(60'000);
    session.acquire_lock(make_resource(kRing, first_index + (position + 1) % kRingSize), Mode::EX);
  }
  session.end_transaction();
}

inline void run_savepoint_transaction(Session& session) {
  static std::atomic<uint32_t> private_count;
  const uint32_t private_row =
      make_resource(kPrivate, (options.process_number % 16384) << 14 | private_count++ % 16384);
  const uint32_t shared_row = make_resource(kUpgrade, session.draw_index(kUpgradeCount));
  const Mode first_mode = session.draw_mode({Mode::CR, Mode::CW, Mode::PR, Mode::PW});
  HeldLock* older_lock = session.acquire_lock(shared_row, first_mode, session.draw_options());
  const Result<Savepoint> savepoint = session.transaction.create_savepoint();
  if (!older_lock || !savepoint.is_ok()) {
    return session.end_transaction();
  }
  const RequestOptions request_options = session.draw_options();
  RecordPointer raise = session.record_conversion(*older_lock, Mode::EX, request_options);
  session.record_blocking_outcome(
      raise,
      session.transaction.hold_at_least(get_name(shared_row), Mode::EX, request_options)
          .get_status(),
      older_lock->id);
  const bool is_raised = session.finish_conversion(*older_lock, raise);
  HeldLock* newer_lock = session.acquire_lock(private_row, Mode::EX);

  if (newer_lock) {
    session.record_hold_end(*newer_lock, kReleased);
  }
  RecordPointer lowering =
      is_raised ? session.record_conversion(*older_lock, first_mode, {}) : nullptr;
  const Status status = session.transaction.roll_back_to(*savepoint, {.acknowledge = true});
  ++session.recorder.header->rollback_count;
  if (newer_lock && status.is_ok()) {
    newer_lock->record->acknowledged_ns = get_time_ns();
  }
  if (lowering) {
    session.recorder.record_outcome(
        lowering, status.get_code() == StatusCode::retryable ? StatusCode::ok : status.get_code());
    session.finish_conversion(*older_lock, lowering);
  }
  if (newer_lock) {
    session.locks.pop_back();
  }
  if (newer_lock && status.is_ok()) {
    session.acquire_lock(private_row, Mode::EX, {.no_wait = true}, kExpectsGrant);
  }
  session.sleep_up_to(500);
  session.end_transaction();
}

inline void purge_orphans(Session& session, uint32_t resource) {
  RecordPointer record = session.recorder.add_record(kPurge, resource);
  const std::string name = get_name(resource);
  const auto purged = session.node.purge_orphans({.name = name});
  record->token = purged.is_ok() ? purged->size() : 0;
  session.recorder.record_outcome(record, purged.get_status().get_code());
}

// The record has one bit per mode of the listed orphans in `token`.
inline void list_orphans(Session& session, uint32_t resource) {
  RecordPointer record = session.recorder.add_record(kOrphanListing, resource);
  const std::string name = get_name(resource);
  const auto orphans = session.node.list_orphans({.name = name});
  for (const LockDetails& orphan : orphans.is_ok() ? *orphans : std::vector<LockDetails>()) {
    record->token = record->token | 1 << int(orphan.held_mode.value_or(Mode::NL));
  }
  session.recorder.record_outcome(record, orphans.get_status());
}

inline void run_prepared_transaction(Session& session) {
  const uint32_t resource = make_resource(kPrepared, session.draw_index(kPreparedCount));
  const Mode mode = get_index(resource) % 4 == 0 && session.draw_percent(60) ? Mode::PR : Mode::EX;
  RequestOptions request_options{.timeout = std::chrono::milliseconds(session.draw_index(2) * 5)};
  if (session.draw_percent(0.5)) {
    purge_orphans(session, resource);
  }
  if (session.draw_percent(10)) {
    list_orphans(session, resource);
  }
  if (session.draw_percent(25)) {
    request_options = {.adopt_orphan = true};
  } else {
    request_options.persistent = session.draw_percent(50);
  }
  if (session.acquire_lock(resource, mode, request_options)) {
    session.sleep_up_to(8000);
  }
  session.end_transaction(
      {.acknowledge = session.draw_percent(70), .orphan = session.draw_percent(30)});
}

// Keeps NL locks on half of the rows, and replaces each with an overlapping one now and then.
inline void run_null_lock_holder(Session& session) {
  std::vector<HeldLock> locks;
  const auto acquire_null_lock = [&](uint32_t resource) {
    RecordPointer record = session.record_request(resource, Mode::NL, {.timeout = 100ms}, 0, 0);
    const auto id = session.queue->request_lock(nullptr, get_name(resource), Mode::NL,
                                                {.timeout = 100ms}, const_cast<Record*>(record));
    id.is_ok() ? session.wait_for_outcome(record, *id)
               : session.recorder.record_outcome(record, id.get_status());
    if (record->outcome != kOk) {
      return HeldLock();
    }
    session.read_value({*id, record});
    return HeldLock{*id, record};
  };
  const auto release_null_lock = [&](const HeldLock& lock) {
    if (!lock.record) {
      return;
    }
    session.record_hold_end(lock, kReleased);
    (void)session.node.release(lock.id);
  };
  std::vector<uint32_t> resources;
  for (const auto& [resource_class, count] : {std::pair{kTable, 2 * kTableCount},
                                              {kRow, kRowCount},
                                              {kUpgrade, kUpgradeCount},
                                              {kPinnedRow, uint32_t(options.node_count)}}) {
    for (uint32_t index = 0; index < count; index += 2) {
      const uint32_t distance = (index / 2 + options.node_id) % options.node_count;
      if (distance == 0 || (distance == 1 && index % 4 == 0)) {
        resources.push_back(
            make_resource(resource_class, resource_class == kTable ? index / 2 : index));
      }
    }
  }
  locks.reserve(resources.size());
  for (const uint32_t resource : resources) {
    locks.push_back(acquire_null_lock(resource));
  }
  for (; session.recorder.is_running(); session.sleep_up_to(20'000)) {
    const uint32_t index = session.draw_index(resources.size());
    if (locks[index].record && index % 2 == 0) {
      continue;
    }
    if (const HeldLock lock = acquire_null_lock(resources[index]); lock.record) {
      release_null_lock(std::exchange(locks[index], lock));
    }
  }
  for (const HeldLock& lock : locks) {
    release_null_lock(lock);
  }
}

// Caches page locks outside any transaction. Only a blocking notice lowers one, so a lost notice is
// a stall.
inline void run_page_cache(Session& session) {
  struct Page {
    HeldLock lock;
    RecordPointer request = nullptr;
    bool is_blocking = false;
  };
  std::vector<Page> pages(kPageCount);
  const auto request_mode = [&](Page& page, Mode mode) {
    Status status;
    if (page.lock.record) {
      page.request = session.record_conversion(page.lock, mode, {});
      status = session.queue->request_conversion(page.lock.id, mode, {}, &page);
    } else {
      const uint32_t resource = make_resource(kPage, &page - pages.data());
      page.request = session.record_request(resource, mode, {}, 0, 0);
      const auto id = session.queue->request_lock(nullptr, get_name(resource), mode, {}, &page);
      status = id.get_status();
      page.lock.id = id.is_ok() ? *id : LockId::none;
    }
    page.request->submitted_ns = get_time_ns();
    if (!status.is_ok()) {
      session.recorder.record_outcome(std::exchange(page.request, nullptr), status);
    }
  };
  std::array<Event, 64> events;
  for (int64_t next_use_ns = 0; session.recorder.is_running();) {
    for (const Event& event : std::span(events).first(session.queue->poll(events, 1ms))) {
      if (event.type == EventType::fenced) {
        session.recorder.is_fenced = true;
        continue;
      }
      Page& page = *static_cast<Page*>(event.context);
      if (event.type == EventType::blocking) {
        page.is_blocking = true;
      } else if (session.record_event(page.request, event)) {
        RecordPointer record = std::exchange(page.request, nullptr);
        if (page.lock.record) {
          session.finish_conversion(page.lock, record);
        } else if (record->outcome == kOk) {
          page.lock.record = record;
          session.read_value(page.lock);
        }
      }
      if (!page.request && std::exchange(page.is_blocking, false) && page.lock.record &&
          page.lock.record->mode != kNL) {
        request_mode(page, Mode::NL);
      }
    }
    if (get_time_ns() < next_use_ns) {
      continue;
    }
    next_use_ns = get_time_ns() + options.think_us * 500;
    Page& page = pages[session.draw_index(1 + session.draw_index(kPageCount))];
    if (!page.request && (!page.lock.record || page.lock.record->mode == kNL)) {
      request_mode(page,
                   session.draw_mode({Mode::PR, Mode::PR, Mode::PR, Mode::CR, Mode::PW, Mode::EX}));
    }
  }
  for (const Page& page : pages) {
    if (page.lock.record) {
      session.record_hold_end(page.lock, kReleased);
    }
    if (page.request) {
      page.request->end_ns = get_time_ns();
    }
    if (page.lock.record || page.request) {
      (void)session.node.release(page.lock.id);
    }
  }
}

// Many asynchronous transactions of three rows in random order, which engage load control.
inline void run_contended_sessions(Session& session) {
  struct Client {
    Transaction transaction;
    uint32_t transaction_number = 0;
    std::vector<HeldLock> locks;
    HeldLock pending;
    int64_t resume_ns = 0;
  };
  std::vector<Client> clients(options.contended_session_count);
  const uint32_t row_count = options.contended_session_count * options.node_count;
  const auto end_transaction = [&](Client& client) {
    for (const HeldLock& lock : client.locks) {
      lock.record->end_type = session.recorder.is_fenced ? kEndedAfterFence : kReleased;
      lock.record->end_ns = get_time_ns();
    }
    (void)client.transaction.end();
    client.locks.clear();
    client.transaction_number = 0;
    client.resume_ns = get_time_ns() + session.draw_index(100) * kMillisecondNs;
  };
  const auto run_step = [&](Client& client) {
    if (client.locks.size() == 3) {
      return end_transaction(client);
    }
    if (client.transaction_number == 0) {
      auto begun = session.node.begin_transaction();
      if (!begun.is_ok()) {
        return;
      }
      client.transaction = std::move(*begun);
      client.transaction_number = ++transaction_count;
    }
    const uint32_t row = make_resource(kContended, session.draw_index(row_count));
    if (std::ranges::any_of(client.locks,
                            [&](const HeldLock& lock) { return lock.record->resource == row; })) {
      return;
    }
    RecordPointer record = session.record_request(row, Mode::EX, {}, 0, client.transaction_number);
    const auto id =
        session.queue->request_lock(&client.transaction, get_name(row), Mode::EX, {}, &client);
    record->submitted_ns = get_time_ns();
    if (id.is_ok()) {
      client.pending = {*id, record};
    } else {
      session.recorder.record_outcome(record, id.get_status());
      end_transaction(client);
    }
  };
  std::array<Event, 64> events;
  while (session.recorder.is_running()) {
    for (const Event& event : std::span(events).first(session.queue->poll(events, 2ms))) {
      if (event.type == EventType::fenced || event.type == EventType::blocking) {
        continue;
      }
      Client& client = *static_cast<Client*>(event.context);
      if (!session.record_event(client.pending.record, event)) {
        continue;
      }
      const HeldLock lock = std::exchange(client.pending, {});
      if (event.type == EventType::granted) {
        client.locks.push_back(lock);
      }
      client.resume_ns =
          get_time_ns() +
          session.draw_index(session.draw_percent(0.02) ? 1000 : 30) * kMillisecondNs;
      if (event.type == EventType::failed) {
        end_transaction(client);
      }
    }
    const int64_t time_ns = get_time_ns();
    for (Client& client : clients) {
      if (!client.pending.record && client.resume_ns <= time_ns) {
        run_step(client);
      }
    }
  }
  for (Client& client : clients) {
    if (client.pending.record) {
      client.pending.record->end_ns = get_time_ns();
    }
    end_transaction(client);
  }
}

}  // namespace history::recording
