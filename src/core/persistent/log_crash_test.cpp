// Crashes the lock log's writer at every step of random runs, and compares what a reader then finds
// with the states that the writer went through.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "persistent/testing/logged_table.hpp"

namespace interlock {
namespace {

constexpr LogLayout kCrashLayout{.partition_count = 2, .ring_size = 96 << 10, .slot_size = 1 << 20};
constexpr std::uint32_t kCrashPartition = 1;

enum class DeviceFault : std::uint8_t { none, acknowledges_early, ignores_flush, drops_fillers };

struct CrashOptions {
  std::uint64_t seed = 0;
  bool reserves_space = true;
  std::uint32_t key_count = 40;
  std::size_t max_value_size = 300;
  int step_count = 1500;
  DeviceFault fault = DeviceFault::none;
};

class CrashRun {
 public:
  explicit CrashRun(const CrashOptions& options) : options_(options), random_(options.seed) {}

  // Returns the first violation, or an empty string.
  std::string run_steps() {
    restart_writer();
    for (int step = 0; step < options_.step_count; ++step) {
      run_step();
      MemoryLogDevice crashed = make_crashed_device();
      if (const std::string violation = verify_recovery(crashed); !violation.empty()) {
        return fmt::format("step {}: {}", step, violation);
      }
      // Also soon after a restart, so that the opening writes are interrupted.
      if (random_() % (writer_->get_durable_sequence() == 0 ? 60 : 300) == 0) {
        device_ = std::move(crashed);
        restart_writer();
      }
    }
    while (writer_->get_durable_sequence() != writer_->get_appended_sequence()) {
      if (outbox_.requests.empty() && writer_->get_next_deadline() == kNever) {
        return "the writer is idle, but a record is not durable";
      }
      run_slice();
      answer_request();
    }
    return {};
  }

  LogWriterStatistics get_statistics() const {
    const LogWriterStatistics& current = writer_->get_statistics();
    return {totals_.batch_count + current.batch_count,
            totals_.checkpoint_count + current.checkpoint_count,
            totals_.blocking_checkpoint_count + current.blocking_checkpoint_count};
  }

 private:
  void restart_writer() {
    if (writer_) {
      totals_ = get_statistics();
    }
    table_ = {};
    table_.set_items_per_slice(1 + random_() % options_.key_count);
    outbox_.requests.clear();
    writer_.emplace(*load_table(kCrashLayout, kCrashPartition, device_, table_), outbox_, table_);
    durable_table_ = table_;
    undurable_records_.clear();
  }

  void run_step() {
    const std::uint64_t choice = random_() % 100;
    if (choice < 25) {
      append_record(random_() % 150 == 0 ? 800 : 1 + random_() % 6);
    } else if (choice < 60) {
      run_slice();
    } else if (choice < 62 && options_.reserves_space) {
      writer_->reserve_space(random_() % (100 << 10));
    } else if (choice < 99) {
      answer_request();
    } else {
      writer_->request_checkpoint();
    }
  }

  void append_record(std::size_t change_count) {
    TableRecord record(change_count);
    for (TableChange& change : record) {
      change.key = random_() % options_.key_count;
      if (random_() % 4 != 0) {
        change.value = fmt::format("{:>{}}", random_(), 1 + random_() % options_.max_value_size);
      }
    }
    table_.apply_record(record);
    writer_->append_record(encode(record));
    undurable_records_.push_back(std::move(record));
  }

  void run_slice() {
    now_ += std::chrono::milliseconds(20);
    if (writer_->get_next_deadline() <= now_) {
      writer_->run_slice(now_);
    }
  }

  void answer_request() {
    if (outbox_.requests.empty()) {
      return;
    }
    std::swap(outbox_.requests[random_() % outbox_.requests.size()], outbox_.requests.back());
    const LogRequest request = std::move(outbox_.requests.back());
    outbox_.requests.pop_back();
    LogReply reply{request.id, LogOutcome::ok, {}};
    if (random_() % 20 == 0) {
      device_.execute_partially(request, random_);
      reply.outcome = LogOutcome::failed;
    } else if (options_.fault == DeviceFault::acknowledges_early && random_() % 20 == 0) {
      device_.execute_partially(request, random_);
    } else if (options_.fault != DeviceFault::drops_fillers || !is_overwriting_filler(request)) {
      reply = device_.execute_request(request);
    }
    writer_->handle_reply(now_, reply);
    while (undurable_records_.size() >
           writer_->get_appended_sequence() - writer_->get_durable_sequence()) {
      durable_table_.apply_record(undurable_records_.front());
      undurable_records_.pop_front();
    }
  }

