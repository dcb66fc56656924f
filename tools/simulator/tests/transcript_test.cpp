// Compares the lock messages and events of short scripts with the files in tests/transcripts, so
// that a change of the protocol is reviewed as a diff. INTERLOCK_UPDATE_TRANSCRIPTS=1 rewrites
// them.
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <sstream>

#include "simulator/cluster/message_text.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr std::string_view kRow = "@2/row";

class TranscriptTest : public testing::Test, private ClusterObserver {
 protected:
  void SetUp() override { cluster_.add_observer(*this); }

  void TearDown() override {
    cluster_.run_for(kStepDuration);
    const std::string path =
        fmt::format("{}/{}.txt", INTERLOCK_TRANSCRIPT_DIRECTORY,
                    testing::UnitTest::GetInstance()->current_test_info()->name());
    if (std::getenv("INTERLOCK_UPDATE_TRANSCRIPTS") != nullptr) {
      std::ofstream(path) << transcript_;
    }
    std::ostringstream expected;
    expected << std::ifstream(path).rdbuf();
    EXPECT_EQ(transcript_, expected.str());
  }

  // Lets the previous step finish, and writes the heading of the next.
  void begin_step(std::string_view heading) {
    cluster_.run_for(kStepDuration);
    transcript_ += fmt::format("{}\n", heading);
  }

  ClientLock& request_lock(NodeId node, Mode mode, const RequestOptions& options = {},
                           std::string_view name = kRow) {
    begin_step(
        fmt::format("node {} requests {} in {}{}{}", node, name, get_mode_name(mode),
                    options.no_wait ? " with no_wait" : "",
                    options.timeout ? fmt::format(" within {} ms", *options.timeout / 1ms) : ""));
    return cluster_.request_lock(cluster_.begin_transaction(node), name, mode, options);
  }

  void convert_lock(ClientLock& lock, Mode mode) {
    begin_step(fmt::format("node {} converts to {}", get_node(lock.owner), get_mode_name(mode)));
    client_.request_conversion(lock, mode);
  }

  void release_lock(ClientLock& lock) {
    begin_step(fmt::format("node {} releases with acknowledge", get_node(lock.owner)));
    client_.release_lock(lock, {.acknowledge = true});
  }

  void prefetch_lock(NodeId node, Mode mode) {
    begin_step(fmt::format("node {} prefetches {} in {}", node, kRow, get_mode_name(mode)));
    client_.prefetch_lock(cluster_.get_member(node), kRow, mode);
  }

  // Delays are constant, so the order of messages does not depend on the random numbers.
  ScriptedCluster cluster_{
      {.node_count = 3,
       .engine = {.policy = {.placement = Placement::directory_node, .delegation_threshold = 3}},
       .network = {100us, 100us},
       .disk = {1ms, 1ms}}};
  Client& client_ = cluster_.get_client();

 private:
  static constexpr Duration kStepDuration = 10ms;

  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override {
    while (!bytes.empty()) {
      const std::string_view message = bytes.substr(0, get_message_size(bytes));
      if (is_lock_message(take_frame(bytes).type)) {
        add_line(fmt::format("{} > {} {}", get_node(sender), get_node(receiver),
                             format_message(message)));
      }
    }
  }

  void handle_event(NodeId node, const EngineEvent& engine_event) override {
    static const std::map<EventType, std::string_view> kNames{{EventType::granted, "granted"},
                                                              {EventType::queued, "queued"},
                                                              {EventType::failed, "failed"},
                                                              {EventType::blocking, "blocking"},
                                                              {EventType::released, "released"}};
    const Event& event = engine_event.event;
    if (kNames.contains(event.type)) {
      add_line(fmt::format("{}: {} #{:x} {} {}", node, kNames.at(event.type),
                           static_cast<std::uint64_t>(event.lock), get_mode_name(event.mode),
                           get_status_code_name(event.status)));
    }
  }

  // Lock IDs are random, so each becomes L1, L2 and so on, in the order of first appearance.
  void add_line(std::string line) {
    for (std::size_t start = 0; (start = line.find('#')) != std::string::npos;) {
      const std::size_t size = line.find_first_not_of("0123456789abcdef", start + 1) - start;
      const auto entry = lock_numbers_.emplace(line.substr(start, size), lock_numbers_.size() + 1);
      line.replace(start, size, fmt::format("L{}", entry.first->second));
    }
    transcript_ += fmt::format("  {}\n", line);
  }

  std::string transcript_;
  std::map<std::string, std::size_t> lock_numbers_;
};

TEST_F(TranscriptTest, Queues) {
  ClientLock& writer = request_lock(0, Mode::EX);
  request_lock(1, Mode::PR, {.no_wait = true});
  ClientLock& reader = request_lock(1, Mode::PR);
  client_.set_value(writer, "value");
  convert_lock(writer, Mode::PR);
  convert_lock(reader, Mode::CW);
  release_lock(writer);
  release_lock(reader);
}

TEST_F(TranscriptTest, Timeouts) {
  request_lock(0, Mode::EX, {.timeout = 0ms}, "@2/free");
  request_lock(0, Mode::EX);
  request_lock(1, Mode::EX, {.timeout = 0ms});
  request_lock(1, Mode::EX, {.timeout = 5ms});
}

TEST_F(TranscriptTest, Delegation) {
  for (int count = 0; count < 3; ++count) {
    release_lock(request_lock(0, Mode::CW));
  }
  ClientLock& first = request_lock(0, Mode::CW);
  ClientLock& second = request_lock(0, Mode::CW);
  request_lock(1, Mode::EX);
  convert_lock(first, Mode::NL);
  release_lock(second);
}

TEST_F(TranscriptTest, UpgradeRight) {
  ClientLock& first = request_lock(0, Mode::PR);
  convert_lock(first, Mode::EX);
  release_lock(first);
  convert_lock(request_lock(0, Mode::PR), Mode::PW);
  request_lock(1, Mode::CR);
}

TEST_F(TranscriptTest, Reservation) {
  prefetch_lock(0, Mode::EX);
  ClientLock& lock = request_lock(0, Mode::EX);
  prefetch_lock(1, Mode::PR);
  begin_step("node 0 prefetches the release");
  client_.prefetch_release(lock);
  release_lock(lock);
  prefetch_lock(0, Mode::PR);
  request_lock(1, Mode::EX);
}

TEST_F(TranscriptTest, Scan) {
  ClientTransaction& transaction = cluster_.begin_transaction(0);
  for (int page = 0; page < 6; ++page) {
    begin_step(fmt::format("node 0 reads page {}", page));
    cluster_.request_lock(transaction, fmt::format("@2/page/{}", page), Mode::PR);
  }
}

TEST_F(TranscriptTest, MasterCrash) {
  ClientLock& holder = request_lock(0, Mode::PR);
  request_lock(1, Mode::EX);
  begin_step("node 2 crashes");
  cluster_.get_injector().crash_node(2, true);
  cluster_.wait_until_stable();
  release_lock(holder);
}

}  // namespace
}  // namespace interlock::simulator
