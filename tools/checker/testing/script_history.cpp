#include "checker/testing/script_history.hpp"

#include <algorithm>
#include <map>
#include <sstream>

#include "base/check.hpp"
#include "history/history_writer.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::checker {
namespace {

using history::Ending;
using history::HistoryWriter;

// In the order of history::FaultAction.
constexpr std::array<std::string_view, 8> kFaultVerbs = {
    "kill", "restart", "pause", "resume", "isolate", "heal", "stop_disk", "start_disk"};

template <typename Value>
Value read_field(std::istream& line) {
  Value value{};
  line >> value;
  INTERLOCK_CHECK(!line.fail(), "a script line lacks a field");
  return value;
}

Mode read_mode(std::istream& line) {
  const std::optional<Mode> mode = parse_mode(read_field<std::string>(line));
  if (!mode) {
    fail_check(__FILE__, __LINE__, "mode", "a script line has an unknown mode");
  }
  return *mode;
}

StatusCode read_status(std::istream& line) {
  const auto name = read_field<std::string>(line);
  auto code = StatusCode::ok;
  while (get_status_code_name(code) != name) {
    INTERLOCK_CHECK(code != StatusCode::io_error, "unknown status {}", name);
    code = static_cast<StatusCode>(static_cast<int>(code) + 1);
  }
  return code;
}

void write_lock_line(HistoryWriter& writer, MonotonicTime time, NodeId node, std::string_view verb,
                     std::istream& line) {
  const LockId lock{read_field<std::uint64_t>(line)};
  if (verb == "request" || verb == "hold" || verb == "wait") {
    const Mode mode = read_mode(line);
    const auto name = read_field<std::string>(line);
    std::uint64_t transaction = node;
    line >> transaction;
    const std::size_t range_index = name.find('#');
    history::KeySet keys = 0;
    if (range_index != name.npos) {
      keys = history::make_key_set(std::stoi(name.substr(range_index + 1)),
                                   std::stoi(name.substr(name.rfind(':') + 1)));
    }
    writer.record_request(time, lock, {1, transaction}, name.substr(0, range_index), mode, keys);
    if (verb == "hold") {
      writer.record_granted(time, lock, mode);
    } else if (verb == "wait") {
      writer.record_queued(time, lock);
    }
  } else if (verb == "convert") {
    writer.record_conversion(time, lock, read_mode(line));
  } else if (verb == "queued") {
    writer.record_queued(time, lock);
  } else if (verb == "granted") {
    writer.record_granted(time, lock, read_mode(line));
  } else if (verb == "thrashing") {
    writer.record_failed(time, lock, StatusCode::retryable, RetryCause::thrashing);
  } else if (verb == "failed") {
    writer.record_failed(time, lock, read_status(line));
  } else {
    INTERLOCK_CHECK(verb == "release", "unknown verb {}", verb);
    writer.record_release(time, lock);
  }
}

class ScriptWriter {
 public:
  explicit ScriptWriter(const std::filesystem::path& directory)
      : directory_(directory), faults_(*HistoryWriter::create_for_faults(directory)) {}

  void write_line(std::istream& line) {
    const MonotonicTime time(std::chrono::milliseconds(read_field<std::int64_t>(line)));
    const auto node = read_field<NodeId>(line);
    const auto verb = read_field<std::string>(line);
    last_time_ = std::max(last_time_, time);
    const auto* const fault = std::find(kFaultVerbs.begin(), kFaultVerbs.end(), verb);
    if (fault != kFaultVerbs.end()) {
      faults_.record_fault(time, static_cast<history::FaultAction>(fault - kFaultVerbs.begin()),
                           node);
    } else if (verb == "drained") {
      get_writer(node).record_drained(time);
    } else if (verb == "fence") {
      get_writer(node).record_fence(time, {read_field<NodeId>(line), 1});
    } else if (verb == "blocking") {
      get_writer(node, {.has_blocking_calls = true});
    } else if (verb == "ordered") {
      get_writer(node, {.has_ordered_calls = true});
    } else if (verb == "recovery") {
      get_writer(node).record_recovery(time, {read_field<NodeId>(line), 1});
    } else if (verb == "rebuild") {
      get_writer(node).record_event(time, {.type = EventType::rebuild_completed});
    } else if (verb == "crash") {
      writers_.erase(node);
    } else if (verb == "close" || verb == "finish") {
      close_file(node, time, verb == "close" ? Ending::abandoned : Ending::outcomes_received);
    } else {
      write_lock_line(get_writer(node), time, node, verb, line);
    }
  }

  void close_remaining_files() {
    while (!writers_.empty()) {
      close_file(writers_.begin()->first, last_time_ + std::chrono::milliseconds(1),
                 Ending::abandoned);
    }
  }

 private:
  HistoryWriter& get_writer(NodeId node, history::WriterOptions options = {}) {
    options.ring_size = 65536;
    if (!writers_.contains(node)) {
      writers_.emplace(node, *HistoryWriter::create(directory_, {node, 1}, options));
    }
    return writers_.at(node);
  }

  void close_file(NodeId node, MonotonicTime time, Ending ending) {
    const Status status = get_writer(node).close(time, ending);
    INTERLOCK_CHECK(status.is_ok(), "{}", status.get_message());
    writers_.erase(node);
  }

  std::filesystem::path directory_;
  HistoryWriter faults_;
  std::map<NodeId, HistoryWriter> writers_;
  MonotonicTime last_time_;
};

void write_script(const std::filesystem::path& directory, std::string_view script) {
  ScriptWriter writer(directory);
  std::istringstream lines{std::string(script)};
  for (std::string text; std::getline(lines >> std::ws, text);) {
    std::istringstream line(text);
    writer.write_line(line);
  }
  writer.close_remaining_files();
}

}  // namespace

CheckReport check_script(std::string_view script, const CheckOptions& options) {
  const posix::TemporaryDirectory directory;
  write_script(directory.get_path(), script);
  const Result<CheckReport> report = check_history(directory.get_path(), options);
  INTERLOCK_CHECK(report.is_ok(), "{}", report.get_status().get_message());
  return *report;
}

}  // namespace interlock::checker
