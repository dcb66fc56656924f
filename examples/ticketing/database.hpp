// The transactions of the ticketing database. They use the blocking API, one thread per session.
#pragma once

#include "ticketing/storage.hpp"
#include "ticketing/test_options.hpp"

namespace ticketing {

// Each method is one attempt at one transaction, and throws StatusError. After `deadlock`,
// `retryable` or `timeout` nothing was written. After `fenced` the outcome is unknown, and the
// recovery decides it. Not thread-safe.
class Session {
 public:
  // `session_index` is below kSessionsPerServer. The caller holds the node's log lock.
  Session(interlock::Node& node, std::size_t session_index, const TestOptions& test_options);

  // Durably sells all the seats of `booking`, or none. Returns false if one is already sold.
  bool sell_seats(const Booking& booking);
  // The DDL: raises the schema version under exclusive table locks.
  void alter_schema();

 private:
  void lock_seat(interlock::Transaction& transaction, SeatId seat, interlock::Mode mode) const;
  void write_booking(const LogRecord& record);

  interlock::Node& node_;
  std::size_t log_index_;
  const TestOptions& test_options_;
};

}  // namespace ticketing
