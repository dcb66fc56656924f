#include "bench/exchange.hpp"

#include <set>

#include "base/check.hpp"
#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/parsing.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kExchangePollInterval = 5ms;
constexpr Duration kIdlePollInterval = 200ms;
// How long the first host waits for the user to start the last.
constexpr Duration kStartTimeout = 10min;
constexpr std::size_t kMaxBatchBlockCount = 256;

class MemoryExchange final : public Exchange {
 public:
  MemoryExchange(const Plan& plan, NodeId node, RunState& state)
      : controls_(state.controls.data(), plan.node_count), own_control_(state.controls.at(node)) {}

  std::vector<std::string> exchange_values(ExchangeStep step, const std::string& value,
                                           const Waiter& wait) override {
    const auto index = static_cast<std::uint32_t>(step);
    auto& buffer = own_control_.exchange_values.at(index);
    INTERLOCK_CHECK(value.size() < buffer.size(), "value_size={}", value.size());
    value.copy(buffer.data(), value.size());
    own_control_.exchange_count = index + 1;
    std::vector<std::string> values;
    for (const NodeControl& control : controls_) {
      while (control.exchange_count <= index) {
        wait(kExchangePollInterval);
      }
      values.emplace_back(control.exchange_values.at(index).data());
    }
    return values;
  }

 private:
  std::span<const NodeControl> controls_;
  NodeControl& own_control_;
};

// A value is split into value blocks, which the publisher holds in PR: under NL, a block would
// become invalid when its master leaves. Block 0 holds the number of the others, and is written
// last. Nothing is concluded from a block that cannot be read, and none is ever withdrawn.
//
// A member may still belong to an earlier run, or already to a later one. So every name contains
// the publisher's incarnation, and the parameters are addressed to each reader's incarnation, which
// only a node that is waiting for its run to start does.
class ClusterExchange final : public Exchange {
 public:
  ClusterExchange(const Plan& plan, Node& node)
      : node_count_(plan.node_count),
        node_(node),
        incarnation_(node.get_incarnation()),
        queue_(take_value(node.create_queue())),
        blocks_(take_value(node.begin_transaction({.label = "bench exchange"}))) {}

  std::vector<std::string> exchange_values(ExchangeStep step, const std::string& value,
                                           const Waiter& wait) override {
    if (step == ExchangeStep::parameters) {
      return exchange_parameters(value, wait);
    }
    publish_value(get_step_key(step, incarnation_), value);
    // Polling must not affect the measurement of the idle round trip.
    const Duration interval =
        step == ExchangeStep::probed ? kIdlePollInterval : kExchangePollInterval;
    std::vector<std::string> values;
    for (NodeId peer = 0; peer < node_count_; ++peer) {
      std::optional<std::string> received;
      while (!(received = receive_value(step, peer))) {
        wait(interval);
      }
      values.push_back(*received);
    }
    return values;
  }

 private:
  static std::string get_step_key(ExchangeStep step, Incarnation publisher) {
    return fmt::format("@{}/bench-exchange/{}/step-{}", publisher.node, publisher.number,
                       static_cast<int>(step));
  }
  static std::string get_parameters_key(Incarnation publisher, Incarnation reader) {
    return fmt::format("@{}/bench-exchange/{}/to-{}-{}", publisher.node, publisher.number,
                       reader.node, reader.number);
  }

  std::vector<std::string> exchange_parameters(const std::string& value, const Waiter& wait) {
    const MonotonicTime deadline = read_clock() + kStartTimeout;
    std::set<Incarnation> readers;
    std::vector<std::string> values(node_count_);
    for (;; wait(kExchangePollInterval)) {
      std::size_t ready_count = 0;
      for (const Incarnation& member : node_.get_membership().members) {
        if (member.node >= node_count_) {
          continue;
        }
        if (readers.insert(member).second) {
          publish_value(get_parameters_key(incarnation_, member), value);
        }
        if (!participants_.contains(member)) {
          if (const auto received = read_value(get_parameters_key(member, incarnation_))) {
            values[member.node] = *received;
            participants_.insert(member);
          }
        }
        ready_count += participants_.count(member);
      }
      if (ready_count == node_count_) {
        return values;
      }
      if (read_clock() > deadline) {
        throw Failure(fmt::format("only {} of {} nodes started `interlock bench` within {} minutes",
                                  ready_count, node_count_, kStartTimeout / 1min));
      }
    }
  }

