#include "storage/testing/storage_fixture.hpp"

namespace interlock::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class SharedFileTest : public StorageFixture {
 protected:
  PageId get_page_id(Session& session, std::size_t index) {
    Catalog& catalog = session.store.get_catalog();
    return catalog.read_extents(catalog.open_file("file", false)).get_frame(index);
  }

  // Runs `change`, and then gives each of `names` its earlier value block again.
  void revert_values(const std::vector<std::string>& names, const std::function<void()>& change) {
    std::vector<ValueBlock> values;
    for (const std::string& name : names) {
      Lock lock = acquire_lock(0, name);
      values.push_back(get_value(nodes_[0].get_value(lock.get_id())));
      EXPECT_OK(lock.release());
    }
    change();
    for (std::size_t index = 0; index < names.size(); ++index) {
      Lock lock = acquire_lock(0, names[index]);
      EXPECT_OK(nodes_[0].set_value(lock.get_id(), values[index].get_bytes()));
      EXPECT_OK(lock.release());
    }
  }
};

TEST_F(SharedFileTest, ReadsOnlyThePagesThatAnotherSessionChanged) {
  const auto writer = open_session();
  const auto reader = open_session();
  writer->commit_content("", "aaaa");
  EXPECT_EQ(reader->read_content(), "aaaa");
  writer->commit_content("aaaa", "aaba");
  const std::size_t read_count = fake_disk_.get_read_count();
  EXPECT_EQ(reader->read_content(), "aaba");
  EXPECT_EQ(reader->read_content(), "aaba");
  EXPECT_EQ(writer->read_content(), "aaba");
  EXPECT_EQ(fake_disk_.get_read_count(), read_count + 1);
}

TEST_F(SharedFileTest, CachesAPageAgainAfterItsValueBlockWasInvalidated) {
  const auto session = open_session();
  session->commit_content("", "a");
  EXPECT_OK(acquire_lock(0, "0/" + get_page_lock_name(get_page_id(*session, 0)))
                .release({.invalidate_value = true}));
  std::size_t read_count = fake_disk_.get_read_count();
  EXPECT_EQ(session->read_content(), "a");
  EXPECT_GT(fake_disk_.get_read_count(), read_count);
  read_count = fake_disk_.get_read_count();
  EXPECT_EQ(session->read_content(), "a");
  EXPECT_EQ(fake_disk_.get_read_count(), read_count);
}

TEST_F(SharedFileTest, StaleValueOfAPageLosesNoCommit) {
  const auto session = open_session();
  for (const bool has_checkpoint : {false, true}) {
    session->commit_content("", "a");
    const auto stale = open_session();
    EXPECT_EQ(stale->read_content(), "a");
    revert_values({"0/" + get_page_lock_name(get_page_id(*session, 0))},
                  [&] { session->commit_content("a", "b"); });
    EXPECT_TRUE(!has_checkpoint || session->store.get_log().checkpoint_all());
    EXPECT_THAT([&] { stale->commit_content("a", "c"); },
                ThrowsMessage<Error>(HasSubstr("nothing was committed")));
    stale->file.end_transaction();
    EXPECT_EQ(stale->read_content(), "b");
  }
}

TEST_F(SharedFileTest, StaleValueAndCheckpointBetweenAnyTwoReadsLoseNoCommit) {
  bool has_run = true;
  for (std::size_t range_count = 0; std::exchange(has_run, false); ++range_count) {
    fake_disk_ = FakeDisk(fake_disk_.get_size());
    forget_lock_state();
    const std::string prefix = std::to_string(start_count_) + "/";
    const auto session = open_session();
    const auto stale = open_session();
    Lock segment = acquire_lock(0, prefix + "1/log");
    session->commit_content("", "a");
    LockClient locks(nodes_[0], prefix);
    Catalog& catalog = session->store.get_catalog();
    PageReader reader(fake_disk_, catalog, open_layout(fake_disk_, locks, /*may_format=*/false));
    Checkpointer checkpointer(fake_disk_, locks, catalog, reader);
    ASSERT_TRUE(checkpointer.checkpoint_segment(0));
    EXPECT_EQ(stale->read_content(), "a");
    revert_values({prefix + get_page_lock_name(get_page_id(*session, 0))},
                  [&] { session->commit_content("a", "b"); });
    segment = acquire_lock(0, prefix + "0/log");
    fake_disk_.set_read_hook(range_count, [&] { has_run = checkpointer.checkpoint_segment(0); });
    EXPECT_THAT([&] { stale->commit_content("a", "c"); },
                ThrowsMessage<Error>(HasSubstr("nothing was committed")));
    stale->file.end_transaction();
  }
}

