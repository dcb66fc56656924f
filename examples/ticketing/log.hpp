// The redo logs. Each server appends to its own, and a recovery reads them all. Not thread-safe.
//
// Invariant: a log keeps each record until its pages on the disk have its changes. So a page on the
// disk, with the records of all logs, gives every committed change to that page.
#pragma once

#include <set>
#include <unordered_map>

#include "ticketing/event_loop.hpp"
#include "ticketing/storage.hpp"

namespace ticketing {

// Reads the logs of all servers. It needs no lock, and the servers may keep writing.
class LogReader {
 public:
  explicit LogReader(EventLoop& loop) : loop_(loop), read_ended_(loop) {}

  // Afterwards the reader has each record that a log had at the call, unless it was dropped since.
  // It visits only durable ones. Concurrent calls share their reads.
  Task<> read_new_records();

  // These include the records that were dropped after an earlier read.
  const std::deque<Ticket>& get_tickets(interlock::NodeId server) const {
    return logs_[server].tickets;
  }
  // Visits the tickets that change the page `id`, in no order.
  void visit_tickets(PageId id, const std::function<void(const Ticket&)>& visit) const;

  Lsn get_end_lsn(interlock::NodeId server) const { return logs_[server].end_lsn; }

 private:
  struct Log {
    std::deque<Ticket> tickets;
    std::size_t indexed_count = 0;
    Lsn end_lsn = 0;
  };

  Task<> read_all_logs();

  EventLoop& loop_;
  std::array<Log, kMaxServerCount> logs_;
  std::unordered_map<PageId, std::vector<const Ticket*>> tickets_by_page_;
  std::uint64_t started_read_count_ = 0;
  std::uint64_t ended_read_count_ = 0;
  Condition read_ended_;
};

// Drops the records below `start_lsn`. The caller holds the log's lock.
Task<> truncate_log(EventLoop& loop, interlock::NodeId server, Lsn start_lsn);

// This server's log, with group commit: the records that arrive during one write share the next.
class LogWriter {
 public:
  explicit LogWriter(EventLoop& loop) : loop_(loop), progress_(loop) {}

  // The caller holds the log's lock, so a recovery has emptied the log.
  Task<> open_log();
  // Returns when the record is durable, which commits the booking. Waits while the log is full.
  Task<Lsn> append_record(Ticket ticket);
  // The pages in the cache have the record's changes.
  void mark_applied(Lsn lsn) { unapplied_lsns_.erase(lsn); }
  // The pages on the disk have the changes of the records below `lsn`. One call at a time.
  Task<> drop_records(Lsn lsn);

  Lsn get_start_lsn() const { return start_lsn_; }
  Lsn get_applied_lsn() const {
    return unapplied_lsns_.empty() ? end_lsn_ : *unapplied_lsns_.begin();
  }

 private:
  interlock::NodeId get_server() const { return loop_.get_node().get_incarnation().node; }
  Task<> write_pending_records();

  EventLoop& loop_;
  // start_lsn_ <= get_applied_lsn() <= durable_lsn_ <= end_lsn_ <= start_lsn_ + kLogCapacity
  Lsn start_lsn_ = 0;
  Lsn durable_lsn_ = 0;
  Lsn end_lsn_ = 0;
  std::set<Lsn> unapplied_lsns_;
  std::deque<LogRecord> pending_records_;  // From durable_lsn_ to end_lsn_.
  Condition progress_;                     // Of start_lsn_ or durable_lsn_.
};

}  // namespace ticketing
