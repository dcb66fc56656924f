// One transaction's calls, and their implementation with the C++ API.
#pragma once

#include "session.hpp"

namespace history::recording {

class LockInterface {
 public:
  virtual ~LockInterface() = default;
  // Whether the application has been told that the locks of this interface are lost.
  virtual bool is_fenced() const = 0;
  virtual Result<TransactionId> begin_transaction(std::optional<TransactionId> joined_id,
                                                  uint32_t victim_cost) = 0;
  // With a null `context` these three block, and otherwise the outcome is an event.
  virtual Result<LockId> request_lock(const std::string& name, Mode mode,
                                      const RequestOptions& request_options, void* context) = 0;
  virtual Result<HoldResult> request_at_least(const std::string& name, Mode mode,
                                              const RequestOptions& request_options,
                                              void* context) = 0;
  virtual Status request_conversion(LockId lock, Mode mode, const RequestOptions& request_options,
                                    void* context) = 0;
  virtual size_t poll_events(std::span<Event> events, std::chrono::microseconds timeout) = 0;
  virtual Result<bool> cancel_request(LockId lock) = 0;
  virtual Status release_lock(LockId lock, const ReleaseOptions& release_options) = 0;
  virtual Status end_transaction(const ReleaseOptions& release_options) = 0;
  virtual Result<Savepoint> create_savepoint() = 0;
  virtual Status roll_back_to(Savepoint savepoint, const ReleaseOptions& release_options) = 0;
  virtual Result<ValueBlock> get_value(LockId lock) = 0;
  virtual Status set_value(LockId lock, std::string_view bytes) = 0;
  virtual Result<FencingToken> get_token(LockId lock) = 0;
  virtual Result<std::vector<LockDetails>> query_resource(const std::string& name) = 0;
};

class LibraryInterface : public LockInterface {
 public:
  explicit LibraryInterface(Session& session)
      : session_(session),
        node_(session.node),
        queue_(*session.queue),
        transaction_(session.transaction) {}
  bool is_fenced() const override { return session_.recorder.is_fenced; }
  Result<TransactionId> begin_transaction(std::optional<TransactionId> joined_id,
                                          uint32_t victim_cost) override {
    const TransactionOptions transaction_options{.victim_cost = victim_cost,
                                                 .notice_queue = &queue_};
    auto begun = joined_id ? node_.join_transaction(*joined_id, transaction_options)
                           : node_.begin_transaction(transaction_options);
    if (!begun.is_ok()) {
      return begun.get_status();
    }
    transaction_ = std::move(*begun);
    return transaction_.get_id();
  }
  Result<LockId> request_lock(const std::string& name, Mode mode,
                              const RequestOptions& request_options, void* context) override {
    return context ? queue_.request_lock(&transaction_, name, mode, request_options, context)
                   : transaction_.acquire(name, mode, request_options);
  }
  Result<HoldResult> request_at_least(const std::string& name, Mode mode,
                                      const RequestOptions& request_options,
                                      void* context) override {
    return context ? queue_.request_at_least(transaction_, name, mode, request_options, context)
                   : transaction_.hold_at_least(name, mode, request_options);
  }
  Status request_conversion(LockId lock, Mode mode, const RequestOptions& request_options,
                            void* context) override {
    return context ? queue_.request_conversion(lock, mode, request_options, context)
                   : node_.convert(lock, mode, request_options);
  }
  size_t poll_events(std::span<Event> events, std::chrono::microseconds timeout) override {
    return queue_.poll(events, timeout);
  }
  Result<bool> cancel_request(LockId lock) override { return node_.cancel(lock); }
  Status release_lock(LockId lock, const ReleaseOptions& release_options) override {
    return release_options.acknowledge || session_.draw_percent(50)
               ? node_.release(lock, release_options)
               : queue_.release(lock, release_options, nullptr);
  }
  Status end_transaction(const ReleaseOptions& release_options) override {
    return release_options.acknowledge || session_.draw_percent(50)
               ? transaction_.end(release_options)
               : queue_.end_transaction(transaction_, release_options, nullptr);
  }
  Result<Savepoint> create_savepoint() override { return transaction_.create_savepoint(); }
  Status roll_back_to(Savepoint savepoint, const ReleaseOptions& release_options) override {
    return transaction_.roll_back_to(savepoint, release_options);
  }
  Result<ValueBlock> get_value(LockId lock) override { return node_.get_value(lock); }
  Status set_value(LockId lock, std::string_view bytes) override {
    return node_.set_value(lock, bytes);
  }
  Result<FencingToken> get_token(LockId lock) override { return node_.get_fencing_token(lock); }
  Result<std::vector<LockDetails>> query_resource(const std::string& name) override {
    return node_.query_resource(name);
  }

 private:
  Session& session_;
  Node& node_;
  CompletionQueue& queue_;
  Transaction& transaction_;
};

}  // namespace history::recording
