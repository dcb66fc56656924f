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
  fake_disk_.get_content()[12] = std::byte{2};
  EXPECT_THAT([&] { open_session(); }, ThrowsMessage<Error>(HasSubstr("has database format 2")));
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
