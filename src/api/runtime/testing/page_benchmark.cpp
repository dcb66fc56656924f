// The time from a request until the grant, when another node caches the lock in EX and gives it up
// on the blocking notice. Three nodes run in this process, and one thread polls the queues of both
// holders. Usage: page_benchmark [ROUND_TRIP_US...]. See journal/page-transfer.md.
#include <fmt/core.h>

#include <algorithm>
#include <interlock/interlock.hpp>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"
#include "runtime/fault_injection.hpp"

namespace interlock {
namespace {

using Clock = std::chrono::steady_clock;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr int kRunCount = 3;

enum class Transfer : std::uint8_t { none, grant, disk };

struct Variant {
  std::string_view name;
  Transfer transfer = Transfer::none;
  std::size_t page_size = 0;
  std::size_t move_count = 2000;
};
constexpr std::array kVariants{Variant{"lock alone"}, Variant{"8 KiB page", Transfer::grant, 8192},
                               Variant{"64 KiB page", Transfer::grant, kMaxPageSize},
                               Variant{"8 KiB by disk", Transfer::disk, 8192, 200}};

void require_success(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

class PageHolder {
 public:
  PageHolder(Node& node, std::string_view name, const Variant& variant)
      : node_(node),
        variant_(variant),
        page_(variant.page_size),
        lock_(*node.acquire(name, Mode::NL, {}, &queue_)) {}

  void request_page() {
    require_success(queue_.request_conversion(
        lock_.get_id(), Mode::EX,
        {.grant_data = variant_.transfer == Transfer::grant ? &grant_data_ : nullptr}, nullptr));
  }

  // Returns whether the page has arrived. `version` counts the moves.
  bool poll_queue(std::uint8_t version) {
    Event event;
    if (queue_.poll({&event, 1}, {}) == 0) {
      return false;
    }
    if (event.type == EventType::blocking) {
      pass_page(version);
    }
    if (event.type != EventType::granted || event.mode != Mode::EX) {
      return false;
    }
    if (variant_.transfer == Transfer::disk) {
      require_success(node_.read_disk(0, page_));
    }
    if (std::exchange(has_had_page_, true) && !page_.empty() &&
        page_.back() != std::byte{version}) {
      throw std::runtime_error(fmt::format("the page lacks version={}", version));
    }
    return true;
  }

 private:
  void pass_page(std::uint8_t version) {
    std::ranges::fill(page_, std::byte{version});
    if (variant_.transfer == Transfer::disk) {
      require_success(node_.write_disk(0, page_));
    }
    const ReleaseData data{.page = PageImage{page_, *node_.issue_commit_number()}};
    require_success(queue_.request_conversion(
        lock_.get_id(), Mode::NL,
        {.release_data = variant_.transfer == Transfer::grant ? &data : nullptr}, nullptr));
  }

  Node& node_;
  const Variant& variant_;
  std::vector<std::byte> page_;
  GrantData grant_data_{page_};
  CompletionQueue queue_ = *node_.create_queue();
  Lock lock_;
  bool has_had_page_ = false;
};

// Returns the sorted times. Node 0 is the master.
std::vector<double> measure_moves(std::vector<Node>& nodes, std::string_view name,
                                  const Variant& variant) {
  std::array<PageHolder, 2> holders{{{nodes[1], name, variant}, {nodes[2], name, variant}}};
  std::vector<double> times;
  for (std::size_t move = 0; move < variant.move_count; ++move) {
    const Clock::time_point start_time = Clock::now();
    holders[move % 2].request_page();
    while (!holders[move % 2].poll_queue(move)) {
      holders[1 - move % 2].poll_queue(move);
    }
    times.push_back(Microseconds(Clock::now() - start_time).count());
  }
  require_success(nodes[0].confirm_page_written(name, UINT64_MAX));
  std::ranges::sort(times);
  return times;
}

// A query of node 0, which is one round trip and one pass through the session.
double measure_query(Node& node) {
  std::vector<double> times(2000);
  for (double& time : times) {
    const Clock::time_point start_time = Clock::now();
    require_success(node.locate("@0/query").get_status());
    time = Microseconds(Clock::now() - start_time).count();
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void run_benchmark(const std::vector<int>& round_trips) {
  const posix::TemporaryDirectory directory;
  const std::filesystem::path config_file = get_config_file(directory.get_path());
  require_success(prepare_local_cluster(directory.get_path(), 3).get_status());
  const ChildProcess disk = *start_disk(config_file, directory.get_path() / "disk.log");
  std::vector<Node> nodes;
  nodes.reserve(3);
  for (NodeId id = 0; id < 3; ++id) {
    nodes.push_back(*Node::open(config_file, id));
  }
  int name_count = 0;
  for (const int round_trip_us : round_trips) {
    for (Node& node : nodes) {
      set_send_delay(node, std::chrono::nanoseconds(round_trip_us * 500L));
    }
    for (int run = 0; run < kRunCount; ++run) {
      fmt::print("added_round_trip_us={} {:<14} p50_us={:.0f}\n", round_trip_us, "one query",
                 measure_query(nodes[1]));
      for (const Variant& variant : kVariants) {
        const std::vector<double> times =
            measure_moves(nodes, fmt::format("@0/page/{}", ++name_count), variant);
        fmt::print("added_round_trip_us={} {:<14} p50_us={:.0f} p99_us={:.0f}\n", round_trip_us,
                   variant.name, times[times.size() / 2], times[times.size() * 99 / 100]);
      }
    }
  }
}

}  // namespace
}  // namespace interlock

int main(int argc, char** argv) try {
  std::vector<int> round_trips;
  for (const char* const argument : std::span(argv, argc).subspan(1)) {
    round_trips.push_back(std::stoi(argument));
  }
  interlock::run_benchmark(round_trips.empty() ? std::vector{0} : round_trips);
} catch (const std::exception& error) {
  fmt::print(stderr, "page_benchmark: {}\n", error.what());
  return 1;
}
