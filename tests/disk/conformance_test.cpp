// Runs the conformance suites on every back end, and proves that each check can fail.
#include <gtest/gtest-spi.h>

#include <csignal>

#include "backends/backends.hpp"
#include "disk/image_backend.hpp"
#include "testing/memory_backend.hpp"
#include "testing/service_fixture.hpp"
#include "voter/voter_status.hpp"

namespace interlock::shared_storage {
namespace {

class ImageDeployment final : public Deployment {
 public:
  explicit ImageDeployment(std::filesystem::path program = get_interlock_program())
      : program_(std::move(program)), config_(*prepare_local_cluster(directory_.get_path(), 2)) {
    config_.timing.suspicion_timeout = std::chrono::seconds(60);
    restart_servers();
  }

  std::unique_ptr<StorageBackend> connect_node() override {
    return std::make_unique<disk::ImageBackend>(config_, std::make_shared<disk::PositionTracker>());
  }

  void restart_servers() override {
    service_.reset();
    service_ = *ChildProcess::spawn(
        {{program_, "disk", "--config", get_config_file(directory_.get_path())}});
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (disk::TestControlClient(config_).run_request(ControlOperation::read_record).outcome !=
           ControlOutcome::ok) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "the disk service did not start";
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }

  std::uint64_t get_data_size() const override { return config_.disk.size; }

 private:
  const std::filesystem::path program_;
  posix::TemporaryDirectory directory_;
  ClusterConfig config_;
  std::optional<ChildProcess> service_;
};

// `stopped_voter_id` is down, except during a restart.
class LocalDeployment final : public Deployment {
 public:
  explicit LocalDeployment(std::optional<std::size_t> stopped_voter_id = std::nullopt)
      : stopped_voter_id_(stopped_voter_id),
        config_(*prepare_local_cluster(directory_.get_path(), 2, kVoterCount)) {
    config_.timing.suspicion_timeout = std::chrono::seconds(60);
    restart_servers();
  }

  std::unique_ptr<StorageBackend> connect_node() override {
    return backends::open_storage_backend(config_, nullptr);
  }

  void restart_servers() override {
    voters_.clear();
    voters_ = *start_voters(get_config_file(directory_.get_path()), directory_.get_path());
    ASSERT_TRUE(
        voter::send_until_voting(config_, {}, kVoterCount, std::chrono::seconds(60)).is_ok());
    if (stopped_voter_id_) {
      voters_[*stopped_voter_id_].send_signal(SIGKILL);
    }
  }

  std::uint64_t get_data_size() const override { return config_.disk.size; }

 private:
  const std::optional<std::size_t> stopped_voter_id_;
  posix::TemporaryDirectory directory_;
  ClusterConfig config_;
  std::vector<ChildProcess> voters_;
};

bool is_violated(std::string_view check_name, Deployment& deployment) {
  const std::span checks = get_conformance_checks();
  const auto check = std::ranges::find(checks, check_name, &ConformanceCheck::name);
  testing::TestPartResultArray failures;
  const testing::ScopedFakeTestPartResultReporter reporter(&failures);
  if (check != checks.end()) {
    check->run_check(deployment);
  }
  return failures.size() != 0;
}

class ConformanceTest : public testing::TestWithParam<std::size_t> {};

TEST_P(ConformanceTest, PassesOnImageFile) {
  ImageDeployment deployment;
  get_conformance_checks()[GetParam()].run_check(deployment);
}

TEST_P(ConformanceTest, PassesOnVotersAndLocalFile) {
  LocalDeployment deployment;
  get_conformance_checks()[GetParam()].run_check(deployment);
}

TEST_P(ConformanceTest, PassesOnTwoVotersAndLocalFile) {
  LocalDeployment deployment(GetParam() % kVoterCount);
  get_conformance_checks()[GetParam()].run_check(deployment);
}

TEST_P(ConformanceTest, PassesInMemory) {
  MemoryDeployment deployment;
  get_conformance_checks()[GetParam()].run_check(deployment);
}

INSTANTIATE_TEST_SUITE_P(, ConformanceTest,
                         testing::Range(std::size_t{0}, get_conformance_checks().size()),
                         [](const auto& test) {
                           return std::string(get_conformance_checks()[test.param].name);
                         });

TEST(PlantedDefectTest, FailsItsCheck) {
  const std::multimap<std::string_view, Defect> defects = {
      {"Arbiter_AcceptsOneOfConcurrentSwaps", Defect::unconditional_swap},
      {"Arbiter_ReturnsLatestHeartbeatAndRevision", Defect::dropped_heartbeat},
      {"Arbiter_KeepsRecord", Defect::volatile_arbiter},
      {"Arbiter_RefusesFencedIncarnations", Defect::volatile_arbiter},
      {"DataDevice_HasInitialContent", Defect::unformatted_log},
      {"DataDevice_SharesDisjointAreas", Defect::overlapping_areas},
      {"DataDevice_ChecksRangeAndObserver", Defect::unchecked_range},
      {"DataDevice_KeepsDurableWrites", Defect::ignored_durability},
      {"DataDevice_FlushesWritesOfOtherMember", Defect::ignored_flush},
      {"DataDevice_RunsLogRequests", Defect::ignored_durability},
      {"DataFence_OrdersDataWrites", Defect::ignored_data_fence},
      {"DataFence_OrdersDataWrites", Defect::volatile_data_fence},
      {"DataFence_OrdersLogWrites", Defect::unfenced_log},
      {"DataFence_CoversEarlierIncarnationsOnly", Defect::fence_of_one_incarnation},
  };
  for (const auto& [check_name, defect] : defects) {
    MemoryDeployment deployment(defect);
    EXPECT_TRUE(is_violated(check_name, deployment)) << check_name;
  }
  for (const ConformanceCheck& check : get_conformance_checks()) {
    EXPECT_TRUE(defects.contains(check.name)) << check.name << " has no planted defect";
  }
}

TEST(PlantedDefectTest, ServiceThatIgnoresFencesFails) {
  for (const char* check_name : {"Arbiter_RefusesFencedIncarnations", "DataFence_OrdersDataWrites",
                                 "DataFence_OrdersLogWrites"}) {
    ImageDeployment deployment(get_interlock_program().parent_path() / "../unfenced/bin/interlock");
    EXPECT_TRUE(is_violated(check_name, deployment)) << check_name;
  }
}

}  // namespace
}  // namespace interlock::shared_storage
