// Nodes leave while the fence of a crashed node is pending, which it is until the test confirms it.
#include "membership/host_fence.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

// The parameter is a seed.
class PendingFenceTest : public TakeoverTest, public testing::WithParamInterface<int> {
 protected:
  PendingFenceTest() : TakeoverTest(make_fence_options()) {}

  static ClusterOptions make_fence_options() {
    ClusterOptions options = make_options();
    options.seed = GetParam();
    options.engine.slice_size = GetParam() % 2 == 0 ? 1 : 32;
    options.engine.membership.has_recovery_handler = GetParam() % 4 < 2;
    options.engine.membership.fence_agent_timeouts[kFailingNode] = 60s;
    return options;
  }

  // The failing node takes a lock in each mode, for each master and witness.
  void acquire_locks() {
    for (NodeId master = 0; master < kNodeCount; ++master) {
      for (NodeId offset = 1; offset < kNodeCount; ++offset) {
        const NodeId witness = (master + offset) % kNodeCount;
        for (const Mode mode : {Mode::NL, Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX}) {
          const std::string name = make_name(master, witness);
          held_modes_[name] = mode;
          if (mode != Mode::NL) {
            acquire_lock(kFailingNode, name, mode);
          }
        }
      }
    }
  }

  void stop_node(NodeId node) {
    injector_.hand_over_and_leave(node);
    cluster_.wait_until([&] { return !cluster_.is_running(node); });
  }

  // get_held_mode(mode) is what remains of the failed node's lock in `mode`.
  void verify_conflicts(const std::function<Mode(Mode)>& get_held_mode) {
    for (const auto& [name, mode] : held_modes_) {
      for (const Mode requested_mode : {Mode::CR, Mode::CW, Mode::PR, Mode::EX}) {
        EXPECT_EQ(is_granted_at_once(0, name, requested_mode),
                  (get_conflict_mask(get_held_mode(mode)) & get_mode_bit(requested_mode)) == 0)
            << name << " held_mode=" << get_mode_name(mode)
            << " requested_mode=" << get_mode_name(requested_mode);
      }
    }
  }

  void confirm_fence() {
    cluster_.wait_until([this] {
      injector_.confirm_host_fence(kFailingNode);
      return !is_host_fence_pending(cluster_.get_engine(0).get_membership().get_record(),
                                    kFailingNode);
    });
    cluster_.run_for(1s);
  }

  std::map<std::string, Mode> held_modes_;
};

TEST_P(PendingFenceTest, LeavesDelayOnlyConflictsWithFailedNode) {
  acquire_locks();
  const MemberId member = cluster_.get_member(kFailingNode);
  injector_.delay_recoveries(20s);
  injector_.crash_node(kFailingNode, true);
  cluster_.wait_until([&] { return get_view().has_departure(member); });
  stop_node(1);
  // A request creates a resource from the inherited bounds, which the next leave must pass on.
  if (GetParam() % 3 == 0) {
    cluster_.run_for(500ms);
    verify_conflicts(std::identity());
  }
  stop_node(2);
  cluster_.run_for(500ms);
  verify_conflicts(std::identity());

  confirm_fence();
  if (get_view().has_departure(member)) {
    verify_conflicts(
        [](Mode mode) { return mode == Mode::CR || mode == Mode::PR ? Mode::NL : mode; });
    client_.complete_recovery(0, member);
  }
  cluster_.wait_until_stable();
  verify_conflicts([](Mode) { return Mode::NL; });
}

INSTANTIATE_TEST_SUITE_P(Seeds, PendingFenceTest, testing::Range(0, 12));

}  // namespace
}  // namespace interlock::simulator
