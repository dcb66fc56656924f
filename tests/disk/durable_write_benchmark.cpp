// Measures durable random writes of 8 KiB for 2 s, through a node or on a plain NBD server.
// durable_write_benchmark.py runs it.
//
//   durable_write_benchmark node CONFIG_FILE DEPTH
//   durable_write_benchmark nbd URI DEPTH [STATE_FILE]
//
// With STATE_FILE, each write is followed by an fdatasync() of a local file. That is the least that
// any client must do to notice a rollback of the write after a power loss.
#include <fcntl.h>
#include <libnbd.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <functional>
#include <future>
#include <interlock/interlock.hpp>
#include <random>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Latencies = std::vector<Clock::duration>;

constexpr std::uint64_t kRegionSize = 64 << 20;
constexpr std::size_t kBlockSize = 8192;
constexpr Clock::duration kDuration = 2s;

void require_success(bool is_successful, const char* action) {
  if (!is_successful) {
    throw std::runtime_error(std::string(action) + " failed");
  }
}

std::uint64_t draw_offset(std::mt19937_64& random) {
  return random() % (kRegionSize / kBlockSize) * kBlockSize;
}

Latencies write_through_node(const char* config_file, std::size_t depth) {
  interlock::Node node = *interlock::Node::open(config_file, 0);
  interlock::CompletionQueue queue = *node.create_queue();
  require_success(node.flush_disk().is_ok(), "the first flush");
  const std::vector block(kBlockSize, std::byte{7});
  std::mt19937_64 random(std::random_device{}());
  std::vector<Clock::time_point> start_times(depth);
  const auto start_write = [&](Clock::time_point& start_time) {
    start_time = Clock::now();
    require_success(queue.write_disk(draw_offset(random), block, true, &start_time).is_ok(),
                    "a submission");
  };
  const Clock::time_point deadline = Clock::now() + kDuration;
  std::ranges::for_each(start_times, start_write);
  Latencies latencies;
  std::vector<interlock::Event> events(depth);
  for (std::size_t pending_count = depth; pending_count != 0;) {
    for (const interlock::Event& event : std::span(events).first(queue.poll(events, 1s))) {
      require_success(event.status == interlock::StatusCode::ok, "a write");
      auto& start_time = *static_cast<Clock::time_point*>(event.context);
      latencies.push_back(Clock::now() - start_time);
      if (Clock::now() < deadline) {
        start_write(start_time);
      } else {
        --pending_count;
      }
    }
  }
  return latencies;
}

// Sends a write and then a flush, as fio does.
Latencies write_on_connection(const char* uri, int state_file) {
  const std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle(nbd_create(), nbd_close);
  nbd_set_uri_allow_local_file(handle.get(), true);
  require_success(nbd_connect_uri(handle.get(), uri) == 0, "the connection");
  const std::vector block(kBlockSize, std::byte{7});
  std::mt19937_64 random(std::random_device{}());
  Latencies latencies;
  for (const Clock::time_point deadline = Clock::now() + kDuration; Clock::now() < deadline;) {
    const Clock::time_point start_time = Clock::now();
    require_success(
        nbd_pwrite(handle.get(), block.data(), kBlockSize, draw_offset(random), 0) == 0 &&
            nbd_flush(handle.get(), 0) == 0,
        "a write");
    require_success(state_file < 0 || (::pwrite(state_file, block.data(), 1, 0) == 1 &&
                                       ::fdatasync(state_file) == 0),
                    "a write of the state file");
    latencies.push_back(Clock::now() - start_time);
  }
  nbd_shutdown(handle.get(), 0);
  return latencies;
}

Latencies write_on_server(const char* uri, std::size_t depth, const char* state_path) {
  const int state_file = state_path == nullptr ? -1 : ::open(state_path, O_WRONLY | O_CREAT, 0600);
  require_success(state_path == nullptr || state_file >= 0, "opening the state file");
  std::vector<std::future<Latencies>> connections(depth);
  std::ranges::generate(connections, [=] {
    return std::async(std::launch::async, write_on_connection, uri, state_file);
  });
  Latencies latencies;
  for (std::future<Latencies>& connection : connections) {
    std::ranges::copy(connection.get(), std::back_inserter(latencies));
  }
  return latencies;
}

}  // namespace

int main(int argument_count, char** arguments) try {
  require_success(argument_count == 4 || argument_count == 5, "reading the arguments");
  const std::size_t depth = std::stoul(arguments[3]);
  Latencies latencies = std::string_view(arguments[1]) == "node"
                            ? write_through_node(arguments[2], depth)
                            : write_on_server(arguments[2], depth, arguments[4]);
  std::ranges::sort(latencies);
  std::printf("iops=%.0Lf p10_us=%.0Lf p50_us=%.0Lf p99_us=%.0Lf\n",
              static_cast<double>(latencies.size()) / (kDuration / 1.0s),
              latencies[latencies.size() / 10] / 1.0us, latencies[latencies.size() / 2] / 1.0us,
              latencies[latencies.size() * 99 / 100] / 1.0us);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
