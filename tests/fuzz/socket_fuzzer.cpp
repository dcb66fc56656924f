// Commands on three connections to a real node and disk. Every reply must be valid RESP, and
// closing the connections must free every lock and transaction.
//
// In the input, byte 0xf8 + N switches to connection N, and `%N` stands for the Nth integer reply,
// which is usually a lock ID. INTERLOCK_BINARY names the program that runs the disk service.
#include <spdlog/logger.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <charconv>
#include <cstdlib>

#include "fuzzer.hpp"
#include "live_cluster.hpp"
#include "runtime/server_hooks.hpp"
#include "server/connection_set.hpp"

namespace interlock::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kConnectionCount = 3;
constexpr std::uint8_t kFirstSwitchByte = 0xf8;

// The event loop of `interlock node`, without its listener, on the fuzzer's thread.
class Server {
 public:
  Server() {
    Node node = cluster_.open_node(0);
    CompletionQueue queue = get_or_abort(node.create_queue());
    disable_write_ordering(queue);
    state_.service = std::make_unique<server::LockService>(std::move(node), std::move(queue));
    state_.lockspaces.reset_table(*state_.service);
  }

  // Returns the client's end.
  posix::FileDescriptor open_connection() {
    std::array<int, 2> sockets{};
    ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data());
    connections_.add_connection(posix::FileDescriptor(sockets[0]));
    return posix::FileDescriptor(sockets[1]);
  }

  // Returns whether anything happened.
  bool run_iteration(Duration timeout) {
    std::array<Event, 64> events;
    const std::size_t event_count = state_.service->queue.poll(events, timeout);
    connections_.dispatch_events(std::span(events).first(event_count));
    std::array<epoll_event, kConnectionCount> ready{};
    const int ready_count = ::epoll_wait(epoll_.get(), ready.data(), ready.size(), 0);
    for (const epoll_event& event : std::span(ready).first(std::max(ready_count, 0))) {
      connections_.record_readiness(event.data.u64, event.events);
    }
    const bool has_work = connections_.has_immediate_work();
    state_.now += server::ConnectionSet::kMaxOutputDelay;
    connections_.run_round();
    return has_work;
  }

  void wait_until_idle() {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + 20s;
    for (Duration timeout{};; timeout = run_iteration(timeout) ? 0us : 100us) {
      // A killed connection remains until the lease that it has read expires.
      state_.now =
          std::max(state_.now, std::chrono::steady_clock::now() + LiveCluster::kLeasePeriod);
      const Statistics statistics = state_.service->node.get_statistics();
      if (state_.connection_count + statistics.lock_count + statistics.transaction_count == 0) {
        return;
      }
      INTERLOCK_CHECK(std::chrono::steady_clock::now() < deadline,
                      "connection_count={} lock_count={} transaction_count={}",
                      state_.connection_count, statistics.lock_count, statistics.transaction_count);
    }
  }

 private:
  LiveCluster cluster_{1};
  posix::FileDescriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  spdlog::logger logger_{"without sinks"};
  server::ServerState state_{.logger = &logger_,
                             .lockspaces = server::ServerLockspaces(epoll_.get()),
                             .is_lease_valid = true,
                             .max_connection_count = kConnectionCount};
  server::ConnectionSet connections_{state_, epoll_.get()};
};

class Client {
 public:
  explicit Client(Server& server) : server_(server), socket_(server.open_connection()) {
    std::vector<long long> integers;
    exchange_bytes("SESSION.BEGIN DEDICATED\r\n", integers);
  }

  // Sends `bytes`, and appends the integer replies that are ready to `integers`.
  void exchange_bytes(std::string_view bytes, std::vector<long long>& integers) {
    ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    while (server_.run_iteration(0s)) {
    }
    static std::array<char, 65536> buffer;
    if (const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0); size > 0) {
      replies_.append(buffer.data(), size);
    }
    while (take_element(integers)) {
    }
  }

 private:
  // Checks and removes one scalar, or the header of one aggregate. Returns whether it was complete.
  bool take_element(std::vector<long long>& integers) {
    std::size_t end = replies_.find_first_of("\r\n");
    if (end == std::string::npos || end + 1 == replies_.size()) {
      return false;
    }
    const char type = replies_[0];
    long long number = 0;
    const bool has_number =
        end > 1 && std::from_chars(&replies_[1], &replies_[end], number).ptr == &replies_[end];
    const std::string_view valid_types = has_number ? "+-:$*%>" : "+-_";
    INTERLOCK_CHECK(valid_types.find(type) != std::string::npos, "invalid reply: {}", replies_);
    if (type == '$' && number >= 0) {
      end += 2 + number;
    } else if (type == ':') {
      INTERLOCK_CHECK(std::llabs(number) < 1LL << 53, "a double rounds the reply {}", number);
      integers.push_back(number);
    }
    if (end + 2 > replies_.size()) {
      return false;
    }
    INTERLOCK_CHECK(replies_.substr(end, 2) == "\r\n", "unterminated reply: {}", replies_);
    replies_.erase(0, end + 2);
    return true;
  }

  Server& server_;
  posix::FileDescriptor socket_;
  std::string replies_;
};

void send_commands(Input& input, Server& server) {
  std::array<Client, kConnectionCount> clients = {Client(server), Client(server), Client(server)};
  std::size_t client_index = 0;
  std::vector<long long> integers;
  std::string bytes;
  while (!input.is_exhausted()) {
    const auto byte = input.take_integer<std::uint8_t>();
    if (byte >= kFirstSwitchByte) {
      clients[client_index].exchange_bytes(std::exchange(bytes, {}), integers);
      client_index = (byte - kFirstSwitchByte) % kConnectionCount;
    } else if (byte == '%' && !integers.empty()) {
      bytes += std::to_string(integers[input.take_index(16) % integers.size()]);
    } else {
      bytes += static_cast<char>(byte);
    }
  }
  clients[client_index].exchange_bytes(bytes, integers);
}

}  // namespace

void run_input(Input& input) {
  static Server server;
  send_commands(input, server);
  server.wait_until_idle();
}

}  // namespace interlock::fuzz
