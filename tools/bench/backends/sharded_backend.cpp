// A prototype of several engine shards per node, for measurement only (journal/engine-shards.md).
//
// Each shard of a node is a worker with its own thread, sessions, engine and connections. A name
// hashes to one shard. A step on another shard's name travels through a shared-memory ring, so no
// engine's mutex is contended. Omitted: a membership that the shards share, deadlock detection
// across shards, faults, names over 32 bytes, and sleeping when idle.
#include <sched.h>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/check.hpp"
#include "bench/backends/backend.hpp"
#include "bench/clock.hpp"
#include "bench/failure.hpp"

namespace interlock::bench {
namespace {

using Kind = ShardMessage::Kind;

// A proxy names a lock on another shard: this bit, a counter, the owning and the requesting shard.
constexpr std::uint64_t kProxyBit = std::uint64_t{1} << 63;
constexpr int kStepsPerYield = 8;

bool is_proxy(LockId lock) { return (static_cast<std::uint64_t>(lock) & kProxyBit) != 0; }
std::uint32_t get_requesting_shard(LockId proxy) {
  return static_cast<std::uint64_t>(proxy) % kMaxShardCount;
}
std::uint32_t get_owning_shard(LockId proxy) {
  return static_cast<std::uint64_t>(proxy) / kMaxShardCount % kMaxShardCount;
}

class ShardedBackend final : public Backend {
 public:
  ShardedBackend(const Plan& plan, NodeId worker, Node& node, ShardMailboxes& mailboxes)
      : shard_count_(plan.options.shard_count),
        shard_(worker % shard_count_),
        mailboxes_(std::span(mailboxes).subspan(worker - shard_, shard_count_)),
        node_(node),
        engine_(make_interlock_backend(node)) {}

  Node* get_node() override { return &node_; }
  BackendUsage get_usage() override { return engine_->get_usage(); }

  Result<LockId> request_lock(Transaction* transaction, std::string_view name, Mode mode,
                              bool no_wait, void* context) override {
    const std::uint32_t shard = std::hash<std::string_view>()(name) % shard_count_;
    if (shard == shard_) {
      return engine_->request_lock(transaction, name, mode, no_wait, context);
    }
    const LockId proxy{kProxyBit |
                       ((++proxy_count_ * kMaxShardCount + shard) * kMaxShardCount + shard_)};
    ShardMessage& message =
        outgoing_[shard].emplace_back(ShardMessage{.kind = no_wait ? Kind::try_lock : Kind::lock,
                                                   .mode = mode,
                                                   .proxy_lock = proxy,
                                                   .context = context,
                                                   .transaction = transaction});
    INTERLOCK_CHECK(name.size() <= message.name.size(), "name_size={}", name.size());
    message.name_size = name.copy(message.name.data(), name.size());
    if (transaction != nullptr) {
      used_shard_masks_[transaction] |= 1U << shard;
    }
    return proxy;
  }

  Status request_conversion(LockId lock, Mode mode, void* context) override {
    if (!is_proxy(lock)) {
      return engine_->request_conversion(lock, mode, context);
    }
    outgoing_[get_owning_shard(lock)].push_back(
        {.kind = Kind::convert, .mode = mode, .proxy_lock = lock});
    return {};
  }

  Status release_lock(LockId lock, std::string_view name) override {
    if (!is_proxy(lock)) {
      return engine_->release_lock(lock, name);
    }
    outgoing_[get_owning_shard(lock)].push_back({.kind = Kind::release, .proxy_lock = lock});
    return {};
  }

  Status end_transaction(Transaction& transaction) override {
    const std::uint32_t mask = std::exchange(used_shard_masks_[&transaction], 0);
    for (std::uint32_t shard = 0; shard < shard_count_; ++shard) {
      if ((mask & (1U << shard)) != 0) {
        outgoing_[shard].push_back({.kind = Kind::end_transaction,
                                    .proxy_lock = LockId{shard_},
                                    .transaction = &transaction});
      }
    }
    return engine_->end_transaction(transaction);
  }

  std::size_t poll_events(std::span<Event> events, Duration timeout) override {
    const MonotonicTime deadline = read_clock() + timeout;
    for (int step = 1;; ++step) {
      poll_engine();
      send_messages();
      receive_messages();
      if (!ready_events_.empty() || !operations_.empty() || read_clock() >= deadline) {
        break;
      }
      if (step % kStepsPerYield == 0) {
        sched_yield();
      }
    }
    std::size_t count = 0;
    for (; count < events.size() && !ready_events_.empty(); ready_events_.pop_front()) {
      events[count++] = ready_events_.front();
    }
    return count;
  }

  void run_batch(const std::function<void()>& submit) override {
    engine_->run_batch([&] {
      submit();
      send_messages();
      receive_messages();
      for (const ShardMessage& operation : operations_) {
        run_operation(operation);
      }
      operations_.clear();
    });
  }