TEST_F(SharedFileTest, StaleValueOfALogSegmentLosesNoCommit) {
  const auto session = open_session();
  const Lock other_segment = acquire_lock(0, "0/1/log");
  session->commit_content("", "aa");
  revert_values({"0/0/log"}, [&] { session->commit_content("aa", "ba"); });
  EXPECT_THAT([&] { session->commit_content("ba", "bc"); },
              ThrowsMessage<Error>(HasSubstr("nothing was committed")));
  session->file.end_transaction();
  session->commit_content("ba", "bc");
  forget_lock_state();
  EXPECT_EQ(open_session()->read_content(), "bc");
}

TEST_F(SharedFileTest, StaleContentIdLosesNoCommit) {
  const auto stale = open_session();
  const auto begin_serially = [&] {
    stale->file.begin_transaction(false,
                                  [](FileLocks& locks) { locks.lock_for_read(Mode::PR, true); });
  };
  stale->commit_content("", "a");
  PageBytes copy;
  begin_serially();
  stale->file.read_bytes(0, copy);
  stale->file.end_transaction();
  const PageId root = stale->store.get_catalog().open_file("file", false);
  revert_values({"0/" + std::to_string(root) + "/access"},
                [&] { open_session()->commit_content("a", "b"); });
  begin_serially();
  ASSERT_TRUE(stale->file.is_unchanged());
  stale->file.write_bytes(0, copy);
  stale->file.get_file_locks().lock_for_commit();
  EXPECT_THAT([&] { stale->file.commit_writes(); },
              ThrowsMessage<Error>(HasSubstr("nothing was committed")));
  stale->file.end_transaction();
  EXPECT_EQ(stale->read_content(), "b");
}

// While a demoted node has the only copy of a content ID, the value block is invalid. That copy
// returns with its lock, so a commit must wait for the lock and overwrite the value.
TEST_F(SharedFileTest, ConcurrentCommitOverwritesInvalidContentId) {
  const auto session = open_session();
  const PageId root = session->store.get_catalog().open_file("file", false);
  const std::string name = "0/" + std::to_string(root) + "/access";
  session->commit_content("", "a");
  EXPECT_OK(acquire_lock(0, name).release({.invalidate_value = true}));
  session->commit_content("a", "b");
  const Lock other_commit = acquire_lock(0, name, Mode::CW);
  EXPECT_TRUE(get_value(nodes_[0].get_value(other_commit.get_id())).is_valid);
  session->commit_content("b", "c");
}

TEST_F(SharedFileTest, ReportsTwoCommitsWithOneVersion) {
  const auto session = open_session();
  session->commit_content("", "a");
  Frame frame{.commit_id = 1, .version = 1, .page = get_page_id(*session, 0), .record_size = 1};
  frame.update_checksum();
  write_record(fake_disk_, kSegmentSize - 1, {&frame, 1});
  forget_lock_state();
  EXPECT_THAT([&] { open_session()->read_content(); },
              ThrowsMessage<Error>(HasSubstr("two commits have written version 1")));
}

