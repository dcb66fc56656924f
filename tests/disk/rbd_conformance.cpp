// Runs the conformance suites on three voters and a real Ceph. tests/test_rbd_storage.py provides
// that, and restarts its daemons for each byte that this program sends on its standard input.
#include <gtest/gtest.h>
#include <unistd.h>

#include "backends/backends.hpp"
#include "cluster/local_cluster.hpp"
#include "conformance_checks.hpp"
#include "testing/service_fixture.hpp"
#include "voter/voter_status.hpp"

namespace interlock::shared_storage {
namespace {

class RbdDeployment final : public Deployment {
 public:
  explicit RbdDeployment(const char* ceph_config_file)
      : config_(*prepare_local_cluster(directory_.get_path(), 2, kVoterCount, ceph_config_file)) {
    config_.timing.suspicion_timeout = std::chrono::seconds(60);
    restart_voters();
  }

  std::unique_ptr<StorageBackend> connect_node() override {
    return backends::open_storage_backend(config_, nullptr);
  }

  void restart_servers() override {
    char byte = 0;
    ASSERT_EQ(::write(STDIN_FILENO, &byte, 1), 1);
    ASSERT_EQ(::read(STDIN_FILENO, &byte, 1), 1);
    restart_voters();
  }

  std::uint64_t get_data_size() const override { return config_.disk.size; }

 private:
  void restart_voters() {
    voters_.clear();
    voters_ = *start_voters(get_config_file(directory_.get_path()), directory_.get_path());
    ASSERT_TRUE(
        voter::send_until_voting(config_, {}, kVoterCount, std::chrono::seconds(60)).is_ok());
  }

  posix::TemporaryDirectory directory_;
  ClusterConfig config_;
  std::vector<ChildProcess> voters_;
};

class RbdConformanceTest : public testing::TestWithParam<std::size_t> {};

TEST_P(RbdConformanceTest, Passes) {
  const char* const ceph_config_file = std::getenv("INTERLOCK_CEPH_CONFIG");
  ASSERT_NE(ceph_config_file, nullptr);
  RbdDeployment deployment(ceph_config_file);
  get_conformance_checks()[GetParam()].run_check(deployment);
}

INSTANTIATE_TEST_SUITE_P(, RbdConformanceTest,
                         testing::Range(std::size_t{0}, get_conformance_checks().size()),
                         [](const auto& test) {
                           return std::string(get_conformance_checks()[test.param].name);
                         });

}  // namespace
}  // namespace interlock::shared_storage
