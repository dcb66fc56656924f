#include "ticketing/database.hpp"

#include <algorithm>

#include "ticketing/lock_names.hpp"
#include "ticketing/redo.hpp"

namespace ticketing {
namespace {

using interlock::CompletionQueue;
using interlock::Event;
using interlock::Mode;
using interlock::RequestOptions;
using interlock::StatusCode;
using interlock::Transaction;

// Every booking queues behind waiting DDL, so DDL must not wait long.
constexpr RequestOptions kDdlLockOptions = {.timeout = std::chrono::milliseconds(500)};
// Above the bookings' 0, so that a booking is the victim of a deadlock with DDL.
constexpr interlock::TransactionOptions kDdlOptions = {.label = "alter table", .victim_cost = 100};
// The order fails if a failed server holds the seat, so that the buyer can choose another.
constexpr RequestOptions kSeatLockOptions = {.fail_if_retained = true};
constexpr RequestOptions kTableLockOptions;
// Of the concurrent page writes of a checkpoint, each of which delays the servers' log writes.
constexpr std::size_t kBackgroundWriteCount = 4;

}  // namespace

Task<> Database::open_database() {
  const std::string name = get_log_lock_name(server_);
  const auto request_log_lock = [&](CompletionQueue& queue, void* context) {
    return queue.request_lock(nullptr, name, Mode::EX, {}, context);
  };
  Event event = co_await loop_.request_lock(request_log_lock);
  while (event.status != StatusCode::ok) {
    co_await loop_.back_off(0);
    event = co_await loop_.request_lock(request_log_lock);
  }
  log_lock_ = event.lock;
  co_await log_.open_log();
}

Task<> Database::close_database() {
  while (is_checkpoint_running_) {
    co_await checkpoint_ended_.wait();
  }
  co_await run_checkpoint(log_.get_applied_lsn(), kMaxConcurrentPageCount);
  co_await cache_.evict_all_pages();
  exit_on_error(loop_.get_lock_queue().release(log_lock_, {}, nullptr));
}

Task<TransactionResult> Database::sell_seats(Booking booking) {
  if (!is_valid_booking(booking)) {
    co_return TransactionResult();
  }
  const std::string label = "booking " + std::to_string(booking.id);
  const interlock::TransactionOptions options = {.label = label};
  const TransactionBody run_body = [&](Transaction& transaction) {
    return try_booking(transaction, booking);
  };
  co_return co_await run_transaction(options, run_body);
}

Task<TransactionResult> Database::alter_schema() {
  const TransactionBody run_body = std::bind_front(&Database::try_schema_change, this);
  co_return co_await run_transaction(kDdlOptions, run_body);
}

bool Database::is_valid_booking(const Booking& booking) const {
  const std::uint64_t disk_size = loop_.get_node().get_disk_size();
  const auto is_on_disk = [&](PageId page) { return get_page_offset(page + 1) <= disk_size; };
  const auto is_valid_seat = [&](SeatId seat) {
    return is_on_disk(kSeats.get_page_id(seat)) &&
           std::ranges::count(booking.get_seats(), seat) == 1;
  };
  return booking.id != kNoBooking && is_on_disk(kTickets.get_page_id(booking.id)) &&
         booking.seat_count > 0 && booking.seat_count <= kMaxSeatsPerBooking &&
         std::ranges::all_of(booking.get_seats(), is_valid_seat);
}

// Runs the body again after each `deadlock` or `retryable` error.
Task<TransactionResult> Database::run_transaction(interlock::TransactionOptions options,
                                                  const TransactionBody& run_body) {
  TransactionResult result;
  for (unsigned refusal_count = 0;;) {
    interlock::Result<Transaction> transaction = loop_.get_node().begin_transaction(options);
    Attempt attempt = {.status = transaction.get_status().get_code()};
    if (transaction.is_ok()) {
      attempt = co_await run_body(*transaction);
      exit_on_error(loop_.get_lock_queue().end_transaction(*transaction, {}, nullptr));
    }
    if (attempt.status == StatusCode::deadlock) {
      ++result.deadlock_count;  // No backoff: the next attempt queues behind the survivor.
    } else if (attempt.status == StatusCode::retryable) {
      co_await loop_.back_off(refusal_count++);
    } else {
      result.outcome = attempt.status == StatusCode::ok ? attempt.outcome : Outcome::failed;
      co_return result;
    }
  }
}

// request_at_least() reuses or converts the transaction's lock on `name`.
Task<StatusCode> Database::hold_lock(Transaction& transaction, std::string_view name, Mode mode,
                                     RequestOptions options) {
  const auto request = [&](CompletionQueue& queue, void* context) {
    return queue.request_at_least(transaction, name, mode, options, context);
  };
  const Event event = co_await loop_.request_lock(request);
  co_return event.status;
}

// Requests the seats' locks at once. Returns one of the failures, if there is any.
Task<StatusCode> Database::lock_seats(Transaction& transaction, const Booking& booking, Mode mode) {
  StatusCode status = StatusCode::ok;
  const auto lock_seat = [&](std::size_t index) -> Task<> {
    const std::string name = get_seat_lock_name(booking.seats.at(index));
    const StatusCode seat_status = co_await hold_lock(transaction, name, mode, kSeatLockOptions);
    if (seat_status != StatusCode::ok && status == StatusCode::ok) {
      status = seat_status;
      // The other requests may wait for a transaction that waits for this one to roll back.
      exit_on_error(transaction.cancel_requests().get_status());
    }
  };
  const std::size_t count = options_.test.skips_row_locks ? 0 : booking.seat_count;
  co_await run_concurrently(count, count, lock_seat);
  co_return status;
}

// The seats' locks last from the check until the pages have the booking. The pages themselves may
// go to other servers meanwhile, so a hot page never waits for a log write.
Task<Database::Attempt> Database::try_booking(Transaction& transaction, const Booking& booking) {
  Attempt attempt;
  for (const std::string_view table : kTableLocks) {
    attempt.status = co_await hold_lock(transaction, table, Mode::CW, kTableLockOptions);
    if (attempt.status != StatusCode::ok) {
      co_return attempt;
    }
  }
  attempt.status = co_await lock_seats(transaction, booking, Mode::PR);
  if (attempt.status != StatusCode::ok) {
    co_return attempt;
  }
  for (const SeatId seat : booking.get_seats()) {
    const Page* page = co_await cache_.read_page(kSeats.get_page_id(seat), Mode::EX);
    if (kSeats.read_row(*page, seat).booking != kNoBooking) {
      attempt.outcome = Outcome::sold_out;
      co_return attempt;
    }
  }
  // Two buyers that read the same free seat deadlock here. The victim retries, and finds it sold.
  attempt.status = co_await lock_seats(transaction, booking, Mode::EX);
  if (attempt.status != StatusCode::ok) {
    co_return attempt;
  }
  const Page* schema = co_await cache_.read_page(kSchemaVersion.get_page_id(0), Mode::PR);
  const Ticket ticket = {booking, kSchemaVersion.read_row(*schema, 0), loop_.issue_commit_number()};
  Task<const Page*> prefetch = cache_.read_page(kTickets.get_page_id(booking.id), Mode::EX);
  const Lsn lsn = co_await log_.append_record(ticket);
  co_await prefetch;
  co_await apply_booking(ticket, lsn);
  co_return attempt;
}

Task<> Database::apply_booking(const Ticket& ticket, Lsn lsn) {
  for (const SeatId seat : ticket.booking.get_seats()) {
    Page* page = co_await cache_.update_page(kSeats.get_page_id(seat), lsn);
    write_seat(*page, seat, ticket);
    options_.test.on_fault_point(FaultPoint::after_seat, ticket.booking, server_);
  }
  options_.test.on_fault_point(FaultPoint::before_ticket, ticket.booking, server_);
  Page* page = co_await cache_.update_page(kTickets.get_page_id(ticket.booking.id), lsn);
  write_ticket(*page, ticket);
  log_.mark_applied(lsn);
  if (!is_checkpoint_running_) {
    loop_.spawn(run_checkpoints());
  }
}

// One atomic write needs no log record.
Task<Database::Attempt> Database::try_schema_change(Transaction& transaction) {
  Attempt attempt;
  for (const std::string_view table : kTableLocks) {
    attempt.status = co_await hold_lock(transaction, table, Mode::EX, kDdlLockOptions);
    if (attempt.status != StatusCode::ok) {
      co_return attempt;
    }
  }
  Page* page = co_await cache_.update_page(kSchemaVersion.get_page_id(0), kNoLsn);
  kSchemaVersion.write_row(*page, 0, kSchemaVersion.read_row(*page, 0) + 1);
  co_await cache_.write_page(kSchemaVersion.get_page_id(0));
  co_return attempt;
}

Task<> Database::run_checkpoints() {
  is_checkpoint_running_ = true;
  while (log_.get_applied_lsn() - log_.get_start_lsn() >= 2 * options_.checkpoint_record_count) {
    co_await run_checkpoint(log_.get_applied_lsn() - options_.checkpoint_record_count,
                            kBackgroundWriteCount);
    ++checkpoint_count_;
  }
  is_checkpoint_running_ = false;
  checkpoint_ended_.notify_all();
}

// Transactions continue meanwhile.
Task<> Database::run_checkpoint(Lsn lsn, std::size_t max_concurrency) {
  co_await cache_.write_pages_below(lsn, max_concurrency);
  co_await log_.drop_records(lsn);
}

}  // namespace ticketing
