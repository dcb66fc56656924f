// The name of the lock that guards each part of the disk.
#pragma once

#include <string>

#include "ticketing/storage.hpp"

namespace ticketing {

// Readers of rows hold CR, writers CW, and DDL holds EX.
inline constexpr std::string_view kSeatTableLock = "table/seat";
inline constexpr std::string_view kTicketTableLock = "table/ticket";

// Guards kSchemaVersion. A booking holds PR, and DDL holds EX.
inline constexpr std::string_view kSchemaLock = "schema";

// Readers hold PR, and a writer EX.
inline std::string get_seat_lock_name(SeatId seat) {
  return "seat/" + std::to_string(seat / kSeatsPerTrain) + "/" +
         std::to_string(seat % kSeatsPerTrain);
}

// The transaction lock, held in EX. It guards the booking's ticket row.
inline std::string get_booking_lock_name(BookingId booking) {
  return "tx/" + std::to_string(booking);
}

// Held in EX while a server runs. So a restarted server cannot overwrite its old log before that
// is recovered. The prefix "@N/" makes node N the directory node, which saves the messages.
inline std::string get_log_lock_name(interlock::NodeId node) {
  return "@" + std::to_string(node) + "/log";
}

}  // namespace ticketing
