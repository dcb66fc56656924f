#include "fencing/target_options.hpp"

#include <gtest/gtest.h>

namespace interlock::fencing {
namespace {

TEST(TargetOptionsTest, DigestIgnoresEditsThatSelectNoOtherHost) {
  const std::uint64_t digest = hash_target_options("ip=bmc\nsystems_uri=/db2\npassword=old\n");
  for (const std::string_view options :
       {"systems-uri=/db2\r\n\r\n ip=\"bmc\" ", "# ip=old\nip=bmc\nsystems_uri=/db2\npassword=new",
        "ip=other\nip=bmc\nsystems_uri=/db2\npower_wait=4\n# host=db3\n"}) {
    EXPECT_EQ(hash_target_options(options), digest) << options;
  }
  EXPECT_NE(hash_target_options("ip=bmc\nsystems_uri=/db3\npassword=old\n"), digest);
  EXPECT_NE(hash_target_options("key=a2"), hash_target_options("key=a3"));
}

TEST(TargetOptionsTest, DigestOfUnknownOptionsCoversAllButSecrets) {
  const std::uint64_t digest = hash_target_options("outlet=2\napi_token=old");
  EXPECT_EQ(hash_target_options("# comment\noutlet=2\napi_token=new"), digest);
  EXPECT_NE(hash_target_options("outlet=3\napi_token=old"), digest);
  EXPECT_EQ(hash_target_options("\n# comment\n"), 0);
}

TEST(TargetOptionsTest, ConfirmationCountsOnlyForItsHost) {
  EXPECT_TRUE(has_host_confirmation("key=a2\n" + format_host_confirmation("db3"), "db3"));
  EXPECT_TRUE(has_host_confirmation("#host = db3\r\nkey=a2\r\n", "db3"));
  EXPECT_FALSE(has_host_confirmation("# host=db30\nhost=db3\n", "db3"));
}

}  // namespace
}  // namespace interlock::fencing
