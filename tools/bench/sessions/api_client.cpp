#include "bench/sessions/blocking_client.hpp"

namespace interlock::bench {
namespace {

class ApiClient final : public BlockingClient {
 public:
  explicit ApiClient(Node& node) : node_(node) {}

  StatusCode begin_transaction() override {
    Result<Transaction> transaction = node_.begin_transaction();
    const StatusCode status = transaction.get_status().get_code();
    if (transaction.is_ok()) {
      transaction_ = *std::move(transaction);
    }
    return status;
  }

  StatusCode acquire_lock(std::string_view name, Mode mode, bool no_wait, LockId& lock) override {
    if (transaction_) {
      const Result<LockId> result = transaction_->acquire(name, mode, {.no_wait = no_wait});
      lock = result.is_ok() ? *result : LockId::none;
      return result.get_status().get_code();
    }
    Result<Lock> result = node_.acquire(name, mode, {.no_wait = no_wait});
    const StatusCode status = result.get_status().get_code();
    if (result.is_ok()) {
      lock = standalone_locks_.emplace_back(*std::move(result)).get_id();
    }
    return status;
  }

  StatusCode convert_lock(LockId lock, Mode mode) override {
    return node_.convert(lock, mode).get_code();
  }
  StatusCode release_lock(LockId lock) override { return node_.release(lock).get_code(); }
  void prefetch_lock(std::string_view name, Mode mode) override {
    std::ignore = node_.prefetch_lock(name, mode);
  }

  StatusCode release_all() override {
    for (Lock& lock : standalone_locks_) {
      std::ignore = lock.release();  // A fence also fails the next request.
    }
    standalone_locks_.clear();
    std::optional<Transaction> transaction = std::exchange(transaction_, std::nullopt);
    return transaction ? transaction->end().get_code() : StatusCode::ok;
  }

 private:
  Node& node_;
  std::optional<Transaction> transaction_;
  std::vector<Lock> standalone_locks_;
};

}  // namespace

std::unique_ptr<BlockingClient> make_api_client(Node& node) {
  return std::make_unique<ApiClient>(node);
}

}  // namespace interlock::bench
