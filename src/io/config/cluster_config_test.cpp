#include "config/cluster_config.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <set>

#include "config/config_schema.hpp"
#include "config/key_file.hpp"
#include "posix/files.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// A case appends keys to the last [[node]] table, or further tables.
const std::string kMinimalConfig = R"(cluster_id = "rail"
[disk]
address = "disk-host:10809"
[[node]]
id = 3
address = "[::1]:7400"
)";

class ClusterConfigTest : public testing::Test {
 protected:
  Result<ClusterConfig> load_text(const std::string& text) const {
    std::ofstream(config_file_) << text;
    return load_config(config_file_);
  }

  Result<std::vector<PresharedKey>> load_key_text(const std::string& text, mode_t mode = 0600) {
    std::ofstream(key_file_) << text;
    std::filesystem::permissions(key_file_, static_cast<std::filesystem::perms>(mode));
    return load_keys(key_file_);
  }

  posix::TemporaryDirectory directory_;
  std::filesystem::path config_file_ = directory_.get_path() / "cluster.toml";
  std::filesystem::path key_file_ = directory_.get_path() / "cluster.key";
};

TEST_F(ClusterConfigTest, AppliesDefaultsRelativeToFile) {
  const ClusterConfig config = *load_text(kMinimalConfig);
  EXPECT_EQ(config.key_file, key_file_);
  EXPECT_EQ(config.disk.pid_file, directory_.get_path() / "disk.pid");
  EXPECT_EQ(config.timing.lease_period, MembershipTiming{}.lease_period);
  EXPECT_EQ(config.find_node(0), nullptr);
  ASSERT_NE(config.find_node(3), nullptr);
  EXPECT_EQ(config.find_node(3)->socket_file, directory_.get_path() / "node-3.sock");
  EXPECT_EQ(config.find_node(3)->address, (Address{"::1", 7400}));
  EXPECT_EQ(config.find_node(3)->metrics_address.port, 0);
}

TEST_F(ClusterConfigTest, AcceptsByteOrderMarkCrlfAndLetterCase) {
  const std::string text = kMinimalConfig + "\n[policy]\n\tplacement = \"Directory_Node\"\n";
  const auto config = load_text("\xEF\xBB\xBF" + boost::replace_all_copy(text, "\n", "\r\n"));
  ASSERT_TRUE(config.is_ok()) << config.get_status().get_message();
  EXPECT_EQ(config->policy.placement, Placement::directory_node);
}

TEST_F(ClusterConfigTest, NamesFileKeyAndValueOfEachError) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"sockt_file = 'a'", "line 7: unknown key node[0].sockt_file"},
      {"[timings]", "unknown key timings"},
      {"[timing]\nlease_period_ms = -1", "timing.lease_period_ms = -1: expected an integer from"},
      {"[timing]\nlease_period_ms = '300'", "timing.lease_period_ms = '300': expected an integer"},
      {"[timing]\nlease_period_ms = 60", "lease_period_ms = 60 must be at least twice"},
      {"[policy]\nplacement = 'random'", "policy.placement = 'random': expected one of"},
      {"metrics_address = 'host:65536'", "node[0].metrics_address = 'host:65536'"},
      {"socket_file = '/" + std::string(107, 's') + "'", "has 108 bytes"},
      {"[[node]]\nid = 64\naddress = 'b:1'", "node[1].id = 64: expected an integer from 0 to 63"},
      {"[[node]]\nid = 1e119\naddress = 'b:1'", "expected an integer from 0 to 63"},
      {"[[node]]\nid = 3\naddress = 'b:1'", "node[1].id = 3 duplicates node[0].id"},
      {"[[node]]\nid = 4\naddress = 'disk-host:10809'", "duplicates disk.address"},
      {"[[node]]\nid = 4", "required key node[1].address is missing"},
      {"\"\\u001b\" = 1", "unknown key node[0].\\x1b"},
      {"id = ", "line 7"},
  };
  for (const auto& [addition, expected_message] : cases) {
    const Status status = load_text(kMinimalConfig + addition).get_status();
    EXPECT_EQ(status.get_code(), StatusCode::invalid_argument) << addition;
    EXPECT_THAT(status.get_message(), testing::StartsWith(config_file_.native()));
    EXPECT_THAT(status.get_message(), HasSubstr(expected_message));
  }
}

TEST_F(ClusterConfigTest, RefusesUnsafeAndPointlessStorage) {
  const std::string header = "cluster_id = 'rail'\n[[node]]\nid = 0\naddress = 'n:1'\n";
  const std::string two_voters =
      "[[voter]]\nid = 2\naddress = 'c:1'\n[[voter]]\nid = 1\naddress = 'b:1'\n";
  const std::string voters = two_voters + "[[voter]]\nid = 0\naddress = 'a:1'\n";
  const std::string rbd = "[disk]\nbackend = 'RBD'\nrbd_pool = 'p'\nrbd_image = 'i'\n";
  const std::string san = "[disk]\nbackend = 'san'\ndevice_file = '/dev/sdb'\n";
  EXPECT_EQ(load_text(header + voters + rbd)->voters.at(0).address.host, "a");
  EXPECT_TRUE(load_text(header + "fence_agent = 'fence_scsi'\n" + voters + san).is_ok());
  const std::vector<std::pair<std::string, std::string>> cases{
      {voters, "[[voter]] tables need disk.backend"},
      {rbd, "needs 3 [[voter]] tables, and the file has 0"},
      {two_voters + rbd, "and the file has 2"},
      {two_voters + "[[voter]]\nid = 1\naddress = 'a:1'\n" + rbd, "id = 1 duplicates"},
      {two_voters + "[[voter]]\nid = 0\naddress = 'n:1'\n" + rbd, "duplicates voter 0: address"},
      {voters + rbd + "image_file = 'x'", "disk.image_file has no effect with disk.backend = rbd"},
      {voters + "[disk]\nbackend = 'rbd'", "needs disk.rbd_pool"},
      {voters + "[disk]\nbackend = 'local'", "needs disk.device_file"},
      {voters + san, "needs a fence_agent for node 0"},
  };
  for (const auto& [addition, expected_message] : cases) {
    EXPECT_THAT(load_text(header + addition).get_status().get_message(),
                HasSubstr(expected_message));
  }
}