  // Returns nothing while `peer` has yet to publish, and an empty value if it has left this run.
  std::optional<std::string> receive_value(ExchangeStep step, NodeId peer) {
    for (const Incarnation& member : node_.get_membership().members) {
      if (member.node == peer) {
        const bool is_in_later_run =
            !participants_.contains(member) && read_value(get_parameters_key(member, incarnation_));
        return is_in_later_run ? std::string() : read_value(get_step_key(step, member));
      }
    }
    return std::string();
  }

  void publish_value(const std::string& key, std::string_view value) {
    constexpr std::size_t kBatchSize = kMaxBatchBlockCount * kMaxValueSize;
    for (std::size_t offset = 0; offset < value.size(); offset += kBatchSize) {
      write_blocks(key, 1 + offset / kMaxValueSize, value.substr(offset, kBatchSize));
    }
    write_blocks(key, 0, std::to_string(count_blocks(value)));
  }

  static std::size_t count_blocks(std::string_view bytes) {
    return (bytes.size() + kMaxValueSize - 1) / kMaxValueSize;
  }

  // All requests are in flight at once, since a demoted node masters none of these names.
  void write_blocks(const std::string& key, std::size_t first_index, std::string_view bytes) {
    std::vector<LockId> locks(count_blocks(bytes));
    for (std::size_t index = 0; index < locks.size(); ++index) {
      locks[index] = take_value(queue_.request_lock(
          &blocks_, fmt::format("{}/{}", key, first_index + index), Mode::EX, {}, nullptr));
    }
    wait_for_grants(locks.size());
    for (std::size_t index = 0; index < locks.size(); ++index) {
      require_ok(node_.set_value(locks[index], bytes.substr(index * kMaxValueSize, kMaxValueSize)));
      require_ok(queue_.request_conversion(locks[index], Mode::PR, {}, nullptr));
    }
    wait_for_grants(locks.size());
  }

  void wait_for_grants(std::size_t count) {
    for (Event event; count != 0;) {
      if (queue_.poll({&event, 1}, kIdlePollInterval) == 0) {
        continue;
      }
      if (event.status != StatusCode::ok) {
        throw Failure(fmt::format("a request for a block of the exchange failed with {}",
                                  get_status_code_name(event.status)),
                      event.status);
      }
      count -= event.type == EventType::granted ? 1 : 0;
    }
  }

  // Returns the blocks from first_index on, concatenated, or nothing if one is unavailable.
  std::optional<std::string> read_blocks(const std::string& key, std::size_t first_index,
                                         std::size_t count) {
    std::vector<std::string> names(count);
    std::vector<LockSpecification> specifications(count);
    for (std::size_t index = 0; index < count; ++index) {
      names[index] = fmt::format("{}/{}", key, first_index + index);
      specifications[index] = {names[index], Mode::PR};
    }
    Transaction transaction = take_value(node_.begin_transaction());
    std::vector<LockId> locks(count);
    if (!transaction.acquire_all(specifications, locks).is_ok()) {
      return std::nullopt;
    }
    std::string bytes;
    for (const LockId lock : locks) {
      const ValueBlock block = take_value(node_.get_value(lock));
      if (!block.is_valid || block.size == 0) {
        return std::nullopt;
      }
      bytes += block.get_bytes();
    }
    return bytes;
  }

  std::optional<std::string> read_value(const std::string& key) {
    const std::optional<std::size_t> block_count =
        parse_number(read_blocks(key, 0, 1).value_or(""), sizeof(Results));
    if (!block_count) {
      return std::nullopt;
    }
    return *block_count == 0 ? std::string() : read_blocks(key, 1, *block_count);
  }

  std::uint32_t node_count_;
  Node& node_;
  Incarnation incarnation_;
  CompletionQueue queue_;
  Transaction blocks_;
  std::set<Incarnation> participants_;  // Those with which this incarnation exchanged parameters.
};

}  // namespace

std::unique_ptr<Exchange> make_memory_exchange(const Plan& plan, NodeId node, RunState& state) {
  return std::make_unique<MemoryExchange>(plan, node, state);
}

std::unique_ptr<Exchange> make_cluster_exchange(const Plan& plan, Node& node) {
  return std::make_unique<ClusterExchange>(plan, node);
}

}  // namespace interlock::bench
