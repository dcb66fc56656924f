// Kills attached processes at random moments while they update rows, and checks what the others
// see.
//
// Usage: kill_attached_processes KILL_COUNT ROW_MODE SOCKET_FILE...
// ROW_MODE is EX; a weaker mode shows that the checks can fail. The exit status is 1 after a
// violation.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <interlock/interlock.hpp>
#include <random>
#include <thread>

namespace {

using namespace interlock;
using namespace std::chrono_literals;

constexpr std::size_t kProcessCount = 12;
constexpr std::size_t kThreadsPerProcess = 2;
constexpr std::size_t kRowCount = 16;

// Counts the processes from 1.
using ProcessNumber = std::uint64_t;

struct Row {
  std::atomic<ProcessNumber> writer;  // Not 0 during an update, and after one that was killed.
  std::atomic<std::uint64_t> version;
};

struct SharedState {
  bool is_alive(ProcessNumber process) const {
    return process != 0 &&
           std::find(processes.begin(), processes.end(), process) != processes.end();
  }

  std::array<std::atomic<ProcessNumber>, kProcessCount> processes;  // Replaced before each kill.
  std::array<std::atomic<ProcessNumber>, kProcessCount * kThreadsPerProcess> table_holders;
  std::array<Row, kRowCount> rows;
  std::atomic<std::uint64_t> commit_count;
  std::atomic<std::uint64_t> interrupted_update_count;
};

void require_condition(bool condition, const std::string& violation) {
  if (!condition) {
    std::fprintf(stderr, "violation: %s\n", violation.c_str());
    ::_exit(1);
  }
}

// Returns false for the retryable error, and ends the process for any other.
bool check_status(const Status& status) {
  require_condition(status.is_ok() || status.get_code() == StatusCode::retryable,
                    status.get_message());
  return status.is_ok();
}

// One thread of an attached process.
class Session {
 public:
  Session(SharedState& shared, Node& node, ProcessNumber process, std::size_t index, Mode row_mode)
      : shared_(shared), node_(node), process_(process), index_(index), row_mode_(row_mode) {}

  void run_transaction() {
    Transaction transaction = *node_.begin_transaction();
    const bool is_ddl = random_() % 2000 == 0;
    if (!check_status(transaction.acquire("table", is_ddl ? Mode::EX : Mode::CW).get_status())) {
      return;
    }
    if (is_ddl) {
      for (const auto& holder : shared_.table_holders) {
        require_condition(!shared_.is_alive(holder), "the table is held in EX and CW");
      }
    } else {
      shared_.table_holders.at(index_) = process_;
      update_row(transaction, random_() % kRowCount);
      shared_.table_holders.at(index_) = 0;
    }
    check_status(transaction.end());
    ++shared_.commit_count;
  }

 private:
  void update_row(Transaction& transaction, std::size_t row_index) {
    const Result<LockId> lock = transaction.acquire("row/" + std::to_string(row_index), row_mode_);
    if (!check_status(lock.get_status())) {
      return;
    }
    Row& row = shared_.rows.at(row_index);
    const ProcessNumber previous_writer = row.writer.exchange(process_);
    require_condition(!shared_.is_alive(previous_writer), "a row has two writers");
    shared_.interrupted_update_count += previous_writer != 0 ? 1 : 0;
    const ValueBlock value = *node_.get_value(*lock);
    const std::uint64_t old_version = row.version++;
    if (row_mode_ == Mode::EX) {
      require_condition(!value.is_valid || previous_writer == 0,
                        "a killed writer left a valid value");
      require_condition(
          !value.is_valid || old_version == 0 || value.get_bytes() == std::to_string(old_version),
          "a valid value is stale");
      check_status(node_.set_value(*lock, std::to_string(old_version + 1)));
    }
    if (random_() % 4 == 0) {
      write_version(row_index * sizeof(old_version), old_version + 1);
    }
    row.writer = 0;
  }

  void write_version(std::uint64_t offset, std::uint64_t version) {
    check_status(queue_.write_disk(offset, std::as_bytes(std::span(&version, 1)), false, nullptr));
    Event event;
    require_condition(queue_.poll({&event, 1}, 60s) == 1 && event.status == StatusCode::ok,
                      "a write failed");
    std::uint64_t stored_version = 0;
    check_status(node_.read_disk(offset, std::as_writable_bytes(std::span(&stored_version, 1))));
    require_condition(stored_version == version, "a row has two writers on the disk");
  }

  SharedState& shared_;
  Node& node_;
  ProcessNumber process_;
  std::size_t index_;
  Mode row_mode_;
  CompletionQueue queue_ = *node_.create_queue();
  std::mt19937_64 random_{std::random_device()()};
};

[[noreturn]] void run_process(SharedState& shared, ProcessNumber process, std::size_t slot,
                              const char* socket_file, Mode row_mode) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  Result<Node> node = Node::attach(socket_file);
  require_condition(node.is_ok(), node.get_status().get_message());
  const auto run_session = [&](std::size_t thread_index) {
    Session session(shared, *node, process, slot * kThreadsPerProcess + thread_index, row_mode);
    while (true) {
      session.run_transaction();
    }
  };
  for (std::size_t index = 1; index < kThreadsPerProcess; ++index) {
    std::thread(run_session, index).detach();
  }
  run_session(0);
  std::abort();
}

void kill_process(pid_t process_id) {
  int status = 0;
  ::kill(process_id, SIGKILL);
  ::waitpid(process_id, &status, 0);
  require_condition(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL,
                    "a process ended by itself");
}

}  // namespace

int main(int argc, char** argv) try {
  require_condition(argc >= 4, "usage: kill_attached_processes KILL_COUNT ROW_MODE SOCKET_FILE...");
  const ProcessNumber kill_count = std::stoull(argv[1]);
  const std::span<char*> socket_files(argv + 3, argv + argc);
  auto& shared = *static_cast<SharedState*>(::mmap(
      nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::array<pid_t, kProcessCount> process_ids{};
  std::mt19937_64 random(1);
  for (ProcessNumber process = 1; process <= kill_count; ++process) {
    const std::size_t slot = random() % kProcessCount;
    shared.processes.at(slot) = process;
    if (process_ids.at(slot) != 0) {
      kill_process(process_ids.at(slot));
    }
    process_ids.at(slot) = ::fork();
    require_condition(process_ids.at(slot) >= 0, "fork failed");
    if (process_ids.at(slot) == 0) {
      run_process(shared, process, slot, socket_files[process % socket_files.size()],
                  parse_mode(argv[2]).value_or(Mode::EX));
    }
    // Progress paces the kills, so a leaked lock ends the run, and a slow machine changes nothing.
    const std::uint64_t next_commit_count = shared.commit_count + random() % 40;
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (shared.commit_count < next_commit_count) {
      require_condition(std::chrono::steady_clock::now() < deadline, "no transaction commits");
      require_condition(::waitpid(-1, nullptr, WNOHANG) == 0, "a process ended by itself");
      std::this_thread::sleep_for(std::chrono::microseconds(random() % 300));
    }
  }
  std::ranges::fill(shared.processes, 0);
  for (const pid_t process_id : process_ids) {
    if (process_id != 0) {
      kill_process(process_id);
    }
  }
  std::printf("commit_count=%lu interrupted_update_count=%lu\n", shared.commit_count.load(),
              shared.interrupted_update_count.load());
} catch (const std::exception& error) {
  require_condition(false, error.what());
}
