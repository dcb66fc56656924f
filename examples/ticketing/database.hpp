// The transactions and checkpoints of one server. Not thread-safe.
#pragma once

#include "ticketing/log.hpp"
#include "ticketing/options.hpp"

namespace ticketing {

enum class Outcome : std::uint8_t { committed, sold_out, failed };

struct TransactionResult {
  Outcome outcome = Outcome::failed;  // Unless `committed`, nothing has changed.
  unsigned deadlock_count = 0;
};

class Database {
 public:
  // The arguments outlive the database.
  Database(EventLoop& loop, PageCache& cache, const DatabaseOptions& options)
      : loop_(loop), cache_(cache), options_(options), log_(loop), checkpoint_ended_(loop) {}

  // Waits until the previous incarnation's log is recovered. Precedes the other calls.
  Task<> open_database();
  // Writes every page and releases every lock, so that a leave needs no recovery. No transaction
  // may be running.
  Task<> close_database();

  // Durably sells all the seats of `booking`, or none.
  Task<TransactionResult> sell_seats(Booking booking);
  // The DDL: raises the schema version under exclusive table locks.
  Task<TransactionResult> alter_schema();

  std::uint64_t get_checkpoint_count() const { return checkpoint_count_; }

 private:
  // One attempt at a transaction. After any status but `ok` it has changed nothing.
  struct Attempt {
    interlock::StatusCode status = interlock::StatusCode::ok;
    Outcome outcome = Outcome::committed;
  };
  using TransactionBody = std::function<Task<Attempt>(interlock::Transaction&)>;

  bool is_valid_booking(const Booking& booking) const;
  Task<TransactionResult> run_transaction(interlock::TransactionOptions options,
                                          const TransactionBody& run_body);
  Task<interlock::StatusCode> hold_lock(interlock::Transaction& transaction, std::string_view name,
                                        interlock::Mode mode, interlock::RequestOptions options);
  Task<interlock::StatusCode> lock_seats(interlock::Transaction& transaction,
                                         const Booking& booking, interlock::Mode mode);
  Task<Attempt> try_booking(interlock::Transaction& transaction, const Booking& booking);
  Task<> apply_booking(const Ticket& ticket, Lsn lsn);
  Task<Attempt> try_schema_change(interlock::Transaction& transaction);
  Task<> run_checkpoints();
  Task<> run_checkpoint(Lsn lsn, std::size_t max_concurrency);

  EventLoop& loop_;
  PageCache& cache_;
  const DatabaseOptions& options_;
  const interlock::NodeId server_ = loop_.get_node().get_incarnation().node;
  LogWriter log_;
  interlock::LockId log_lock_ = interlock::LockId::none;
  bool is_checkpoint_running_ = false;
  Condition checkpoint_ended_;
  std::uint64_t checkpoint_count_ = 0;
};

}  // namespace ticketing
