// The name of the lock that guards each part of the disk.
#pragma once

#include <string>

#include "ticketing/storage.hpp"

namespace ticketing {

// A booking holds them in CW, and DDL in EX.
inline constexpr std::array<std::string_view, 2> kTableLocks = {"table/seat", "table/ticket"};

// A transaction's lock on a row: PR to read it, and EX to write it.
inline std::string get_seat_lock_name(SeatId seat) { return "seat/" + std::to_string(seat); }

// A server's lock on its cached copy of a page. It belongs to no transaction.
inline std::string get_page_lock_name(PageId page) { return "page/" + std::to_string(page); }

// Held in EX while a server runs, and by whoever recovers its log. So a restarted server waits for
// that recovery. The prefix "@N/" makes node N the directory node, which saves the messages.
inline std::string get_log_lock_name(interlock::NodeId server) {
  return "@" + std::to_string(server) + "/log";
}

}  // namespace ticketing
