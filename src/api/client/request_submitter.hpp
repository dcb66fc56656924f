// New lock requests, as the blocking and the asynchronous calls submit them.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/key_range.hpp"
#include "client/client_transaction.hpp"
#include "client/lock_requests.hpp"

namespace interlock::detail {

struct SubmittedRequest {
  HoldResult get_hold() const {
    return {record.lock, record.is_new_lock() ? std::nullopt : std::optional(record.prior_mode)};
  }

  LockRequestRecord record;
  // The request needs no engine, so no event follows. The caller checks the lease.
  bool is_granted = false;
};

using SubmissionOrder = boost::container::small_vector<std::size_t, 16>;

// Holds the transaction's mutex, so the transaction ends either before or after all requests of one
// call. Not thread-safe.
class RequestSubmitter {
 public:
  // `transaction` may be null. `operation` has the type, the ports and the notice context.
  RequestSubmitter(ClientSession& session, ClientTransaction* transaction,
                   const Operation& operation, const RequestLimit& limit);

  // Whether this is the first request of a transaction that has not asked for admission.
  bool starts_transaction() const {
    return transaction_ != nullptr && !transaction_->has_started();
  }
  // Precedes submit_request(). Fails if any of the requests would be refused.
  Status validate_requests(std::span<const LockSpecification> specifications,
                           const RequestOptions& options);
  // Follows validate_requests(). Returns the indexes of `specifications` in the order in which they
  // must be submitted. With `is_ordered` that is the order of their names, and each request waits
  // for the grant of the previous one, unless they are try-locks or adoptions.
  SubmissionOrder choose_order(std::span<const LockSpecification> specifications, bool is_ordered);
  // Only a request with kHoldFlag can fail, and it waits for the engine if the transaction may have
  // a lock on the name.
  Result<SubmittedRequest> submit_request(const LockSpecification& specification,
                                          std::uint64_t context) {
    Result<SubmittedRequest> request = dispatch_request(specification, context);
    if (transaction_ != nullptr && transaction_->savepoints_ && request.is_ok()) [[unlikely]] {
      const Client::FailureGuard failure_guard(session_.get_client());
      transaction_->savepoints_->record_request(request->get_hold(), specification.mode);
    }
    return request;
  }

 private:
  Result<SubmittedRequest> dispatch_request(const LockSpecification& specification,
                                            std::uint64_t context);
  // Returns the transaction's strongest lock on exactly `range` of `name`, or 0.
  Result<Handle> find_lock(std::string_view name, RangeView range);
  // Precedes the submission of `operation`.
  void stage_range(Operation& operation, RangeView range);
  Result<SubmittedRequest> reuse_lock(Handle lock, Mode mode, bool is_fast_lock);
  LockRequestRecord add_new_lock(Handle lock, Mode mode, bool has_range = false);
  Handle try_fast_path(const HashedName& name, Mode mode);

  ClientSession& session_;
  ClientTransaction* const transaction_;
  std::unique_lock<std::mutex> transaction_lock_;
  Operation operation_;
  const RequestLimit& limit_;
  GrantData* grant_data_ = nullptr;
  bool allows_fast_path_ = false;
  bool is_sequence_ = false;
};

// Fails unless a call with `specification_count` requests has space for as many IDs in `locks`.
Status prepare_lock_ids(std::size_t specification_count, std::span<LockId> locks);

}  // namespace interlock::detail
