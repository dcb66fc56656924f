#include "storage/testing/storage_fixture.hpp"

namespace interlock::storage {
namespace {

using testing::AnyOf;

// Small commits that fill a segment, an overflow record with zero pages, a shrink, and growth into
// the freed extents.
std::vector<Content> make_history() {
  return {"",
          "aaa",
          "bab",
          Content(40, 'c'),
          Content(30, 'd') + Content(10, 'c'),
          Content(50, 'e') + Content(20, '\0'),
          "f" + Content(49, 'e') + Content(19, '\0') + "f",
          "gg",
          Content(66, 'h')};
}

class CrashTest : public StorageFixture, public testing::WithParamInterface<FakeDisk::Progress> {
 protected:
  // Runs the history on a blank disk. Returns the index of the last confirmed content, or nothing
  // if the history has at most `write_count` writes.
  std::optional<std::size_t> crash_in_history(std::size_t write_count) {
    fake_disk_ = FakeDisk(fake_disk_.get_size());
    forget_lock_state();
    std::size_t confirmed_index = 0;
    const bool has_crashed = run_until_crash(write_count, [&](Session& session) {
      while (confirmed_index + 1 < history_.size()) {
        session.commit_content(history_[confirmed_index], history_[confirmed_index + 1]);
        ++confirmed_index;
        session.store.get_log().checkpoint_if_due();
      }
    });
    return has_crashed ? std::optional(confirmed_index) : std::nullopt;
  }

  bool run_until_crash(std::size_t write_count, const std::function<void(Session&)>& run) {
    fake_disk_.schedule_crash(write_count, GetParam(), ++seed_);
    try {
      run(*open_session());
    } catch (const Error& error) {
      EXPECT_TRUE(fake_disk_.has_crashed()) << error.what();
    }
    const bool has_crashed = fake_disk_.has_crashed();
    fake_disk_.clear_crash();
    return has_crashed;
  }

  void lose_power() {
    fake_disk_.lose_power();
    forget_lock_state();
  }

  Content expect_confirmed_or_next(std::size_t index) {
    Content content = open_session()->read_content();
    EXPECT_THAT(content,
                AnyOf(history_[index], history_[std::min(index + 1, history_.size() - 1)]));
    return content;
  }

  void expect_usable(const Content& content) {
    const Content next_content = "z" + content.substr(content.empty() ? 0 : 1) + "z";
    open_session()->commit_content(content, next_content);
    EXPECT_TRUE(open_session()->store.get_log().checkpoint_all());
    lose_power();
    EXPECT_EQ(open_session()->read_content(), next_content);
  }

  const std::vector<Content> history_ = make_history();
  std::uint32_t seed_ = 0;
};

TEST_P(CrashTest, PowerLossAtEveryWriteKeepsConfirmedCommits) {
  std::size_t write_count = 0;
  for (; const auto confirmed_index = crash_in_history(write_count); ++write_count) {
    SCOPED_TRACE(write_count);
    lose_power();
    expect_usable(expect_confirmed_or_next(*confirmed_index));
  }
  EXPECT_GT(write_count, 3 * history_.size());
}

TEST_P(CrashTest, WhatWasReadAfterAWritersDeathSurvivesAPowerLoss) {
  for (std::size_t count = 0; const auto confirmed_index = crash_in_history(count); ++count) {
    SCOPED_TRACE(count);
    const Content content = expect_confirmed_or_next(*confirmed_index);
    lose_power();
    EXPECT_EQ(open_session()->read_content(), content);
  }
}

// The first checkpoint follows the writer's death, while its last write is not durable.
TEST_P(CrashTest, PowerLossAtEveryWriteOfTheNextCheckpointKeepsConfirmedCommits) {
  for (std::size_t count = 0; const auto confirmed_index = crash_in_history(count); ++count) {
    const FakeDisk crashed_disk = fake_disk_;
    bool has_crashed = true;
    for (std::size_t checkpoint_count = 0; has_crashed; ++checkpoint_count) {
      SCOPED_TRACE(testing::Message() << count << ", " << checkpoint_count);
      fake_disk_ = crashed_disk;
      has_crashed = run_until_crash(
          checkpoint_count, [](Session& session) { session.store.get_log().checkpoint_all(); });
      lose_power();
      expect_confirmed_or_next(*confirmed_index);
    }
  }
}

// The catalog's fixed area has room for 325 such names.
std::string make_long_name(std::size_t index) {
  std::string name = std::to_string(index);
  name.resize(kMaxFileNameSize, 'x');
  return name;
}

class ExtensionCrashTest : public CrashTest {
 protected:
  // Formats the disk at 3 MiB, which gives it 16 root pages, and creates `file_count` files.
  void create_files(std::size_t file_count) {
    open_session()->commit_content("", "abc");
    FakeDisk grown_disk(file_count < 32 ? 16 << 20 : 96 << 20);
    std::ranges::copy(fake_disk_.get_content(), grown_disk.get_content().begin());
    fake_disk_ = std::move(grown_disk);
    const std::unique_ptr<Session> session = open_session();
    for (std::size_t index = 1; index < file_count; ++index) {
      session->store.get_catalog().open_file(make_long_name(index), /*may_create=*/true);
    }
  }

  void expect_atomic_creation(const std::function<bool()>& is_extended) {
    ASSERT_FALSE(is_extended());
    const FakeDisk original_disk = fake_disk_;
    const std::string name = make_long_name(0);
    bool has_crashed = true;
    for (std::size_t count = 0; has_crashed; ++count) {
      SCOPED_TRACE(count);
      fake_disk_ = original_disk;
      forget_lock_state();
      has_crashed = run_until_crash(count, [&](Session& session) {
        session.store.get_catalog().open_file(name, /*may_create=*/true);
      });
      lose_power();
      open_session(name)->commit_content("", Content(70, 'd'));
      lose_power();
      EXPECT_EQ(open_session()->read_content(), "abc");
      EXPECT_EQ(open_session(name)->read_content(), Content(70, 'd'));
      EXPECT_TRUE(is_extended());
    }
  }
};

TEST_P(ExtensionCrashTest, PowerLossAtEveryWriteOfTheMigrationKeepsAllFiles) {
  create_files(16);
  expect_atomic_creation([this] { return fake_disk_.get_content()[12] == std::byte{2}; });
}

TEST_P(ExtensionCrashTest, PowerLossAtEveryWriteOfTheFirstContinuationKeepsAllFiles) {
  create_files(326);
  expect_atomic_creation([this] {
    return open_session()->store.get_catalog().read_all_extents().contains(kContinuationOwners[0]);
  });
}

TEST_P(ExtensionCrashTest, NewRootInAFreedExtentIsEmpty) {
  create_files(16);
  const std::unique_ptr<Session> session = open_session();
  session->commit_content("abc", Content(64, 'e'));
  session->commit_content(Content(64, 'e'), Content(66, 'e'));
  session->commit_content(Content(66, 'e'), "e");
  EXPECT_EQ(open_session("new")->read_content(), "");
}

INSTANTIATE_TEST_SUITE_P(Progress, ExtensionCrashTest,
                         testing::Values(FakeDisk::Progress::random_sectors,
                                         FakeDisk::Progress::all_writes));
INSTANTIATE_TEST_SUITE_P(Progress, CrashTest,
                         testing::Values(FakeDisk::Progress::random_sectors,
                                         FakeDisk::Progress::random_writes,
                                         FakeDisk::Progress::all_writes));

}  // namespace
}  // namespace interlock::storage