TEST_F(ClusterConfigTest, ReadsBackVoters) {
  const ClusterConfig config = *make_local_config(directory_.get_path(), 2, kVoterCount);
  ASSERT_TRUE(create_config_files(config, config_file_).is_ok());
  const ClusterConfig loaded = *load_config(config_file_);
  EXPECT_EQ(loaded.disk.device_file, config.disk.device_file);
  EXPECT_EQ(loaded.voters.at(2).metrics_address, config.voters[2].metrics_address);
  EXPECT_EQ(loaded.voters.at(1).state_file, directory_.get_path() / "voter-1.state");
}

TEST_F(ClusterConfigTest, RefusesMalformedAddresses) {
  for (const char* text : {"", "host", "host:", ":1", "host:0", "host:-1", "host:1x", "::1:7",
                           "[]:1", "[:1", "a b:1"}) {
    EXPECT_FALSE(parse_address(text).is_ok()) << text;
  }
  EXPECT_EQ(format_address(*parse_address("[fe80::1%eth0]:7")), "[fe80::1%eth0]:7");
}

TEST_F(ClusterConfigTest, ReadsBackWrittenFilesAndNeverOverwritesThem) {
  ClusterConfig config = *make_local_config(directory_.get_path(), 3);
  config.timing.suspicion_timeout = 1234ms;
  config.policy.is_delegation_enabled = !config.policy.is_delegation_enabled;
  config.disk.image_file = "/data/\"quoted\" \\ näme.img";
  ASSERT_TRUE(create_config_files(config, config_file_).is_ok());
  const std::string secret = load_keys(key_file_)->front().secret;
  EXPECT_THAT(create_config_files(config, config_file_).get_message(), HasSubstr("exists"));
  EXPECT_EQ(load_keys(key_file_)->front().secret, secret);

  const ClusterConfig loaded = *load_config(config_file_);
  EXPECT_EQ(loaded.cluster_id, config.cluster_id);
  EXPECT_EQ(loaded.timing.suspicion_timeout, 1234ms);
  EXPECT_EQ(loaded.policy.is_delegation_enabled, config.policy.is_delegation_enabled);
  EXPECT_EQ(loaded.disk.image_file, config.disk.image_file);
  EXPECT_EQ(loaded.nodes.at(2).metrics_address, config.nodes[2].metrics_address);
  EXPECT_EQ(loaded.nodes.at(0).socket_file, config.nodes[0].socket_file);
}

// Without the reservation, 645 random ports of 20,768 would collide with probability 0.99995.
TEST_F(ClusterConfigTest, GivesDistinctPortsToClustersThatHaveNotStarted) {
  std::vector<ClusterConfig> configs;
  std::set<std::uint16_t> ports;
  for (int count = 0; count < 5; ++count) {
    configs.push_back(*make_local_config(directory_.get_path(), kMaxNodeCount));
    ports.insert(configs.back().disk.address.port);
    for (const NodeConfig& node : configs.back().nodes) {
      ports.insert({node.address.port, node.metrics_address.port});
    }
  }
  EXPECT_EQ(ports.size(), 645);
}

TEST_F(ClusterConfigTest, LoadsKeysInOrderAndRefusesBadKeyFiles) {
  const std::string line = "first:" + std::string(64, '6') + "\n";
  const std::vector<PresharedKey> keys = *load_key_text(line + "\n" + generate_key_line());
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0].identity, "first");
  EXPECT_EQ(keys[0].secret, std::string(32, 'f'));

  const std::string edited_text =
      "\xEF\xBB\xBF# a: b\r\n \r\n\t" + boost::replace_all_copy(line, "\n", " # c\r\n");
  EXPECT_EQ(format_key_line(load_key_text(edited_text)->at(0)), line);

  EXPECT_TRUE(load_key_text(line, 0640).is_ok());
  EXPECT_THAT(load_key_text(line, 0644).get_status().get_message(), HasSubstr("mode 644"));
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "no key"},
      {line + line, "line 2: duplicate identity"},
      {"first:6666\n", "64 hexadecimal digits"},
      {std::string(64, '6'), "expected IDENTITY:SECRET"},
      {"# " + line, "no key"},
  };
  for (const auto& [text, expected_message] : cases) {
    const std::string message = load_key_text(text).get_status().get_message();
    EXPECT_THAT(message, HasSubstr(expected_message));
    EXPECT_THAT(message, testing::Not(HasSubstr("6666")));
  }
}

TEST_F(ClusterConfigTest, DocumentsEveryKey) {
  const std::string manual = *posix::read_file(INTERLOCK_CONFIGURATION_MANUAL, 1 << 20);
  const auto verify_key = [&manual](std::string_view key, const auto&... /*field and limits*/) {
    EXPECT_NE(manual.find("| `" + std::string(key) + "` |"), std::string::npos) << key;
  };
  ClusterConfig config = *load_text(kMinimalConfig);
  visit_keys(config, verify_key);
  visit_keys(config.nodes[0], verify_key);
  visit_keys(config.voters.emplace_back(), verify_key);
  visit_sections(config, [&](std::string_view, auto& section) { visit_keys(section, verify_key); });
}

}  // namespace
}  // namespace interlock
