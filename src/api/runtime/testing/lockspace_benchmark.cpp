// The lock time of bookings in the default lockspace, alone and while another client floods the
// same node. Usage: lockspace_benchmark [attached|socket] [NODE_COUNT] [SECONDS_PER_PHASE]. See
// journal/lockspace-fair-share.md.
#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <boost/asio.hpp>
#include <cmath>
#include <interlock/interlock.hpp>
#include <random>
#include <thread>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kRunCount = 3;
constexpr int kLocksPerBooking = 10;
constexpr auto kMeanBookingInterval = 2ms;
constexpr std::size_t kFloodBatchSize = 1024;
constexpr std::size_t kQuota = 200'000;

enum class Flood : std::uint8_t {
  none,
  requests,  // Takes batches of new locks as fast as it can, and ends each batch's transaction.
  quota,     // Holds its whole quota, and goes on requesting.
  reports,   // Takes its whole quota in one transaction, ends that, and begins again.
};

struct Phase {
  std::string_view name;
  Flood flood = Flood::none;
  std::string lockspace;
};

template <typename Value>
Value require_value(Result<Value> result) {
  if (!result.is_ok()) {
    throw std::runtime_error(result.get_status().get_message());
  }
  return *std::move(result);
}

// One transaction at a time.
class Session {
 public:
  virtual ~Session() = default;
  // Requests `names` in EX at once, and returns the number of refusals.
  virtual std::size_t request_locks(std::span<const std::string> names) = 0;
  virtual void end_transaction() = 0;
};

class AttachedSession final : public Session {
 public:
  AttachedSession(const std::filesystem::path& socket_file, std::string_view lockspace)
      : node_(require_value(Node::attach(socket_file, lockspace))) {}

  std::size_t request_locks(std::span<const std::string> names) override {
    std::size_t pending_count = 0;
    for (const std::string& name : names) {
      pending_count += queue_.request_lock(&transaction_, name, Mode::EX, {}, nullptr).is_ok();
    }
    std::size_t grant_count = 0;
    while (pending_count != 0) {
      for (const Event& event : std::span(events_).first(queue_.poll(events_, 1s))) {
        grant_count += event.type == EventType::granted;
        pending_count -= event.type == EventType::granted || event.type == EventType::failed;
      }
    }
    return names.size() - grant_count;
  }
  void end_transaction() override {
    static_cast<void>(transaction_.end());
    transaction_ = require_value(node_.begin_transaction());
  }

 private:
  Node node_;
  CompletionQueue queue_ = require_value(node_.create_queue());
  Transaction transaction_ = require_value(node_.begin_transaction());
  std::array<Event, 256> events_;
};

class SocketSession final : public Session {
 public:
  SocketSession(const std::filesystem::path& socket_file, std::string_view lockspace) {
    socket_.connect(socket_file.native());
    run_commands(fmt::format("SELECT {}\r\n", lockspace), 1);
  }

  std::size_t request_locks(std::span<const std::string> names) override {
    std::string commands;
    for (const std::string& name : names) {
      commands += fmt::format("LOCK {} EX\r\n", name);
    }
    return run_commands(commands, names.size());
  }
  void end_transaction() override { run_commands("TXN.END\r\n", 1); }

 private:
  // Each reply is one line. Returns the number of errors.
  std::size_t run_commands(const std::string& commands, std::size_t count) {
    boost::asio::write(socket_, boost::asio::buffer(commands));
    std::size_t error_count = 0;
    for (; count != 0; --count) {
      const std::size_t size = boost::asio::read_until(socket_, input_, '\n');
      error_count += input_.sgetc() == '-';
      input_.consume(size);
    }
    return error_count;
  }

  boost::asio::io_context context_;
  boost::asio::local::stream_protocol::socket socket_{context_};
  boost::asio::streambuf input_;
};

using SessionFactory = std::function<std::unique_ptr<Session>(std::string_view lockspace)>;

// Counts its requests in `request_count`.
void run_flood(Session& session, Flood flood, std::atomic<std::uint64_t>& request_count,
               const std::stop_token& stop_token) {
  // The subject is the nodes' division of their time, and not the kernel's of a shared CPU.
  const sched_param parameter{};
  sched_setscheduler(0, SCHED_IDLE, &parameter);
  static std::uint64_t last_number = 0;
  std::vector<std::string> names(kFloodBatchSize);
  while (!stop_token.stop_requested()) {
    std::ranges::generate(names, [] { return fmt::format("report/{}", ++last_number); });
    const std::size_t refusal_count = session.request_locks(names);
    request_count += names.size();
    if (flood == Flood::requests || (flood == Flood::reports && refusal_count != 0)) {
      session.end_transaction();
    }
  }
  session.end_transaction();
}

struct PhaseResult {
  double p50_us = 0;
  double p99_us = 0;
  std::size_t refusal_count = 0;
  double flood_rate = 0;
};

