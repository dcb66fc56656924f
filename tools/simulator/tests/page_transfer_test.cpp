// The hops and the flow control of a page's move, and its guard during a recovery.
#include <gtest/gtest.h>

#include "simulator/scenario/fault_injector.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kHopDelay = 1ms;

class PageTransferTest : public testing::Test, private ClusterObserver {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 5, .network = {kHopDelay, kHopDelay}};
    options.engine.membership.has_recovery_handler = true;
    options.engine.membership.demotes_automatically = false;
    options.engine.policy.max_release_delay = {};
    return options;
  }

  PageTransferTest() {
    cluster_.add_observer(*this);
    visit_nodes(injector_.get_all_nodes(), [this](NodeId node) {
      injector_.start_node(node);
      cluster_.wait_until_stable();
    });
  }

  void wait_until(const std::function<bool()>& condition) {
    if (!scheduler_.run_until(condition, 5s)) {
      throw Violation("liveness", "a condition is still false after 5 s");
    }
  }
  void wait_for_event(NodeId node, EventType type) {
    wait_until([&] { return std::erase(events_, std::pair(node, type)) != 0; });
  }

  LockId request_lock(NodeId node, std::string_view name, Mode mode) {
    return *cluster_.call_engine(node, [&](Engine& engine) {
      return engine.request_lock(
          {.name = name, .mode = mode, .target = {.queue = 1}, .notice_target = {.queue = 1}});
    });
  }
  LockId acquire_lock(NodeId node, std::string_view name, Mode mode) {
    const LockId lock = request_lock(node, name, mode);
    wait_for_event(node, EventType::granted);
    return lock;
  }
  // Releases the lock with the page.
  void pass_page(NodeId node, LockId lock, std::size_t size = 8192) {
    const std::vector<std::byte> bytes(size);
    bool has_locks = false;
    if (!*cluster_.call_engine(node, [&](Engine& engine) {
          return engine.attach_page(lock, {bytes, ++version_}, {}, [&] { has_locks = true; });
        })) {
      wait_until([&] { return has_locks; });
    }
    EXPECT_TRUE(
        cluster_
            .call_engine(node, [&](Engine& engine) { return engine.release_lock(lock, {}, {}); })
            .is_ok());
  }
  void start_read(NodeId node, LockId lock) {
    const auto add_result = [this](const PageResult& result) { results_.push_back(result); };
    EXPECT_TRUE(
        cluster_
            .call_engine(node,
                         [&](Engine& engine) { return engine.read_page(lock, kNever, add_result); })
            .is_ok());
  }
  PageResult read_page(NodeId node, LockId lock) {
    results_.clear();
    start_read(node, lock);
    wait_until([this] { return !results_.empty(); });
    return results_.front();
  }
  // Returns the hops from a request of `waiter` until it has the lock and the page.
  std::int64_t count_move_hops(NodeId holder, LockId& lock, NodeId waiter) {
    const TrueTime start_time = scheduler_.get_time();
    const LockId held_lock = std::exchange(lock, request_lock(waiter, "@0/page", Mode::EX));
    if (held_lock != LockId::none) {
      wait_for_event(holder, EventType::blocking);
      pass_page(holder, held_lock);
    }
    wait_for_event(waiter, EventType::granted);
    const PageResult result = read_page(waiter, lock);
    EXPECT_EQ(result.state, PageState::current);
    EXPECT_EQ(result.page->version, version_);
    return (scheduler_.get_time() - start_time) / kHopDelay;
  }

  Random random_{0};
  CheckedCluster cluster_{make_options()};
  Scheduler& scheduler_ = cluster_.get_scheduler();
  FaultInjector injector_{cluster_, random_};
  std::vector<PageResult> results_;
  std::uint64_t version_ = 0;
  std::size_t sent_byte_count_ = 0;  // From node 1 to node 2.

 private:
  void handle_event(NodeId node, const EngineEvent& event) override {
    events_.emplace_back(node, event.event.type);
  }
  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override {
    sent_byte_count_ += get_node(sender) == 1 && get_node(receiver) == 2 ? bytes.size() : 0;
  }

  std::vector<std::pair<NodeId, EventType>> events_;
};

TEST_F(PageTransferTest, PageMovesInFourHopsWithOrWithoutAHolder) {
  pass_page(1, acquire_lock(1, "@0/page", Mode::EX));
  scheduler_.run_for(10ms);
  LockId lock = LockId::none;
  EXPECT_EQ(count_move_hops(1, lock, 2), 4);
  for (const auto& [holder, waiter] : {std::pair(2, 3), std::pair(3, 1), std::pair(1, 2)}) {
    scheduler_.run_for(10ms);
    EXPECT_LE(count_move_hops(holder, lock, waiter), 4);
  }
}

TEST_F(PageTransferTest, PageMovesAlongAQueueInTwoHopsPerWaiter) {
  for (NodeId node = 1; node <= 4; ++node) {  // Each node then has its guard.
    pass_page(node, acquire_lock(node, "@0/page", Mode::EX));
  }
  scheduler_.run_for(10ms);
  std::array<LockId, 5> locks{LockId::none, acquire_lock(1, "@0/page", Mode::EX)};
  for (NodeId node = 2; node <= 4; ++node) {
    locks[node] = request_lock(node, "@0/page", Mode::EX);
    scheduler_.run_for(10ms);
  }
  const TrueTime start_time = scheduler_.get_time();
  for (NodeId node = 2; node <= 4; ++node) {
    pass_page(node - 1, locks[node - 1]);
    wait_for_event(node, EventType::granted);
    EXPECT_EQ(read_page(node, locks[node]).page->version, version_);
  }
  EXPECT_EQ((scheduler_.get_time() - start_time) / kHopDelay, 6);
}

