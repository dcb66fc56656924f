#include "ticketing/server.hpp"

#include <poll.h>

#include <atomic>
#include <cerrno>
#include <thread>

#include "ticketing/database.hpp"
#include "ticketing/lock_names.hpp"
#include "ticketing/messages.hpp"

namespace ticketing {
namespace {

using interlock::StatusCode;

// How soon an idle thread notices that it should stop.
constexpr std::chrono::milliseconds kStopPollInterval(100);

// Returns normally if `function` ends with `fenced`.
void run_until_fenced(const std::function<void()>& function) {
  try {
    function();
  } catch (const StatusError& error) {
    if (error.get_code() != StatusCode::fenced) {
      throw;
    }
  }
}

Report execute_order(Session& session, const Order& order) {
  Report report = {.type = ReportType::confirmed, .order = order};
  try {
    report.deadlock_count = retry_transaction([&] {
      if (order.type == OrderType::alter_schema) {
        session.alter_schema();
      } else if (!session.sell_seats(order.booking)) {
        report.type = ReportType::sold_out;
      }
    });
  } catch (const StatusError&) {
    report.type = ReportType::failed;
  }
  return report;
}

// The server from one join to the eviction or leave. All its threads, transactions and cached data
// end with it, so nothing that was begun under lost locks continues under new ones.
class ServerIncarnation {
 public:
  explicit ServerIncarnation(const ServerOptions& options)
      : options_(options),
        node_(require_value(interlock::Node::open(
            options.config_file, options.node,
            {.has_recovery_handler = !options.test_options.skips_recovery}))) {}

  // Returns whether the server was evicted and should rejoin.
  bool serve_orders() {
    run_until_fenced([&] {
      // After a cold start no lock is granted before the recovery, so the handler starts first.
      interlock::CompletionQueue queue = require_value(node_.create_queue());
      require_ok(queue.subscribe_membership(nullptr));
      const std::jthread membership_thread([&](const std::stop_token& stop_token) {
        run_until_fenced([&] { handle_membership_events(queue, stop_token); });
      });
      run_sessions();
    });
    const interlock::NodeStatus status = node_.get_status();
    if (status.state == interlock::NodeState::failed) {
      throw StatusError({StatusCode::io_error, status.reason});
    }
    return !is_socket_closed_;
  }

 private:
  void run_sessions() {
    interlock::Lock log_lock;
    retry_transaction([&] {
      log_lock =
          require_value(node_.acquire(get_log_lock_name(options_.node), interlock::Mode::EX));
    });
    send_report({.type = ReportType::ready, .incarnation = node_.get_incarnation()});
    std::array<std::jthread, kSessionsPerServer> threads;
    for (std::size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([this, index] { run_session(index); });
    }
  }

  void run_session(std::size_t session_index) {
    Session session(node_, session_index, options_.test_options);
    while (!is_socket_closed_ && node_.get_status().state == interlock::NodeState::member) {
      Order order;
      const ssize_t size = recv(options_.socket, &order, sizeof(order), MSG_DONTWAIT);
      if (size == sizeof(order)) {
        send_report(execute_order(session, order));
      } else if (size < 0 && errno == EAGAIN) {
        pollfd descriptor = {.fd = options_.socket, .events = POLLIN};
        poll(&descriptor, 1, kStopPollInterval.count());
      } else {
        is_socket_closed_ = true;
      }
    }
  }

  void handle_membership_events(interlock::CompletionQueue& queue,
                                const std::stop_token& stop_token) {
    const std::stop_callback wake_on_stop(stop_token, [&] { queue.wake(); });
    while (!stop_token.stop_requested()) {
      interlock::Event event;
      if (queue.poll({&event, 1}, std::chrono::seconds(10)) == 0) {
        continue;
      }
      if (event.type == interlock::EventType::member_fenced) {
        send_report({.type = ReportType::server_fenced, .incarnation = event.incarnation});
      } else if (event.type == interlock::EventType::recovery_requested) {
        send_report({.type = ReportType::server_recovered,
                     .incarnation = event.incarnation,
                     .recovery = recover_server(node_, event.incarnation, options_.test_options)});
      } else if (event.type == interlock::EventType::rebuild_completed) {
        purge_schema_orphans(node_);
      }
    }
  }

  void send_report(const Report& report) const { send_message(options_.socket, report); }

  const ServerOptions& options_;
  interlock::Node node_;
  std::atomic<bool> is_socket_closed_ = false;
};

}  // namespace

interlock::Status run_server(const ServerOptions& options) {
  try {
    while (ServerIncarnation(options).serve_orders()) {
    }
    return {};
  } catch (const StatusError& error) {
    return {error.get_code(), error.what()};
  }
}

}  // namespace ticketing
