// What a server and its buyers exchange, one struct per packet of a SOCK_SEQPACKET socket.
#pragma once

#include <sys/socket.h>

#include "ticketing/recovery.hpp"

namespace ticketing {

enum class OrderType : std::uint32_t { sell_seats, alter_schema };

struct Order {
  OrderType type = OrderType::sell_seats;
  Booking booking;
};

enum class ReportType : std::uint32_t {
  // Exactly one of these three answers each order, unless the server dies.
  confirmed,
  sold_out,
  failed,  // The outcome is unknown.

  ready,             // The server accepts orders, as `incarnation`.
  server_fenced,     // `incarnation` was evicted.
  server_recovered,  // `incarnation` was recovered, with `recovery`.
  fault_injected,    // The server is about to signal itself.
};

struct Report {
  ReportType type = ReportType::failed;
  Order order;
  unsigned deadlock_count = 0;
  interlock::Incarnation incarnation;
  RecoveryResult recovery;
};

// Does nothing if the peer is gone, which the receiving side then reports.
template <typename Message>
void send_message(int socket, const Message& message) {
  send(socket, &message, sizeof(message), MSG_NOSIGNAL);
}

}  // namespace ticketing
