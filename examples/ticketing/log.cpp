#include "ticketing/log.hpp"

#include <xxhash.h>

#include <algorithm>

#include "ticketing/redo.hpp"

namespace ticketing {
namespace {

using interlock::NodeId;

// A read starts small, since most continue a log near its end.
constexpr std::size_t kMinReadRecordCount = 256;
constexpr std::size_t kMaxReadRecordCount = 16384;

std::uint64_t compute_checksum(const LogRecord& record) {
  static_assert(std::has_unique_object_representations_v<LogRecord>);
  const auto bytes = std::as_bytes(std::span(&record, 1)).subspan(sizeof(record.checksum));
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::size_t count_slots_until_wraparound(Lsn lsn) { return kLogCapacity - lsn % kLogCapacity; }

Task<Lsn> read_start_lsn(EventLoop& loop, NodeId server) {
  Lsn lsn = 0;
  co_await loop.read_disk(get_log_header_offset(server),
                          std::as_writable_bytes(std::span(&lsn, 1)));
  co_return lsn;
}

// Appends the records from `lsn` on to `tickets`, and returns the LSN at which they end.
Task<Lsn> read_records(EventLoop& loop, NodeId server, Lsn lsn, std::deque<Ticket>& tickets) {
  std::vector<LogRecord> chunk;
  for (std::size_t size = kMinReadRecordCount;; size = std::min(4 * size, kMaxReadRecordCount)) {
    chunk.resize(std::min(size, count_slots_until_wraparound(lsn)));
    co_await loop.read_disk(get_record_offset(server, lsn),
                            std::as_writable_bytes(std::span(chunk)));
    for (const LogRecord& record : chunk) {
      if (record.lsn != lsn || record.checksum != compute_checksum(record)) {
        co_return lsn;
      }
      tickets.push_back(record.ticket);
      ++lsn;
    }
  }
}

// As read_records(), but skips dropped records. A slot that was dropped and reused during the read
// looks like the end of the log. The header is then beyond it, and the read continues from there.
Task<Lsn> read_log(EventLoop& loop, NodeId server, Lsn lsn, std::deque<Ticket>& tickets) {
  Lsn start_lsn = co_await read_start_lsn(loop, server);
  if (start_lsn == 0) {
    co_return 0;  // The log was never opened.
  }
  do {
    lsn = co_await read_records(loop, server, std::max(lsn, start_lsn), tickets);
    start_lsn = co_await read_start_lsn(loop, server);
  } while (start_lsn > lsn);
  co_return lsn;
}

}  // namespace

Task<> LogReader::read_new_records() {
  // A read that has already started may have passed a record that the caller needs.
  for (const std::uint64_t count = started_read_count_ + 1; ended_read_count_ < count;) {
    if (started_read_count_ > ended_read_count_) {
      co_await read_ended_.wait();
    } else {
      ++started_read_count_;
      co_await read_all_logs();
      ++ended_read_count_;
      read_ended_.notify_all();
    }
  }
}

Task<> LogReader::read_all_logs() {
  const auto read_one_log = [&](NodeId server) -> Task<> {
    Log& log = logs_[server];
    log.end_lsn = co_await read_log(loop_, server, log.end_lsn, log.tickets);
  };
  co_await run_concurrently(logs_.size(), logs_.size(), read_one_log);
  co_await loop_.flush_disk();  // A write is readable before it is durable.
  for (Log& log : logs_) {
    for (; log.indexed_count < log.tickets.size(); ++log.indexed_count) {
      const Ticket* ticket = &log.tickets[log.indexed_count];
      visit_pages(ticket->booking, [&](PageId id) {
        std::vector<const Ticket*>& tickets = tickets_by_page_[id];
        if (tickets.empty() || tickets.back() != ticket) {
          tickets.push_back(ticket);
        }
      });
    }
  }
}

void LogReader::visit_tickets(PageId id, const std::function<void(const Ticket&)>& visit) const {
  if (const auto entry = tickets_by_page_.find(id); entry != tickets_by_page_.end()) {
    for (const Ticket* ticket : entry->second) {
      visit(*ticket);
    }
  }
}

Task<> truncate_log(EventLoop& loop, NodeId server, Lsn start_lsn) {
  co_await loop.write_disk_durably(get_log_header_offset(server),
                                   std::as_bytes(std::span(&start_lsn, 1)));
}

// A torn write may have left valid records beyond the end. They were never committed, and skipping
// kLogCapacity LSNs keeps them from following a new record.
Task<> LogWriter::open_log() {
  const Lsn start_lsn = co_await read_start_lsn(loop_, get_server());
  durable_lsn_ = end_lsn_ = start_lsn + kLogCapacity;
  co_await drop_records(end_lsn_);
}

Task<Lsn> LogWriter::append_record(Ticket ticket) {
  while (end_lsn_ == start_lsn_ + kLogCapacity) {
    co_await progress_.wait();
  }
  LogRecord record = {.lsn = end_lsn_, .ticket = ticket};
  record.checksum = compute_checksum(record);
  unapplied_lsns_.insert(end_lsn_++);
  pending_records_.push_back(record);
  if (pending_records_.size() == 1) {
    loop_.spawn(write_pending_records());
  }
  while (durable_lsn_ <= record.lsn) {
    co_await progress_.wait();
  }
  co_return record.lsn;
}

Task<> LogWriter::write_pending_records() {
  std::vector<LogRecord> group;
  while (!pending_records_.empty()) {
    const std::size_t count =
        std::min(pending_records_.size(), count_slots_until_wraparound(durable_lsn_));
    group.assign(pending_records_.begin(), pending_records_.begin() + count);
    co_await loop_.write_disk_durably(get_record_offset(get_server(), durable_lsn_),
                                      std::as_bytes(std::span(group)));
    pending_records_.erase(pending_records_.begin(), pending_records_.begin() + count);
    durable_lsn_ += count;
    progress_.notify_all();
  }
}

Task<> LogWriter::drop_records(Lsn lsn) {
  co_await truncate_log(loop_, get_server(), lsn);
  start_lsn_ = lsn;
  progress_.notify_all();
}

}  // namespace ticketing
