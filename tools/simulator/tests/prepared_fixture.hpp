// Drives prepared transactions through the engines' own calls.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {

struct NamedMode {
  std::string name;
  Mode mode = Mode::EX;
};

inline bool are_equal(const std::vector<LockDetails>& locks,
                      const std::vector<NamedMode>& expected_locks) {
  return std::ranges::equal(locks, expected_locks,
                            [](const LockDetails& lock, const NamedMode& expected) {
                              return lock.name == expected.name && lock.held_mode == expected.mode;
                            });
}

// Each call returns at once. Its Outcome is filled by its final event.
class PreparedCluster : public SimulatedCluster, private ClusterObserver {
 public:
  struct Outcome {
    std::optional<StatusCode> status;
    RetryCause retry_cause = RetryCause::none;
    LockId lock = LockId::none;
    std::shared_ptr<EncodedList<LockDetails>> locks = std::make_shared<EncodedList<LockDetails>>();

    bool is_ok() const { return status == StatusCode::ok; }
  };

  explicit PreparedCluster(const ClusterOptions& options) : SimulatedCluster(options) {
    add_observer(*this);
    start_cluster();
  }

  TransactionHandle begin_transaction(NodeId node, const TransactionRequest& request = {}) {
    return call_engine(node, [&](Engine& engine) { return engine.begin_transaction(request); })
        ->handle;
  }
  const Outcome& request_lock(NodeId node, TransactionHandle transaction, const NamedMode& lock,
                              const RequestOptions& options = {}) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.request_lock({transaction, lock.name, lock.mode, options, target}).get_status();
    });
  }
  const Outcome& convert_lock(NodeId node, LockId lock, Mode mode, const RequestOptions& options) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.request_conversion(lock, mode, options, target);
    });
  }
  const Outcome& adopt_retained_lock(NodeId node, TransactionHandle transaction,
                                     const NamedMode& lock) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.request_lock({transaction, lock.name, lock.mode, {}, target, {}, true})
          .get_status();
    });
  }
  const Outcome& release_retained_lock(NodeId node, MemberId departed, std::string_view name) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.release_retained_lock(departed, name, target);
    });
  }
  const Outcome& prepare_transaction(NodeId node, TransactionHandle transaction,
                                     std::string_view global_id) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.prepare_transaction(transaction, global_id, target);
    });
  }
  const Outcome& set_label(NodeId node, TransactionHandle transaction, std::string_view label) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.set_label(transaction, label, target);
    });
  }
  const Outcome& end_transaction(NodeId node, TransactionHandle transaction, bool orphan) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.end_transaction(transaction, {.acknowledge = true, .orphan = orphan}, target);
    });
  }
  const Outcome& start_query(NodeId node, LockQueryType type, std::string_view name = {}) {
    return start_call(node, [&](Engine& engine, EventTarget target) {
      return engine.query_locks({type, {name}}, outcomes_.back().locks, target);
    });
  }
  TransactionHandle begin_adoption(NodeId node, TransactionId id, std::string_view global_id) {
    const TransactionHandle transaction = begin_transaction(node, {.joined_id = id});
    const auto bind = [&](Engine& engine) { return engine.bind_global_id(transaction, global_id); };
    EXPECT_TRUE(call_engine(node, bind).is_ok());
    return transaction;
  }

  // The methods below wait for their outcome. They throw Violation if that takes 30 s.
  StatusCode wait_for_status(const Outcome& outcome) {
    wait_until([&] { return outcome.status.has_value(); });
    return outcome.status.value_or(StatusCode::ok);
  }
  void wait_until(const std::function<bool()>& condition) {
    if (!get_scheduler().run_until(condition, 30s)) {
      throw Violation("script", "a condition did not become true within 30 s");
    }
  }
  TransactionHandle acquire_locks(NodeId node, const std::vector<NamedMode>& locks) {
    const TransactionHandle transaction = begin_transaction(node);
    for (const NamedMode& lock : locks) {
      EXPECT_EQ(wait_for_status(request_lock(node, transaction, lock)), StatusCode::ok);
    }
    return transaction;
  }
  std::vector<LockDetails> query_locks(NodeId node, LockQueryType type,
                                       std::string_view name = {}) {
    const Outcome& outcome = start_query(node, type, name);
    EXPECT_EQ(wait_for_status(outcome), StatusCode::ok);
    return decode_query_result(*outcome.locks);
  }

  // Loses a random suffix of the messages that each of `nodes` has in flight, and a random part of
  // the log's unsynced writes.
  void cut_power(NodeMask nodes, Random& random) {
    SimulatedNetwork& network = get_network();
    visit_nodes(nodes, [&](NodeId node) {
      for (NodeId peer = 0; peer < get_node_count(); ++peer) {
        network.truncate_link(node, peer,
                              random.draw_index(network.get_message_count(node, peer) + 1));
      }
      crash_node(node, /*refuses_connections=*/true);
    });
    get_log_area().lose_power();
  }

 private:
  const Outcome& start_call(NodeId node, const auto& call) {
    Outcome& outcome = outcomes_.emplace_back();
    const Status status = call_engine(node, [&](Engine& engine) {
      return call(engine, {&outcome, 1});
    });
    if (!status.is_ok()) {
      outcome.status = status.get_code();
    }
    return outcome;
  }

  void handle_event(NodeId /*node*/, const EngineEvent& event) override {
    if (event.queue != 0 && event.event.type != EventType::queued) {
      auto& outcome = *static_cast<Outcome*>(event.event.context);
      EXPECT_FALSE(outcome.status) << "a call has a second outcome";
      outcome.status = event.event.status;
      outcome.retry_cause = event.event.retry_cause;
      outcome.lock = event.event.lock;
    }
  }

  std::deque<Outcome> outcomes_;
};

}  // namespace interlock::simulator