PhaseResult run_phase(const SessionFactory& open_session, const Phase& phase,
                      Clock::duration duration) {
  static std::mt19937_64 random(std::random_device{}());
  const std::unique_ptr<Session> booking_session = open_session("default");
  std::atomic<std::uint64_t> flood_count = 0;
  std::jthread flood_thread;
  if (phase.flood != Flood::none) {
    flood_thread = std::jthread([&](const std::stop_token& stop_token) {
      run_flood(*open_session(phase.lockspace), phase.flood, flood_count, stop_token);
    });
  }
  while (phase.flood == Flood::quota && flood_count <= kQuota) {
    std::this_thread::sleep_for(10ms);
  }
  std::this_thread::sleep_for(phase.flood == Flood::none ? 1200ms : 200ms);
  PhaseResult result;
  std::vector<double> lock_times_us;
  const std::uint64_t initial_flood_count = flood_count;
  for (const Clock::time_point end_time = Clock::now() + duration; Clock::now() < end_time;) {
    std::this_thread::sleep_for(std::exponential_distribution<>()(random) * kMeanBookingInterval);
    const Clock::time_point start_time = Clock::now();
    for (int index = 0; index < kLocksPerBooking; ++index) {
      // A log-uniform number has the frequencies of Zipf 1.
      const auto seat = std::lround(std::pow(1e6, std::uniform_real_distribution<>()(random)));
      result.refusal_count +=
          booking_session->request_locks(std::array{fmt::format("seat/{}/{}", index, seat)});
    }
    lock_times_us.push_back((Clock::now() - start_time) / 1.0us);
    booking_session->end_transaction();
  }
  result.flood_rate = (flood_count - initial_flood_count) / (duration / 1.0s);
  std::ranges::sort(lock_times_us);
  result.p50_us = lock_times_us[lock_times_us.size() / 2];
  result.p99_us = lock_times_us[lock_times_us.size() * 99 / 100];
  return result;
}

void run_benchmark(bool uses_socket, std::size_t node_count, Clock::duration duration) {
  const posix::TemporaryDirectory directory;
  const std::filesystem::path config_file = get_config_file(directory.get_path());
  const std::filesystem::path log_file = directory.get_path() / "log";
  const ClusterConfig config =
      require_value(prepare_local_cluster(directory.get_path(), node_count));
  const ChildProcess disk = require_value(start_disk(config_file, log_file));
  std::vector<ChildProcess> nodes;
  nodes.reserve(node_count);
  for (NodeId node = 0; node < node_count; ++node) {
    nodes.push_back(require_value(start_node(config_file, node, log_file)));
  }
  const std::filesystem::path& socket_file = config.nodes[0].socket_file;
  const auto has_formed = [&] {
    const Result<Node> node = Node::attach(socket_file);
    return node.is_ok() && node->get_membership().members.size() == node_count;
  };
  while (!has_formed()) {
    std::this_thread::sleep_for(100ms);
  }
  if (require_value(ChildProcess::spawn({{get_interlock_program(), "lockspace", "create", "reports",
                                          "--users", "all", "--max-lock-count",
                                          std::to_string(kQuota), "--config", config_file},
                                         log_file}))
          .wait_for_exit(60s) != 0) {
    throw std::runtime_error("`interlock lockspace create` failed");
  }
  const SessionFactory open_session = [&](std::string_view lockspace) -> std::unique_ptr<Session> {
    if (uses_socket) {
      return std::make_unique<SocketSession>(socket_file, lockspace);
    }
    return std::make_unique<AttachedSession>(socket_file, lockspace);
  };
  const std::vector<Phase> phases{{"alone"},
                                  {"requests, same lockspace", Flood::requests, "default"},
                                  {"requests", Flood::requests, "reports"},
                                  {"at its quota", Flood::quota, "reports"},
                                  {"large reports", Flood::reports, "reports"}};
  std::vector<std::string> lines(phases.size());
  for (int run = 0; run < kRunCount; ++run) {
    for (std::size_t index = 0; index < phases.size(); ++index) {
      const PhaseResult result = run_phase(open_session, phases[index], duration);
      lines[index] += fmt::format(" | {:5.0f} {:6.0f} {:2} {:5.0f}", result.p50_us, result.p99_us,
                                  result.refusal_count, result.flood_rate / 1000);
    }
  }
  fmt::print("Each run: the bookings' p50 and p99 in us, their refusals, and the flood's 1000/s\n");
  for (std::size_t index = 0; index < phases.size(); ++index) {
    fmt::print("{:24}{}\n", phases[index].name, lines[index]);
  }
  stop_processes(nodes);
}

}  // namespace
}  // namespace interlock

int main(int argument_count, char** arguments) try {
  const std::vector<std::string> options(arguments + 1, arguments + argument_count);
  interlock::run_benchmark(!options.empty() && options[0] == "socket",
                           options.size() > 1 ? std::stoul(options[1]) : 3,
                           std::chrono::seconds(options.size() > 2 ? std::stoul(options[2]) : 4));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "lockspace_benchmark: {}\n", error.what());
  return 1;
}