TEST_F(SharedFileTest, CheckpointBetweenAnyTwoReadsHidesNoVersion) {
  for (const std::size_t page_count : {3, 70}) {
    bool has_run = true;
    for (std::size_t read_count = 0; std::exchange(has_run, false); ++read_count) {
      fake_disk_ = FakeDisk(fake_disk_.get_size());
      forget_lock_state();
      open_session()->commit_content("", "aaa");
      open_session()->commit_content("aaa", Content(page_count, 'b'));
      forget_lock_state();
      const auto reader = open_session();
      fake_disk_.set_read_hook(read_count, [&] {
        const auto other = open_session("other");
        has_run = other->store.get_log().checkpoint_all();
        other->commit_content("", Content(60, 'x'));
      });
      EXPECT_EQ(reader->read_content(), Content(page_count, 'b')) << read_count;
    }
  }
}

TEST_F(SharedFileTest, CheckpointOfAnOlderRecordKeepsTheNewerHomeFrame) {
  const auto session = open_session();
  for (const auto& [busy_segment, content] : {std::pair("0/0/log", "a"), {"0/1/log", "b"}}) {
    Lock segment = acquire_lock(0, busy_segment);
    session->commit_content("", content);
    EXPECT_OK(segment.release());
  }
  EXPECT_TRUE(session->store.get_log().checkpoint_all());
  forget_lock_state();
  EXPECT_EQ(open_session()->read_content(), "b");
}

TEST_F(SharedFileTest, RecordThatLacksItsLastIndexEntryIsNotCommitted) {
  const auto session = open_session();
  session->commit_content("", "aa");
  EXPECT_TRUE(session->store.get_log().checkpoint_all());
  session->commit_content("", "bb");
  for (const FrameNumber first : {0U, kSegmentSize}) {
    fake_disk_.write_bytes(get_index_offset(first + 1), get_bytes(IndexEntry{}));
  }
  forget_lock_state();
  EXPECT_EQ(open_session()->read_content(), "aa");
}

TEST_F(SharedFileTest, StoppedCheckpointerBlocksNoCommit) {
  fake_disk_ = FakeDisk(20 << 20);
  const auto session = open_session();
  session->commit_content("", "aaaaaaaa");
  const Lock segment = acquire_lock(0, "0/0/log");
  const Lock home = acquire_lock(0, "0/" + std::to_string(get_page_id(*session, 0)) + "/home");
  for (int index = 1; index <= 'z'; ++index) {
    session->commit_content("", Content(8, static_cast<char>(index)));
    session->store.get_log().checkpoint_if_due();
  }
  forget_lock_state();
  EXPECT_EQ(open_session()->read_content(), "zzzzzzzz");
}

TEST_F(SharedFileTest, FileRegrowsElsewhereAfterAnotherTookItsExtents) {
  const auto session = open_session();
  session->commit_content("", Content(100, 'a'));
  EXPECT_EQ(session->read_content(), Content(100, 'a'));
  session->commit_content("a", "a");
  open_session("other")->commit_content("", Content(60, 'x'));
  session->commit_content("", Content(100, 'b'));
  EXPECT_EQ(session->read_content(), Content(100, 'b'));
  EXPECT_EQ(open_session("other")->read_content(), Content(60, 'x'));
}

TEST_F(SharedFileTest, ExtentsStayAllocatedWhileATransactionMayUseThem) {
  const auto stale = open_session();
  stale->commit_content("", Content(100, 'a'));
  EXPECT_EQ(stale->read_content(), Content(100, 'a'));
  stale->begin_transaction(/*may_release_root=*/true);
  open_session()->commit_content("a", "a");
  open_session("other")->commit_content("", Content(60, 'x'));
  PageBytes page;
  stale->file.read_bytes(70 * kPageSize, page);
  EXPECT_EQ(page[0], std::byte{'a'});
  stale->file.write_bytes(70 * kPageSize, PageBytes{});
  stale->file.get_file_locks().lock_for_commit();
  stale->file.commit_writes();
  stale->file.end_transaction();
  EXPECT_EQ(open_session("other")->read_content(), Content(60, 'x'));
}

TEST_F(SharedFileTest, FullDiskFreesTheUnusedExtentsOfAnotherFile) {
  const auto session = open_session();
  session->commit_content("", "ab");
  Catalog& catalog = session->store.get_catalog();
  catalog.grow_extents(catalog.open_file("file", false), 448);  // As a killed commit leaves them.
  open_session("other")->commit_content("", Content(150, 'x'));
  EXPECT_EQ(open_session("other")->read_content(), Content(150, 'x'));
  EXPECT_EQ(session->read_content(), "ab");
}