  bool is_overwriting_filler(const LogRequest& request) const {
    const auto sector = decode_log_sector(request.bytes.substr(0, kLogSectorSize), request.offset);
    return !writer_->is_open() && request.offset >= kCrashLayout.get_headers_size() && sector &&
           sector->kind == LogSectorKind::filler;
  }

  MemoryLogDevice make_crashed_device() {
    MemoryLogDevice crashed = device_;
    for (const LogRequest& request : outbox_.requests) {
      crashed.execute_partially(request, random_);
    }
    if (random_() % 2 == 0) {
      crashed.lose_power(random_);
    }
    return crashed;
  }

  std::string verify_recovery(MemoryLogDevice& crashed) {
    std::optional<MemoryLogDevice> unflushed;
    if (options_.fault == DeviceFault::ignores_flush) {
      unflushed = crashed;
    }
    LoggedTable recovered;
    const Result<LoadedLog> log = load_table(kCrashLayout, kCrashPartition, crashed, recovered);
    if (!log.is_ok()) {
      return log.get_status().get_message();
    }
    LoggedTable expected = durable_table_;
    for (auto record = undurable_records_.begin(); expected.get_items() != recovered.get_items();
         ++record) {
      if (record == undurable_records_.end()) {
        return "the state is no prefix of the records that includes the durable ones";
      }
      expected.apply_record(*record);
    }
    MemoryLogDevice& device = unflushed ? *unflushed : crashed;
    device.lose_power(random_);
    LoggedTable reloaded;
    if (!load_table(kCrashLayout, kCrashPartition, device, reloaded).is_ok() ||
        reloaded.get_items() != recovered.get_items()) {
      return "a second reader found another state";
    }
    return {};
  }

  CrashOptions options_;
  std::mt19937_64 random_;
  MemoryLogDevice device_{kCrashLayout};
  LogOutbox outbox_;
  LoggedTable table_;
  std::optional<LogWriter> writer_;
  LoggedTable durable_table_;
  std::deque<TableRecord> undurable_records_;
  MonotonicTime now_;
  LogWriterStatistics totals_;
};

TEST(LogCrashTest, RecoversPrefixWithEveryDurableRecordAtEveryStep) {
  LogWriterStatistics totals;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    ASSERT_EQ(CrashRun({.seed = seed, .reserves_space = false}).run_steps(), "") << "seed " << seed;
    CrashRun run({.seed = seed});
    ASSERT_EQ(run.run_steps(), "") << "seed " << seed;
    totals.batch_count += run.get_statistics().batch_count;
    totals.checkpoint_count += run.get_statistics().checkpoint_count;
    totals.blocking_checkpoint_count += run.get_statistics().blocking_checkpoint_count;
  }
  EXPECT_GT(totals.batch_count, 500U);
  EXPECT_GT(totals.checkpoint_count, totals.blocking_checkpoint_count + 100);
  EXPECT_GT(totals.blocking_checkpoint_count, 5U);
}

TEST(LogCrashTest, RecoversWithCheckpointsOfSeveralWrites) {
  for (const bool reserves_space : {false, true}) {
    CrashRun run({.seed = 1,
                  .reserves_space = reserves_space,
                  .key_count = 300,
                  .max_value_size = 4000,
                  .step_count = 1200});
    ASSERT_EQ(run.run_steps(), "");
    EXPECT_GT(run.get_statistics().checkpoint_count, 5U);
  }
}

class LogPlantedFaultTest : public testing::TestWithParam<DeviceFault> {};

TEST_P(LogPlantedFaultTest, IsDetected) {
  std::string violation;
  for (std::uint64_t seed = 1; seed <= 100 && violation.empty(); ++seed) {
    violation = CrashRun({.seed = seed, .fault = GetParam()}).run_steps();
  }
  EXPECT_NE(violation, "");
}

INSTANTIATE_TEST_SUITE_P(, LogPlantedFaultTest,
                         testing::Values(DeviceFault::acknowledges_early,
                                         DeviceFault::ignores_flush, DeviceFault::drops_fillers));

}  // namespace
}  // namespace interlock
