#include "fencing/local_host.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "config/agent_options.hpp"

namespace interlock::fencing {
namespace {

class LocalHostTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "local-host-XXXXXX";
    ASSERT_NE(::mkdtemp(pattern.data()), nullptr);
    directory_ = pattern;
  }
  void TearDown() override { remove_all(directory_); }

  LocalHost open_host(const std::string& host, const std::string& machine_id,
                      const std::string& cluster_id = "cluster") const {
    std::ofstream(directory_ / "machine-id") << machine_id << '\n';
    NodeConfig node;
    node.address.host = host;
    node.pid_file = directory_ / "node-2.pid";
    return {cluster_id, node, directory_ / "machine-id"};
  }

  std::filesystem::path directory_;
};

TEST_F(LocalHostTest, AcceptsOptionsWithoutLabelOnlyOnFirstHost) {
  EXPECT_TRUE(open_host("db2", "a").accepts_label("", /*may_have_joined=*/false));
  EXPECT_FALSE(open_host("db2", "a").accepts_label("", true));
  open_host("db2", "a").store_label("");
  EXPECT_TRUE(open_host("db2", "a").accepts_label("", true));
  EXPECT_FALSE(open_host("db2", "b").accepts_label("", true));
  EXPECT_FALSE(open_host("db3", "a").accepts_label("", true));
  EXPECT_FALSE(open_host("db2", "a", "other cluster").accepts_label("", true));
}

TEST_F(LocalHostTest, AcceptsLabelOnlyOnItsHostAndRequiresItAfterwards) {
  EXPECT_FALSE(open_host("db2", "b").accepts_label("db2/a", /*may_have_joined=*/false));
  EXPECT_TRUE(open_host("db2", "a").accepts_label("db2/a", true));
  open_host("db2", "a").store_label("db2/a");
  EXPECT_FALSE(open_host("db2", "a").accepts_label("", true));
  EXPECT_EQ(open_host("db2", "a").find_stored_label(), "db2/a");
  EXPECT_EQ(open_host("db2", "b").find_stored_label(), std::nullopt);
}

TEST_F(LocalHostTest, TakesOtherFilesForEvidenceOnlyIfTheyPrecedeHostFile) {
  open_host("db2", "a");
  std::ofstream(directory_ / "node-2.processes") << "";
  EXPECT_FALSE(open_host("db2", "a").accepts_label("", /*may_have_joined=*/true));
  std::filesystem::remove(directory_ / "node-2.host");
  EXPECT_TRUE(open_host("db2", "a").accepts_label("", true));
}

TEST_F(LocalHostTest, OtherFilesAreNoEvidenceIfRecordNeedsHostFile) {
  std::ofstream(directory_ / "node-2.state") << "";
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_FALSE(open_host("db2", "a").accepts_label("", true, /*needs_host_file=*/true));
    EXPECT_TRUE(open_host("db2", "a").accepts_label("", true, /*needs_host_file=*/false));
  }
  open_host("db2", "a").store_label("");
  EXPECT_TRUE(open_host("db2", "a").accepts_label("", true, /*needs_host_file=*/true));
}

TEST(HostLabelTest, IsValueOfLastLabelComment) {
  EXPECT_EQ(find_host_label("ip=bmc\n# host=db2\ninterlock_host=db2/a"), "");
  EXPECT_EQ(find_host_label(format_host_label("db2/a")), "db2/a");
  EXPECT_EQ(find_host_label("#interlock_host=db2/a\n\t# interlock_host = db3/b \r\nip=bmc"),
            "db3/b");
}

}  // namespace
}  // namespace interlock::fencing