TEST_F(PageTransferTest, LockMessagePassesThePagesBeyondTheWindow) {
  constexpr std::size_t kPageCount = 50;
  std::vector<LockId> locks;
  for (std::size_t index = 0; index < kPageCount; ++index) {
    const std::string name = fmt::format("@0/page/{}", index);
    pass_page(1, acquire_lock(1, name, Mode::EX), kMaxPageSize);
    locks.push_back(acquire_lock(2, name, Mode::PR));
  }
  sent_byte_count_ = 0;
  for (const LockId lock : locks) {
    start_read(2, lock);
  }
  acquire_lock(2, "@1/row", Mode::EX);
  EXPECT_LT(sent_byte_count_, 100 * 1024);
  wait_until([this] { return results_.size() == kPageCount; });
  EXPECT_EQ(std::ranges::count(results_, PageState::current, &PageResult::state), kPageCount);
}

TEST_F(PageTransferTest, ExpiredReadsDoNotDelayLaterOnes) {
  constexpr std::size_t kPageCount = 2000;  // One round trip each, which is 4 s.
  std::vector<LockId> locks;
  for (std::size_t index = 0; index < kPageCount; ++index) {
    const std::string name = fmt::format("@0/page/{}", index);
    pass_page(1, acquire_lock(1, name, Mode::EX), kMaxPageSize);
    locks.push_back(acquire_lock(2, name, Mode::PR));
  }
  for (const LockId lock : locks) {
    start_read(2, lock);
  }
  wait_until([this] { return results_.size() == kPageCount; });
  EXPECT_GT(std::ranges::count(results_, PageState::unknown, &PageResult::state), kPageCount / 2);
  EXPECT_EQ(read_page(2, locks[kPageCount / 2]).state, PageState::current);
}

// The recovery may need the page, so a release must not wait for that recovery.
TEST_F(PageTransferTest, GuardIsGrantedWhileItsResourceIsFrozen) {
  std::vector<LockId> locks(100);
  for (std::size_t index = 0; index < locks.size(); ++index) {
    locks[index] = acquire_lock(1, fmt::format("@0/page/{}", index), Mode::EX);
  }
  injector_.crash_node(3, /*refuses_connections=*/true);
  injector_.crash_node(4, /*refuses_connections=*/true);
  wait_for_event(0, EventType::recovery_requested);
  for (const LockId lock : locks) {
    pass_page(1, lock);
  }
  EXPECT_EQ(read_page(2, acquire_lock(2, "@0/page/0", Mode::PR)).state, PageState::current);
}

TEST_F(PageTransferTest, WriterThatDiesBeforeItHasItsGuardStillHoldsThePage) {
  std::vector<LockId> locks(20);
  for (std::size_t index = 0; index < locks.size(); ++index) {
    locks[index] = acquire_lock(4, fmt::format("@0/page/{}", index), Mode::EX);
  }
  for (const NodeId node : {1, 2, 3}) {
    cluster_.get_network().hold_link(4, node);
  }
  const std::array<std::byte, 8> bytes{};
  for (const LockId lock : locks) {
    static_cast<void>(cluster_.call_engine(4, [&](Engine& engine) {
      return *engine.attach_page(lock, {bytes, 1}, {}, [] {}) ? engine.release_lock(lock, {}, {})
                                                              : Status();
    }));
  }
  scheduler_.run_for(10ms);
  cluster_.crash_node(4, /*refuses_connections=*/true);
  for (const NodeId node : {1, 2, 3}) {
    cluster_.get_network().truncate_link(4, node, 0);
    cluster_.get_network().release_link(4, node);
  }
  wait_for_event(0, EventType::recovery_requested);
  for (std::size_t index = 0; index < locks.size(); ++index) {
    const LockId lock = request_lock(1, fmt::format("@0/page/{}", index), Mode::PR);
    scheduler_.run_for(10ms);
    EXPECT_TRUE(!cluster_.get_engine(1).get_held_mode(lock) ||
                read_page(1, lock).state == PageState::awaits_recovery);
  }
}

TEST_F(PageTransferTest, RecoveryHandlerCannotReleaseAGuard) {
  const MemberId writer = cluster_.get_member(4);
  pass_page(4, acquire_lock(4, "@0/unwritten", Mode::EX));
  scheduler_.run_for(10ms);
  injector_.crash_node(4, /*refuses_connections=*/true);
  wait_for_event(0, EventType::recovery_requested);
  const auto release_lock = [&](std::string_view name) {
    return cluster_.call_engine(0, [&](Engine& engine) {
      return engine.release_retained_lock(writer, name, {.queue = 1});
    });
  };
  EXPECT_TRUE(release_lock("@0/unwritten").is_ok());
  EXPECT_EQ(release_lock(fmt::format("interlock/page/{:016x}", HashedName("@0/unwritten").hash))
                .get_code(),
            StatusCode::invalid_argument);
  scheduler_.run_for(10ms);
  EXPECT_EQ(read_page(1, acquire_lock(1, "@0/unwritten", Mode::PR)).state,
            PageState::awaits_recovery);
}

TEST_F(PageTransferTest, FailureDelaysOnlyThePagesThatItsNodeHadNotWritten) {
  pass_page(4, acquire_lock(4, "@0/unwritten", Mode::EX));
  scheduler_.run_for(10ms);
  injector_.crash_node(4, /*refuses_connections=*/true);
  wait_for_event(0, EventType::recovery_requested);
  EXPECT_EQ(read_page(1, acquire_lock(1, "@0/unwritten", Mode::PR)).state,
            PageState::awaits_recovery);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(read_page(1, acquire_lock(1, fmt::format("@0/{}", index), Mode::PR)).state,
              PageState::on_disk);
  }
}

}  // namespace
}  // namespace interlock::simulator
