// Makes the held locks of a transaction persistent together.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "requester/requester.hpp"

namespace interlock {

// The masters learn first, through a conversion of each lock to its own mode. So whenever the log
// has the prepared transaction, a failure of this node leaves all its locks retained. One record
// of the log then prepares them all. A large transaction takes both steps in slices. Engine
// documents the operations.
class TransactionPreparer {
 public:
  TransactionPreparer(NodeContext& context, Requester& requester)
      : context_(context), requester_(requester) {}

  Status prepare_transaction(TransactionHandle handle, std::string_view global_id,
                             EventTarget target);
  Status bind_global_id(TransactionHandle handle, std::string_view global_id);

  void handle_message(MemberId sender, const PrepareFlushRequest& request);

  bool has_background_work() const {
    return !finished_conversions_.empty() || can_continue_conversions() ||
           !publishing_transactions_.empty() || !settling_transactions_.empty();
  }
  void run_slice();

 private:
  struct Flush {
    MemberId keeper = MemberId::none;
    std::uint64_t number = 0;
    std::size_t preparation_count = 0;  // Of those that it still awaits.
  };

  struct Preparation {
    std::string global_id;
    std::vector<LockId> locks;
    std::vector<LockId> converted_locks;       // They were not persistent.
    std::size_t unsent_conversion_count = 0;   // At the back of converted_locks.
    std::size_t pending_conversion_count = 0;  // Includes the unsent ones.
    std::size_t published_count = 0;           // At the front of `locks`.
    std::uint64_t request_number = 0;
    GroupDescription group;
    StatusCode status = StatusCode::ok;
    RetryCause retry_cause = RetryCause::none;
    PoolIndex acknowledgement = 0;
    std::vector<std::shared_ptr<Flush>> flushes;
  };

  Result<PoolIndex> find_unprepared_transaction(TransactionHandle handle,
                                                std::string_view global_id) const;
  Result<std::vector<LockId>> list_held_locks(PoolIndex transaction);
  bool can_continue_conversions() const {
    return !converting_transactions_.empty() && sent_conversion_count_ <= context_.slice_size;
  }
  // Returns 0 unless the lock is still part of the transaction, and above NL.
  PoolIndex find_prepared_lock(TransactionHandle handle, LockId id) const;
  // Each of these three runs one slice, and returns whether it was the last.
  bool convert_locks(TransactionHandle handle);
  bool publish_locks(TransactionHandle handle);
  // Ends the provisional state of the converted locks, and then reports the outcome.
  bool settle_persistence(TransactionHandle handle);
  void begin_publication(TransactionHandle handle);
  void finish_flush_part(Flush& flush);
  void finish_preparation(TransactionHandle handle, StatusCode status,
                          RetryCause cause = RetryCause::none);

  NodeContext& context_;
  Requester& requester_;
  LockTable& table_ = requester_.get_table();
  PersistentLockPublisher& publisher_ = requester_.get_link().get_publisher();
  TransactionTable& transactions_ = table_.get_transactions();
  std::vector<FinishedConversion>& finished_conversions_ =
      requester_.get_completer().get_finished_conversions();
  std::map<TransactionHandle, Preparation> preparations_;
  std::deque<TransactionHandle> converting_transactions_;
  std::deque<TransactionHandle> publishing_transactions_;
  std::deque<TransactionHandle> settling_transactions_;
  std::size_t sent_conversion_count_ = 0;  // Of those that have not finished.
};

}  // namespace interlock
