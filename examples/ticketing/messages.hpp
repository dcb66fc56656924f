// What a server and its buyers exchange, as arrays of structs in the packets of a SOCK_SEQPACKET
// socket.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "ticketing/recovery.hpp"

namespace ticketing {

enum class OrderType : std::uint32_t { sell_seats, alter_schema, get_statistics };

struct Order {
  OrderType type = OrderType::sell_seats;
  Booking booking;
};

enum class ReportType : std::uint32_t {
  // Exactly one of these three answers each transaction, unless the server dies.
  confirmed,
  sold_out,
  failed,  // The outcome is unknown.

  ready,             // The server accepts orders, as `incarnation`.
  server_fenced,     // `incarnation` was evicted.
  server_recovered,  // `incarnation` was recovered, with `recovery`.
  fault_injected,    // The server is about to signal itself.
  statistics,        // Answers `get_statistics`.
};

// Since the server last joined.
struct ServerStatistics {
  PageCacheStatistics cache;
  std::uint64_t checkpoint_count = 0;
};

struct Report {
  ReportType type = ReportType::failed;
  Order order;
  unsigned deadlock_count = 0;
  interlock::Incarnation incarnation;
  RecoveryResult recovery;
  ServerStatistics statistics;

  bool is_answer() const { return type <= ReportType::failed; }
};

inline constexpr std::size_t kMaxMessagesPerPacket = 256;

// Sends and removes `messages`. With MSG_DONTWAIT in `flags`, it keeps those that do not fit. It
// drops them if the peer is gone, which the receiving side then reports.
template <typename Message>
void send_messages(int socket, std::vector<Message>& messages, int flags = 0) {
  while (!messages.empty()) {
    const std::size_t count = std::min(messages.size(), kMaxMessagesPerPacket);
    if (send(socket, messages.data(), count * sizeof(Message), flags | MSG_NOSIGNAL) < 0 &&
        (errno == EAGAIN || errno == EINTR)) {
      return;
    }
    messages.erase(messages.begin(), messages.begin() + count);
  }
}

// In a packet of its own. Only answers share one.
inline void send_report(int socket, const Report& report) {
  std::vector<Report> reports = {report};
  send_messages(socket, reports);
}

// The receiving end of a socket.
template <typename Message>
class MessageReceiver {
 public:
  // Returns the messages of one packet, which are valid until the next call. Never blocks.
  std::span<const Message> receive_messages(int socket) {
    ssize_t size = 0;
    // ECONNRESET, for a peer that died with unread messages, precedes its remaining ones.
    do {
      size = recv(socket, buffer_.data(), buffer_.size() * sizeof(Message), MSG_DONTWAIT);
    } while (size < 0 && errno == ECONNRESET);
    is_closed_ = size == 0 || (size < 0 && errno != EAGAIN);
    return std::span(buffer_).first(std::max<ssize_t>(size, 0) / sizeof(Message));
  }

  bool is_closed() const { return is_closed_; }

 private:
  std::vector<Message> buffer_ = std::vector<Message>(kMaxMessagesPerPacket);
  bool is_closed_ = false;
};

}  // namespace ticketing
