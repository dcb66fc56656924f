#include "bench/exchange.hpp"

#include "base/check.hpp"
#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/parsing.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kPollInterval = 5ms;
// How long the first host waits for the user to start the last.
constexpr Duration kStartTimeout = 10min;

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
        wait(kPollInterval);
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
// last. Names contain the publisher's incarnation, so a block of an earlier run is never read. A
// node withdraws its parameters once all have read them, so a node that shows parameters later has
// gone on to another run.
class ClusterExchange final : public Exchange {
 public:
  ClusterExchange(const Plan& plan, Node& node)
      : node_count_(plan.node_count),
        node_(node),
        parameter_blocks_(take_value(node.begin_transaction({.label = "bench parameters"}))),
        other_blocks_(take_value(node.begin_transaction({.label = "bench exchange"}))) {}

  std::vector<std::string> exchange_values(ExchangeStep step, const std::string& value,
                                           const Waiter& wait) override {
    if (step == ExchangeStep::preloaded) {
      require_ok(parameter_blocks_.end({.acknowledge = true}));
    }
    publish_value(step, value);
    const MonotonicTime deadline = read_clock() + kStartTimeout;
    std::vector<std::string> values(node_count_);
    for (NodeId peer = 0; peer < node_count_; ++peer) {
      for (; !receive_value(step, peer, values[peer]); wait(kPollInterval)) {
        if (step == ExchangeStep::parameters && read_clock() > deadline) {
          throw Failure(fmt::format("node {} did not start `interlock bench` within {} minutes",
                                    peer, kStartTimeout / 1min));
        }
      }
    }
    return values;
  }

 private:
  static std::string get_block_name(ExchangeStep step, Incarnation publisher, std::size_t index) {
    return fmt::format("@{}/bench-exchange/{}/{}/{}", publisher.node, publisher.number,
                       static_cast<int>(step), index);
  }

  std::optional<Incarnation> find_member(NodeId node) const {
    for (const Incarnation& member : node_.get_membership().members) {
      if (member.node == node) {
        return member;
      }
    }
    return std::nullopt;
  }

  // Returns whether the wait for `peer` is over: it has a value, or is no longer in this run.
  bool receive_value(ExchangeStep step, NodeId peer, std::string& value) {
    const std::optional<Incarnation> publisher = find_member(peer);
    if (!publisher) {
      return step != ExchangeStep::parameters;
    }
    return read_value(step, *publisher, value) ||
           (step > ExchangeStep::preloaded &&
            read_blocks(ExchangeStep::parameters, *publisher, 0, 1));
  }

  void publish_value(ExchangeStep step, std::string_view value) {
    Transaction& owner = step == ExchangeStep::parameters ? parameter_blocks_ : other_blocks_;
    const auto write_block = [&](std::size_t index, std::string_view bytes) {
      const LockId lock =
          take_value(owner.acquire(get_block_name(step, node_.get_incarnation(), index), Mode::EX));
      require_ok(node_.set_value(lock, bytes));
      require_ok(node_.convert(lock, Mode::PR));
    };
    std::size_t block_count = 0;
    for (std::size_t offset = 0; offset < value.size(); offset += kMaxValueSize) {
      write_block(++block_count, value.substr(offset, kMaxValueSize));
    }
    write_block(0, std::to_string(block_count));
  }

  // Returns the blocks from first_index on, concatenated, or nothing if one is unavailable.
  std::optional<std::string> read_blocks(ExchangeStep step, Incarnation publisher,
                                         std::size_t first_index, std::size_t count) {
    std::vector<std::string> names(count);
    std::vector<LockSpecification> specifications(count);
    for (std::size_t index = 0; index < count; ++index) {
      names[index] = get_block_name(step, publisher, first_index + index);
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

  bool read_value(ExchangeStep step, Incarnation publisher, std::string& value) {
    const std::optional<std::size_t> block_count =
        parse_number(read_blocks(step, publisher, 0, 1).value_or(""), sizeof(Results));
    if (!block_count || *block_count == 0) {
      return block_count.has_value();
    }
    const std::optional<std::string> bytes = read_blocks(step, publisher, 1, *block_count);
    value = bytes.value_or("");
    return bytes.has_value();
  }

  std::uint32_t node_count_;
  Node& node_;
  Transaction parameter_blocks_;
  Transaction other_blocks_;
};

}  // namespace

std::unique_ptr<Exchange> make_memory_exchange(const Plan& plan, NodeId node, RunState& state) {
  return std::make_unique<MemoryExchange>(plan, node, state);
}

std::unique_ptr<Exchange> make_cluster_exchange(const Plan& plan, Node& node) {
  return std::make_unique<ClusterExchange>(plan, node);
}

}  // namespace interlock::bench
