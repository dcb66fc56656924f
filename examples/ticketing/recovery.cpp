#include "ticketing/recovery.hpp"

#include <algorithm>
#include <map>

#include "ticketing/lock_names.hpp"

namespace ticketing {
namespace {

using interlock::Mode;
using interlock::Node;

// By index in kLogs.
using LogRecords = std::map<std::size_t, LogRecord>;

// Searches every log, because `owner` may have died while it recovered another server.
LogRecords find_log_records(Node& node, interlock::Incarnation owner) {
  const std::vector<LogRecord> rows = kLogs.read_all_rows(node);
  LogRecords records;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].ticket.booking.id != kNoBooking && rows[index].owner == owner) {
      records[index] = rows[index];
    }
  }
  return records;
}

std::map<std::string, Mode> list_locks(const LogRecords& records, const TestOptions& test_options) {
  std::map<std::string, Mode> locks;
  for (const auto& [index, record] : records) {
    locks[get_log_lock_name(index / kSessionsPerServer)] = Mode::EX;
    locks[get_booking_lock_name(record.ticket.booking.id)] = Mode::EX;
    locks[std::string(kSeatTableLock)] = Mode::CW;
    locks[std::string(kTicketTableLock)] = Mode::CW;
    for (const SeatId seat : record.ticket.booking.get_seats()) {
      if (!test_options.skips_row_locks) {
        locks[get_seat_lock_name(seat)] = Mode::EX;
      }
    }
  }
  return locks;
}

// No log record names these locks, so neither this handler nor a successor writes under them.
void release_unneeded_locks(Node& node, interlock::Incarnation fenced_server,
                            const std::map<std::string, Mode>& needed_locks) {
  require_ok(node.flush_disk());  // The fenced server clears its records without a flush.
  for (const interlock::RetainedLock& lock :
       require_value(node.list_retained_locks(fenced_server))) {
    if (!needed_locks.contains(lock.name)) {
      // After `conflict`, the lock becomes an orphan, which purge_schema_orphans() ends.
      if (const interlock::Status status = node.release_retained_lock(fenced_server, lock.name);
          status.get_code() != interlock::StatusCode::conflict) {
        require_ok(status);
      }
    }
  }
}

// An ordinary request would wait for this very recovery. adopt_lock() goes ahead of every waiter.
void adopt_locks(Node& node, interlock::Transaction& transaction,
                 const std::map<std::string, Mode>& locks) {
  interlock::CompletionQueue queue = require_value(node.create_queue());
  for (const auto& [name, mode] : locks) {
    require_value(queue.adopt_lock(&transaction, name, mode, nullptr));
  }
  for (std::size_t granted_count = 0; granted_count < locks.size();) {
    interlock::Event event;
    if (queue.poll({&event, 1}, std::chrono::seconds(1)) == 0) {
      continue;
    }
    if (event.type == interlock::EventType::failed) {
      throw StatusError({event.status, "adopt_lock ended with " +
                                           std::string(get_status_code_name(event.status))});
    }
    granted_count += event.type == interlock::EventType::granted;
  }
}

// Once the fenced server's recovery is complete, nobody looks for its records again. So they must
// first pass to this server, whose own recovery then covers them, as its locks cover their rows.
void take_over_records(Node& node, const LogRecords& records) {
  for (const auto& [index, record] : records) {
    kLogs.write_row(node, index, {.ticket = record.ticket, .owner = node.get_incarnation()});
  }
  require_ok(node.flush_disk());
}

// Returns true if it finished the booking, and false if it undid it. A buyer is only confirmed
// once all seats are written, so no confirmed booking is undone. Repeating it changes nothing.
bool repair_booking(Node& node, const Ticket& ticket) {
  const Booking& booking = ticket.booking;
  std::vector<SeatId> written_seats;
  std::copy_if(booking.get_seats().begin(), booking.get_seats().end(),
               std::back_inserter(written_seats),
               [&](SeatId seat) { return kSeats.read_row(node, seat) == booking.id; });
  if (written_seats.size() == booking.seat_count) {
    kTickets.write_row(node, booking.id, ticket);
    return true;
  }
  for (const SeatId seat : written_seats) {
    kSeats.write_row(node, seat, kNoBooking);
  }
  kTickets.write_row(node, booking.id, {});  // A power loss can keep a ticket and lose a seat.
  return false;
}

RecoveryResult repair_bookings(Node& node, const LogRecords& records) {
  RecoveryResult result;
  for (const auto& [index, record] : records) {
    ++(repair_booking(node, record.ticket) ? result.finished_count : result.undone_count);
  }
  require_ok(node.flush_disk());
  for (const auto& [index, record] : records) {
    kLogs.write_row(node, index, {});
  }
  require_ok(node.flush_disk());
  return result;
}

}  // namespace

RecoveryResult recover_server(Node& node, interlock::Incarnation fenced_server,
                              const TestOptions& test_options) {
  interlock::Transaction transaction = require_value(node.begin_transaction({.label = "recovery"}));
  RecoveryResult result;
  run_critical_section([&] {
    const LogRecords records = find_log_records(node, fenced_server);
    const auto reach_fault_point = [&](FaultPoint point) {
      for (const auto& [index, record] : records) {
        test_options.on_fault_point(point, record);
      }
    };
    const std::map<std::string, Mode> locks = list_locks(records, test_options);
    retry_transaction([&] { release_unneeded_locks(node, fenced_server, locks); });
    reach_fault_point(FaultPoint::before_adoption);
    try {
      adopt_locks(node, transaction, locks);
    } catch (const StatusError& error) {
      if (error.get_code() != interlock::StatusCode::retryable) {
        throw;
      }
      result = repair_bookings(node, records);  // Under the retained locks.
      return require_ok(node.complete_recovery(fenced_server));
    }
    take_over_records(node, records);
    reach_fault_point(FaultPoint::before_recovery_completion);
    // From here on, only the adopted rows wait for the repair.
    require_ok(node.complete_recovery(fenced_server));
    reach_fault_point(FaultPoint::after_recovery_completion);
    result = repair_bookings(node, records);
  });
  return result;
}

void purge_schema_orphans(Node& node) {
  retry_transaction([&] {
    // The next rebuild may need this thread as its recovery handler, and ends with another call.
    if (!node.get_membership().is_rebuilding) {
      require_value(node.purge_orphans({.name = kSchemaLock}));
    }
  });
}

}  // namespace ticketing
