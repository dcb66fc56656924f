#include "ticketing/server.hpp"

#include <list>

#include "ticketing/database.hpp"
#include "ticketing/messages.hpp"

namespace ticketing {
namespace {

using interlock::Event;
using interlock::EventType;
using interlock::StatusCode;

// Indexed by Outcome.
constexpr std::array kAnswerTypes = {ReportType::confirmed, ReportType::sold_out,
                                     ReportType::failed};

// The server from one join to the eviction or leave. All its transactions and cached pages end with
// it, so nothing that was begun under lost locks continues under new ones.
class ServerIncarnation {
 public:
  ServerIncarnation(const ServerOptions& options, interlock::Node& node)
      : options_(options),
        loop_(std::in_place, node, std::bind_front(&ServerIncarnation::handle_notice, this)),
        cache_(*loop_, options.database.cache),
        database_(*loop_, cache_, options.database),
        progress_(*loop_) {}
  ServerIncarnation(const ServerIncarnation&) = delete;
  ServerIncarnation& operator=(const ServerIncarnation&) = delete;
  ~ServerIncarnation() { loop_.reset(); }

  // Returns false if the server was evicted first.
  bool serve_orders() {
    // The recovery handler runs from the start, since a cold start grants no lock before it has.
    exit_on_error(loop_->get_lock_queue().subscribe_membership(nullptr));
    loop_->spawn(run_database());
    while (!has_closed_ && loop_->run_iteration()) {
      if (is_accepting_orders_) {
        receive_orders();
      }
      send_messages(options_.socket, reports_);
    }
    for (const Order& order : running_orders_) {
      reports_.push_back({.type = ReportType::failed, .order = order});
    }
    send_messages(options_.socket, reports_);
    return has_closed_;
  }

 private:
  Task<> run_database() {
    co_await database_.open_database();
    send_report({.type = ReportType::ready, .incarnation = loop_->get_node().get_incarnation()});
    is_accepting_orders_ = true;
    loop_->watch_descriptor(options_.socket);
    while (is_accepting_orders_ || !running_orders_.empty() || !pending_recoveries_.empty()) {
      co_await progress_.wait();
    }
    co_await database_.close_database();
    has_closed_ = true;
  }

  void receive_orders() {
    for (const Order& order : receiver_.receive_messages(options_.socket)) {
      if (order.type == OrderType::get_statistics) {
        send_report({.type = ReportType::statistics,
                     .statistics = {cache_.get_statistics(), database_.get_checkpoint_count()}});
      } else {
        loop_->spawn(execute_order(order));
      }
    }
    if (receiver_.is_closed()) {
      is_accepting_orders_ = false;
      loop_->ignore_descriptor(options_.socket);
      progress_.notify_all();
    }
  }

  Task<> execute_order(Order order) {
    const auto entry = running_orders_.insert(running_orders_.end(), order);
    Task<TransactionResult> transaction = order.type == OrderType::alter_schema
                                              ? database_.alter_schema()
                                              : database_.sell_seats(order.booking);
    const TransactionResult result = co_await transaction;
    reports_.push_back({.type = kAnswerTypes.at(static_cast<std::size_t>(result.outcome)),
                        .order = order,
                        .deadlock_count = result.deadlock_count});
    running_orders_.erase(entry);
    if (!is_accepting_orders_) {
      progress_.notify_all();
    }
  }

  void handle_notice(const Event& event) {
    if (event.type == EventType::member_fenced) {
      send_report({.type = ReportType::server_fenced, .incarnation = event.incarnation});
    } else if (event.type == EventType::recovery_requested) {
      pending_recoveries_.push_back(event.incarnation);
      if (pending_recoveries_.size() == 1) {
        loop_->spawn(run_recoveries());
      }
    } else {
      cache_.handle_notice(event);
    }
  }

  Task<> run_recoveries() {
    for (; !pending_recoveries_.empty(); pending_recoveries_.pop_front()) {
      const interlock::Incarnation server = pending_recoveries_.front();
      const RecoveryResult result = co_await recover_server(*loop_, server, options_.database.test);
      send_report(
          {.type = ReportType::server_recovered, .incarnation = server, .recovery = result});
    }
    progress_.notify_all();
  }

  void send_report(const Report& report) const { ticketing::send_report(options_.socket, report); }

  const ServerOptions& options_;
  std::optional<EventLoop> loop_;  // Destroyed first, since it waits for the disk operations.
  PageCache cache_;
  Database database_;
  MessageReceiver<Order> receiver_;
  std::list<Order> running_orders_;
  std::vector<Report> reports_;
  bool is_accepting_orders_ = false;
  bool has_closed_ = false;
  std::deque<interlock::Incarnation> pending_recoveries_;
  Condition progress_;
};

// Returns whether the server should join again.
bool run_incarnation(const ServerOptions& options) {
  const TestOptions& test_options = options.database.test;
  interlock::Node node = require_value(interlock::Node::open(
      options.config_file, options.node, {.has_recovery_handler = !test_options.skips_recovery}));
  if (node.get_disk_size() < get_page_offset(kTickets.first_page + 1)) {
    throw StatusError({StatusCode::invalid_argument,
                       "disk.size must be at least " +
                           std::to_string(get_page_offset(kTickets.first_page + 1)) + " bytes"});
  }
  bool has_closed = false;
  test_options.on_node_change(&node);
  try {
    has_closed = ServerIncarnation(options, node).serve_orders();
  } catch (const StatusError& error) {
    exit_on_error({error.get_code(), error.what()});
  }
  test_options.on_node_change(nullptr);
  if (const interlock::NodeStatus status = node.get_status();
      status.state == interlock::NodeState::failed) {
    throw StatusError({StatusCode::io_error, status.reason});
  }
  return !has_closed;
}

}  // namespace

interlock::Status run_server(const ServerOptions& options) {
  if (options.node >= kMaxServerCount) {
    return {StatusCode::invalid_argument,
            "the node ID must be below " + std::to_string(kMaxServerCount)};
  }
  try {
    while (run_incarnation(options)) {
    }
    return {};
  } catch (const StatusError& error) {
    return {error.get_code(), error.what()};
  }
}

}  // namespace ticketing