TEST_F(SharedFileTest, SuperblockOfADeadWriterIsDurableBeforeItsUse) {
  for (std::uint32_t seed = 0; seed < 8; ++seed) {
    fake_disk_ = FakeDisk(fake_disk_.get_size());
    forget_lock_state();
    fake_disk_.schedule_crash(0, FakeDisk::Progress::all_writes, seed);
    EXPECT_THROW(open_session(), Error);
    fake_disk_.clear_crash();
    LockClient locks(nodes_[0], "layout/");
    open_layout(fake_disk_, locks, /*may_format=*/false);
    fake_disk_.lose_power();
    EXPECT_NO_THROW(open_layout(fake_disk_, locks, /*may_format=*/false));
  }
}

TEST_F(SharedFileTest, WriterDoesNotWaitForACommitOfTheRoot) {
  const auto session = open_session();
  session->commit_content("", "aa");
  EXPECT_EQ(session->read_content(), "aa");
  Lock root = acquire_lock(
      0, "0/" + get_page_lock_name(session->store.get_catalog().open_file("file", false)));
  session->commit_content("aa", "ab");
  EXPECT_OK(root.release());
  EXPECT_EQ(open_session()->read_content(), "ab");
}

TEST_F(SharedFileTest, ReaderFinishesAnAbandonedOverflowRecord) {
  open_session()->commit_content("", Content(70, 'a'));
  forget_lock_state();
  const auto reader = open_session();
  EXPECT_EQ(reader->read_content(), Content(70, 'a'));
  reader->store.get_log().checkpoint_if_due();
  EXPECT_THAT(read_index(fake_disk_, 0, 2 * kSegmentSize), testing::Each(IndexEntry{}));
}

TEST_F(SharedFileTest, ReportsADamagedPage) {
  const auto session = open_session();
  session->commit_content("", "ab");
  EXPECT_TRUE(session->store.get_log().checkpoint_all());
  fake_disk_.get_content()[get_frame_offset(get_page_id(*session, 1)) + 100] = std::byte{'x'};
  forget_lock_state();
  EXPECT_THAT([&] { open_session()->read_content(); },
              ThrowsMessage<Error>(HasSubstr("page at offset 4096 has a wrong checksum")));
}

TEST_F(SharedFileTest, SurvivesDamageToEitherCopyOfTheCatalog) {
  open_session()->commit_content("", "ab");
  for (const std::uint64_t offset : {kCatalogOffset, kCatalogOffset + kCatalogCopySize}) {
    fake_disk_.get_content()[offset + 8] ^= std::byte{0x40};
    EXPECT_EQ(open_session()->read_content(), "ab");
    fake_disk_.get_content()[offset + 8] ^= std::byte{0x40};
  }
}

TEST_F(SharedFileTest, RefusesALaterFormat) {
  open_session();
  fake_disk_.get_content()[12] = std::byte{3};
  EXPECT_THAT([&] { open_session(); }, ThrowsMessage<Error>(HasSubstr("has database format 3")));
}

TEST_F(SharedFileTest, DoesNotGrowIntoAnotherApplicationsData) {
  const auto session = open_session();
  session->commit_content("", Content(64, 'a'));
  EXPECT_TRUE(session->store.get_log().checkpoint_all());
  // The overflow record has used the 128 frames after the file.
  std::byte& foreign_byte =
      fake_disk_.get_content()[get_frame_offset(get_page_id(*session, 63) + 129)];
  foreign_byte = std::byte{'x'};
  EXPECT_THAT([&] { session->commit_content(Content(64, 'a'), Content(193, 'a')); },
              ThrowsMessage<Error>(HasSubstr("another application's data")));
  session->file.end_transaction();
  EXPECT_TRUE(session->store.get_log().checkpoint_all());
  EXPECT_EQ(foreign_byte, std::byte{'x'});
}

}  // namespace
}  // namespace interlock::storage
