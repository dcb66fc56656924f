// Makes the held locks of a transaction persistent together.
#pragma once

#include <map>
#include <memory>

#include "requester/requester.hpp"

namespace interlock {

// The masters learn first, through a conversion of each lock to its own mode. So whenever the log
// has the prepared transaction, a failure of this node leaves all its locks retained. One record
// of the log then prepares them all. Engine documents the operations.
class TransactionPreparer {
 public:
  TransactionPreparer(NodeContext& context, Requester& requester)
      : context_(context), requester_(requester) {}

  Status prepare_transaction(TransactionHandle handle, std::string_view global_id,
                             EventTarget target);
  Status bind_global_id(TransactionHandle handle, std::string_view global_id);

  void handle_message(MemberId sender, const PrepareFlushRequest& request);

  bool has_finished_conversions() const { return !finished_conversions_.empty(); }
  void handle_finished_conversions();

 private:
  struct Flush {
    MemberId keeper = MemberId::none;
    std::uint64_t number = 0;
    std::size_t preparation_count = 0;  // Of those that it still awaits.
  };

  struct Preparation {
    std::string global_id;
    std::vector<LockId> locks;
    std::vector<LockId> converted_locks;  // They were not persistent.
    std::size_t pending_conversion_count = 0;
    StatusCode status = StatusCode::ok;
    PoolIndex acknowledgement = 0;
    std::vector<std::shared_ptr<Flush>> flushes;
  };

  Result<PoolIndex> find_unprepared_transaction(TransactionHandle handle,
                                                std::string_view global_id) const;
  Result<std::vector<LockId>> list_held_locks(PoolIndex transaction);
  void publish_locks(TransactionHandle handle);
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
};

}  // namespace interlock
