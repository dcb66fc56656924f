// Runs each short example against a real disk service.
#include <gmock/gmock.h>

#include "cluster/local_cluster.hpp"
#include "posix/files.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

std::string run_example(const std::string& name) {
  setenv("INTERLOCK_LOG_LEVEL", "off", /*replace=*/1);
  const posix::TemporaryDirectory directory;
  const std::filesystem::path config_file = get_config_file(directory.get_path());
  const std::filesystem::path output_file = directory.get_path() / "output";
  const ClusterConfig config = *prepare_local_cluster(directory.get_path(), 2);
  const ChildProcess disk = *start_disk(config_file);
  ChildProcess example = *ChildProcess::spawn(
      {{get_interlock_program().replace_filename("example_" + name), config_file}, output_file});
  EXPECT_EQ(example.wait_for_exit(std::chrono::minutes(2)), 0);
  return *posix::read_file(output_file, 1 << 20);
}

TEST(ExamplesTest, AsyncBookingRetriesItsOneVictim) {
  EXPECT_EQ(run_example("async_booking"), "retrying after deadlock\ncommitted\ncommitted\n");
}

TEST(ExamplesTest, DdlTimesOutUntilTheWriterEnds) {
  EXPECT_EQ(run_example("ddl_timeout"), "timed out\naltered\n");
}

// A lapsed lease turns a hit into a revalidation.
TEST(ExamplesTest, CacheReadsTheDiskOnlyAfterAChange) {
  EXPECT_THAT(run_example("coherent_cache"),
              testing::MatchesRegex("fare 100 from disk\n"
                                    "fare 100 from (revalidated )?cache\n"
                                    "fare 120 from disk\n"
                                    "fare 120 from revalidated cache\n"));
}

}  // namespace
}  // namespace interlock
