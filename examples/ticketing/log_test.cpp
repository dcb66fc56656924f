#include "ticketing/log.hpp"

#include "runtime/testing/cluster_fixture.hpp"
#include "ticketing/testing/task_runner.hpp"

namespace ticketing {
namespace {

using testing::ElementsAre;

class LogTest : public interlock::ClusterFixture {
 protected:
  void SetUp() override {
    open_nodes();
    loop_.emplace(nodes_[0], [](const interlock::Event&) {});
    reopen_log();
  }

  void reopen_log() { ASSERT_TRUE(run_task(*loop_, writer_.emplace(*loop_).open_log())); }

  Task<Lsn> append_booking(BookingId id) { return writer_->append_record({{id, 1, {id}}}); }

  void commit_bookings(BookingId first_id, BookingId end_id) {
    std::vector<Task<Lsn>> appends;
    for (BookingId id = first_id; id < end_id; ++id) {
      appends.push_back(append_booking(id));
    }
    ASSERT_TRUE(run_task(*loop_, appends.back()));
  }

  std::vector<BookingId> read_bookings(LogReader& reader) {
    EXPECT_TRUE(run_task(*loop_, reader.read_new_records()));
    std::vector<BookingId> ids;
    for (const Ticket& ticket : reader.get_tickets(0)) {
      ids.push_back(ticket.booking.id);
    }
    return ids;
  }

  std::vector<BookingId> read_bookings() {
    LogReader reader(*loop_);
    return read_bookings(reader);
  }

  std::optional<EventLoop> loop_;
  std::optional<LogWriter> writer_;
};

TEST_F(LogTest, FullLogWaitsForTruncationAndThenWrapsAround) {
  commit_bookings(1, kLogCapacity + 1);
  const Task<Lsn> append = append_booking(kLogCapacity + 1);
  EXPECT_EQ(read_bookings().size(), kLogCapacity);
  EXPECT_FALSE(append.is_done());

  ASSERT_TRUE(run_task(*loop_, writer_->drop_records(writer_->get_start_lsn() + kLogCapacity - 1)));
  ASSERT_TRUE(run_task(*loop_, append));
  EXPECT_THAT(read_bookings(), ElementsAre(kLogCapacity, kLogCapacity + 1));
}

TEST_F(LogTest, ReaderContinuesWithNewRecordsAndSkipsDroppedOnes) {
  LogReader reader(*loop_);
  commit_bookings(1, 3);
  EXPECT_THAT(read_bookings(reader), ElementsAre(1, 2));
  commit_bookings(3, 6);
  ASSERT_TRUE(run_task(*loop_, writer_->drop_records(writer_->get_start_lsn() + 3)));
  EXPECT_THAT(read_bookings(reader), ElementsAre(1, 2, 4, 5));
}

TEST_F(LogTest, RecordsBeyondTornWriteNeverReappear) {
  commit_bookings(1, 5);
  const Lsn torn_lsn = writer_->get_start_lsn() + 1;
  const std::array garbage = {std::byte{0xFF}};
  EXPECT_TRUE(nodes_[0]
                  .write_disk(get_record_offset(0, torn_lsn) + sizeof(LogRecord) - 1, garbage)
                  .is_ok());
  EXPECT_THAT(read_bookings(), ElementsAre(1));

  ASSERT_TRUE(run_task(*loop_, truncate_log(*loop_, 0, torn_lsn)));  // As a recovery does.
  reopen_log();
  commit_bookings(9, 10);
  EXPECT_THAT(read_bookings(), ElementsAre(9));
}

}  // namespace
}  // namespace ticketing