 private:
  struct ProxiedLock {
    LockId lock = LockId::none;
    void* context = nullptr;
    bool is_standalone = false;
  };
  // Another shard's transaction, as far as it has locks here.
  struct TransactionPart {
    Transaction transaction;
    boost::container::small_vector<LockId, 8> proxies;
  };

  void send_messages() {
    for (std::uint32_t shard = 0; shard < shard_count_; ++shard) {
      if (!outgoing_[shard].empty()) {
        mailboxes_[shard][shard_].push_messages(outgoing_[shard]);
      }
    }
  }

  void receive_messages() {
    for (ShardMailbox& mailbox : std::span(mailboxes_[shard_]).first(shard_count_)) {
      mailbox.pop_messages([this](const ShardMessage& message) {
        if (message.kind == Kind::event) {
          ready_events_.push_back(
              {message.type, message.status, message.mode, message.proxy_lock, message.context});
        } else {
          operations_.push_back(message);
        }
      });
    }
  }

  // The context of a proxied lock's events is its proxy.
  void poll_engine() {
    for (const Event& event : std::span(polled_).first(engine_->poll_events(polled_, {}))) {
      if (const auto proxy = std::bit_cast<LockId>(event.context); is_proxy(proxy)) {
        forward_event(proxy, event);
      } else {
        ready_events_.push_back(event);
      }
    }
  }

  void forward_event(LockId proxy, const Event& event) {
    const auto entry = proxied_locks_.find(proxy);
    if (entry == proxied_locks_.end()) {
      return;  // It has been released.
    }
    outgoing_[get_requesting_shard(proxy)].push_back(
        {Kind::event, event.mode, event.type, event.status, 0, proxy, entry->second.context});
    // Nothing refers again to a refused lock, or to the NL locks that keep the seats live.
    if (entry->second.is_standalone &&
        (event.type == EventType::failed || event.mode == Mode::NL)) {
      proxied_locks_.erase(entry);
    }
  }

  void run_operation(const ShardMessage& operation) {
    const LockId proxy = operation.proxy_lock;
    if (operation.kind == Kind::convert) {
      require_ok(engine_->request_conversion(proxied_locks_.at(proxy).lock, operation.mode,
                                             std::bit_cast<void*>(proxy)));
    } else if (operation.kind == Kind::release) {
      require_ok(engine_->release_lock(proxied_locks_.at(proxy).lock, {}));
      proxied_locks_.erase(proxy);
    } else if (operation.kind == Kind::end_transaction) {
      TransactionPart& part = get_transaction_part(operation);
      require_ok(engine_->end_transaction(part.transaction));
      for (const LockId ended_proxy : part.proxies) {
        proxied_locks_.erase(ended_proxy);
      }
      part.proxies.clear();
    } else {
      request_proxied_lock(operation);
    }
  }

  TransactionPart& get_transaction_part(const ShardMessage& operation) {
    return parts_[get_requesting_shard(operation.proxy_lock)][operation.transaction];
  }

  void request_proxied_lock(const ShardMessage& operation) {
    const LockId proxy = operation.proxy_lock;
    Transaction* transaction = nullptr;
    if (operation.transaction != nullptr) {
      TransactionPart& part = get_transaction_part(operation);
      if (part.proxies.empty()) {
        part.transaction = take_value(node_.begin_transaction());
      }
      part.proxies.push_back(proxy);
      transaction = &part.transaction;
    }
    const Result<LockId> lock = engine_->request_lock(
        transaction, {operation.name.data(), operation.name_size}, operation.mode,
        operation.kind == Kind::try_lock, std::bit_cast<void*>(proxy));
    proxied_locks_[proxy] = {lock.is_ok() ? *lock : LockId::none, operation.context,
                             transaction == nullptr};
    if (!lock.is_ok()) {
      forward_event(proxy, {EventType::failed, lock.get_status().get_code(), operation.mode});
    }
  }

  const std::uint32_t shard_count_;
  const std::uint32_t shard_;
  const std::span<ShardMailboxes::value_type> mailboxes_;  // Of this node's shards.
  Node& node_;
  const std::unique_ptr<Backend> engine_;

  std::uint64_t proxy_count_ = 0;
  boost::unordered_flat_map<const Transaction*, std::uint32_t> used_shard_masks_;
  std::array<std::vector<ShardMessage>, kMaxShardCount> outgoing_;
  std::array<Event, 256> polled_;
  std::deque<Event> ready_events_;

  std::vector<ShardMessage> operations_;
  boost::unordered_flat_map<LockId, ProxiedLock> proxied_locks_;
  std::array<boost::unordered_flat_map<const Transaction*, TransactionPart>, kMaxShardCount> parts_;
};

}  // namespace

std::unique_ptr<Backend> make_sharded_backend(const Plan& plan, NodeId worker, Node& node,
                                              ShardMailboxes& mailboxes) {
  return std::make_unique<ShardedBackend>(plan, worker, node, mailboxes);
}

}  // namespace interlock::bench
