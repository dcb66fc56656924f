// Engine::receive_messages() on joined engines with live locks, queues and delegations. The input
// is a list of actions: operations, deliveries, time, restarts, and forged, altered, dropped or
// replayed messages. An engine may refuse a session or stop, but must not crash or hang.
#include "membership/membership_messages.hpp"
#include "message_forger.hpp"

namespace interlock::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = SteppedCluster::kNodeCount;
constexpr std::size_t kMaxActionCount = 200;
constexpr std::size_t kMaxKnownLockCount = 256;

EngineConfig take_config(Input& input) {
  EngineConfig config;
  config.membership.timing.suspicion_timeout = 400ms;
  config.membership.has_recovery_handler = input.take_flag();
  config.policy = {.placement = static_cast<Placement>(input.take_index(3)),
                   .remaster_threshold = 2,
                   .idle_resource_lifetime = 200ms,
                   .delegation_threshold = 2,
                   .delegation_lifetime = 500ms};
  return config;
}

class Scenario {
 public:
  explicit Scenario(Input& input) : input_(input), cluster_(take_config(input)) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      locks_[node] = {LockId::none};
      begin_transaction(node);
    }
    // A delegated table, and on each row a holder and waiters that form deadlocks.
    for (NodeId index = 0; index < 2 * kNodeCount; ++index) {
      const NodeId node = index % kNodeCount;
      request_lock(node, {.name = "@0/table", .mode = Mode::CW});
      request_lock(node, {.name = fmt::format("@{}/row", (node + 1 + index / kNodeCount) % 3),
                          .mode = index % 2 == 0 ? Mode::PR : Mode::EX});
      cluster_.collect_output(node);
      cluster_.deliver_all_messages();
    }
  }

  void run_actions() {
    cluster_.set_interceptor(std::bind_front(&Scenario::alter_message, this));
    for (std::size_t count = 0; count < kMaxActionCount && !input_.is_exhausted(); ++count) {
      const NodeId link = input_.take_index(2 * kNodeCount);
      const NodeId node = link % kNodeCount;
      const NodeId peer = (node + 1 + link / kNodeCount) % kNodeCount;
      const std::uint32_t action = input_.take_index(16);
      if (action < 4) {
        run_operation(node);
      } else if (action < 10) {
        run_driver_step(node, peer);
      } else if (action < 12) {
        ++alteration_counts_[input_.take_index(MessageForger::kTypeCount)];
      } else {
        tamper_with_link(node, peer);
      }
      cluster_.collect_output(node);
    }
    // Damaged state shows when it is used: by timers, by a release, or by a rebuild.
    cluster_.run_for(100ms);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      cluster_.get_engine(node).scan_locks(0, UINT16_MAX, [](const LockDescription&) {});
      static_cast<void>(cluster_.get_engine(node).end_transaction(transactions_[node], {}, {}));
    }
    cluster_.get_engine(1).leave();
    cluster_.run_for(100ms);
  }

 private:
  void begin_transaction(NodeId node) {
    const Result<StartedTransaction> started =
        cluster_.get_engine(node).begin_transaction({.label = std::string(kMaxLabelSize, 'l')});
    transactions_[node] = started.is_ok() ? started->handle : TransactionHandle::none;
  }

  void request_lock(NodeId node, LockRequest request, bool is_transactional = true) {
    request.transaction = is_transactional ? transactions_[node] : TransactionHandle::none;
    request.target = request.notice_target = kTarget;
    const Result<LockId> lock = cluster_.get_engine(node).request_lock(request);
    if (lock.is_ok()) {
      record_lock(node, *lock);
      // The ID of the delegation that a grant of `lock` would cause.
      record_lock(node, static_cast<LockId>(static_cast<std::uint64_t>(*lock) + 0x1'0000'0001));
    }
  }

  void record_lock(NodeId node, LockId lock) {
    if (locks_[node].size() < kMaxKnownLockCount) {
      locks_[node].push_back(lock);
    }
  }

  RequestOptions take_options() {
    const std::uint32_t flags = input_.take_index(16);
    return {.no_wait = (flags & 1) != 0,
            .notify_blockers = (flags & 2) != 0,
            .acknowledge = (flags & 4) != 0,
            .timeout = (flags & 8) != 0 ? std::optional(20ms) : std::nullopt};
  }

  // The results are irrelevant: any operation may fail.
  void run_operation(NodeId node) {
    Engine& engine = cluster_.get_engine(node);
    const LockId lock = locks_[node][input_.take_index(locks_[node].size())];
    const RequestOptions options = take_options();
    switch (input_.take_index(10)) {
      case 0:
        std::ignore = engine.request_conversion(lock, input_.take_mode(), options, kTarget);
        return;
      case 1:
        std::ignore = engine.release_lock(lock, {options.acknowledge}, kTarget);
        return;
      case 2:
        std::ignore = engine.cancel_request(lock);
        return;
      case 3:
        std::ignore = engine.set_value(lock, "value");
        return;
      case 4:
        std::ignore = engine.locate(take_name(input_), kTarget);
        return;
      case 5:
        std::ignore = engine.end_transaction(transactions_[node], {options.acknowledge}, kTarget);
        return begin_transaction(node);
      case 6:
        for (const Departure& departure : View(engine.get_membership().get_view()).departures) {
          std::ignore = engine.complete_recovery(departure.member);
        }
        return;
      default:
        const LockRequest request{.name = take_name(input_),
                                  .mode = input_.take_mode(),
                                  .options = options,
                                  .is_adoption = input_.take_index(8) == 7};
        return request_lock(node, request, input_.take_flag());
    }
  }

  void run_driver_step(NodeId node, NodeId peer) {
    switch (input_.take_index(12)) {
      case 0:
      case 1:
        return cluster_.deliver_all_messages();
      case 2:
      case 3:
        return cluster_.advance_time(input_.take_index(64) * 1ms);
      case 4:
        return cluster_.run_for(input_.take_index(16) * 50ms);
      case 5:
        return cluster_.restart_node(node);
      case 6:
        return cluster_.get_engine(node).leave();
      default:
        if (const std::string* message = cluster_.find_next_message(node, peer)) {
          last_message_ = *message;
        }
        cluster_.deliver_next_message(node, peer);
    }
  }

  void tamper_with_link(NodeId source, NodeId destination) {
    std::string* next_message = cluster_.find_next_message(source, destination);
    const std::uint32_t choice = input_.take_index(12);
    if (choice < 3 && next_message != nullptr) {
      *next_message = choice == 0 ? "" : edit_message(*next_message);
      return;
    }
    std::string bytes;
    if (choice == 3) {
      bytes = input_.take_bytes(input_.take_index(64));
    } else if (choice < 6) {
      bytes = edit_message(choice == 4 && next_message != nullptr ? *next_message : last_message_);
    } else if (choice == 6) {
      MembershipRecord record = decode_record(cluster_.get_disk().get_record_bytes());
      record.events.clear();
      bytes = edit_message(frame_message(
          RecordAnnouncementMessage{cluster_.get_disk().get_revision() + 1, std::move(record)}));
    } else {
      bytes = MessageForger(input_, cluster_.get_engine(destination).get_membership().get_view(),
                            locks_[input_.take_flag() ? source : destination])
                  .forge_message();
    }
    std::ignore = cluster_.inject_messages(source, destination, bytes);
  }

  // A real message with other values in a few fields reaches states that no forged one does.
  void alter_message(NodeId destination, std::string& bytes) {
    MessageForger forger(input_, cluster_.get_engine(destination).get_membership().get_view(),
                         locks_[destination]);
    for (std::size_t index = 0; index < alteration_counts_.size(); ++index) {
      if (alteration_counts_[index] != 0 && forger.alter_message(index, bytes)) {
        --alteration_counts_[index];
      }
    }
  }

  // Keeps the header consistent with the payload.
  std::string edit_message(const std::string& message) {
    if (message.empty()) {
      return message;
    }
    std::string payload = message.substr(kMessageHeaderSize);
    for (std::uint32_t count = input_.take_index(4); count != 0; --count) {
      input_.edit_bytes(payload);
    }
    return frame_payload(message[0], payload);
  }

  static constexpr EventTarget kTarget{.queue = 1};

  Input& input_;
  SteppedCluster cluster_;
  std::array<TransactionHandle, kNodeCount> transactions_{};
  std::array<std::vector<LockId>, kNodeCount> locks_;
  std::string last_message_;
  // For each message type: how many of its next messages are altered.
  std::array<std::uint32_t, MessageForger::kTypeCount> alteration_counts_{};
};

}  // namespace

void run_input(Input& input) { Scenario(input).run_actions(); }

}  // namespace interlock::fuzz
