// A cache of one disk page, kept coherent by blocking notices and the value block.
//
// The cache keeps PR on the page, so a hit costs no message. On a blocking notice it converts down
// to NL, which keeps the value block alive. The value block holds the page's version, so a cache
// that regains PR reads the disk only if the page has really changed.
#include <mutex>
#include <thread>

#include "example_main.hpp"

namespace {

using namespace interlock;

// The version is on the disk too, since the value block may be lost.
struct Page {
  std::uint64_t version = 0;
  std::uint64_t fare = 0;
};

// Thread-safe.
class FareCache {
 public:
  explicit FareCache(Node& node)
      : node_(node),
        notices_(get_or_exit(node.create_queue())),
        lock_(get_or_exit(node.acquire("page/fare", Mode::NL, {}, &notices_))),
        notice_thread_([this](const std::stop_token& stop_token) { handle_notices(stop_token); }) {}

  void print_fare() {
    const std::lock_guard guard(mutex_);
    // Without a valid lease, the lock may be lost although no event has said so yet.
    const char* source = mode_ == Mode::PR && node_.is_lease_valid() ? "cache"
                         : load_page(Mode::PR)                       ? "disk"
                                                                     : "revalidated cache";
    std::cout << "fare " << page_.fare << " from " << source << '\n';
  }

  void set_fare(std::uint64_t fare) {
    const std::lock_guard guard(mutex_);
    // Two converters from PR to EX would deadlock. Two from NL just take turns.
    convert_lock(Mode::NL);
    load_page(Mode::EX);
    if (fare != page_.fare) {
      page_ = {page_.version + 1, fare};
      exit_on_error(node_.write_disk(0, std::as_bytes(std::span(&page_, 1))));
    }
    exit_on_error(node_.set_value(lock_.get_id(), std::to_string(page_.version)));
    convert_lock(Mode::PR);  // Writes the value block.
  }

 private:
  void convert_lock(Mode mode) {
    exit_on_error(node_.convert(lock_.get_id(), mode));
    mode_ = mode;
  }

  // Returns whether it had to read the disk.
  bool load_page(Mode mode) {
    convert_lock(mode);
    const ValueBlock value = get_or_exit(node_.get_value(lock_.get_id()));
    if (value.is_valid && value.get_bytes() == std::to_string(page_.version)) {
      return false;
    }
    exit_on_error(node_.read_disk(0, std::as_writable_bytes(std::span(&page_, 1))));
    return true;
  }

  void handle_notices(const std::stop_token& stop_token) {
    const std::stop_callback wake_on_stop(stop_token, [this] { notices_.wake(); });
    while (!stop_token.stop_requested()) {
      Event event;
      if (notices_.poll({&event, 1}, std::chrono::hours(1)) == 1 &&
          event.type == EventType::blocking) {
        const std::lock_guard guard(mutex_);
        convert_lock(Mode::NL);
      }
    }
  }

  Node& node_;
  CompletionQueue notices_;
  Lock lock_;
  std::mutex mutex_;
  Mode mode_ = Mode::NL;
  Page page_;
  std::jthread notice_thread_;
};

void share_fare(Node& first_node, Node& second_node) {
  FareCache writer(first_node);
  FareCache reader(second_node);
  writer.set_fare(100);
  reader.print_fare();
  reader.print_fare();
  writer.set_fare(120);
  reader.print_fare();
  writer.set_fare(120);
  reader.print_fare();
}

}  // namespace

int main(int argument_count, char** arguments) {
  return run_example(argument_count, arguments, share_fare);
}
