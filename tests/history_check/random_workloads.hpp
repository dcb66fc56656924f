// Workloads of random call sequences and of socket pipelines.
#pragma once

#include "random_caller.hpp"
#include "workloads.hpp"

namespace history::recording {

inline void run_random_calls(Session& session, ResourceClass resource_class) {
  for (RandomCaller caller(session, resource_class); session.recorder.is_running();
       session.sleep_up_to(6 * options.think_us)) {
    const uint32_t resource =
        make_resource(kMixedPersistent, session.draw_index(kMixedPersistentCount));
    if (resource_class == kMixedPersistent) {
      session.draw_percent(50) ? purge_orphans(session, resource) : list_orphans(session, resource);
    }
    if (!caller.begin_transaction(++transaction_count)) {
      continue;
    }
    for (int count = 2 + session.draw_index(20); count > 0; --count) {
      caller.run_step();
    }
    for (const bool must_wait = session.draw_percent(50) || resource_class == kTryLock;
         must_wait && caller.has_pending_request() && !session.recorder.is_fenced;) {
      caller.poll_events(20'000us);
    }
    caller.end_transaction();
  }
}

// Transactions with one part on the node of `session` and one on another node.
inline void run_joined_calls(Session& session) {
  for (RandomCaller first_part(session, kMixed); session.recorder.is_running(); usleep(100'000)) {
    const int node_id =
        (options.node_id + 1 + session.draw_index(options.node_count - 1)) % options.node_count;
    Result<Node> other_node =
        Node::attach(options.output_directory + "/node-" + std::to_string(node_id) + ".sock");
    if (!other_node.is_ok()) {
      continue;
    }
    Recorder other_recorder(*other_node);
    Session other_session(other_recorder);
    if (!other_session.queue) {
      continue;
    }
    for (RandomCaller second_part(other_session, kMixed);
         session.recorder.is_running() && other_recorder.is_running();
         session.sleep_up_to(6 * options.think_us)) {
      const uint32_t number = ++transaction_count;
      const std::optional<TransactionId> id = first_part.begin_transaction(number);
      if (id && second_part.begin_transaction(number, id)) {
        for (int count = 2 + session.draw_index(20); count > 0; --count) {
          (session.draw_percent(50) ? first_part : second_part).run_step();
        }
        while ((first_part.has_pending_request() || second_part.has_pending_request()) &&
               !session.recorder.is_fenced && !other_recorder.is_fenced) {
          first_part.poll_events(1000us);
          second_part.poll_events(1000us);
        }
        second_part.end_transaction();
      }
      if (id) {
        first_part.end_transaction();
      }
      other_recorder.header->heartbeat_ns = get_time_ns();
    }
  }
}

// Pipelines of row locks in ascending order, with guarded disk writes, followed by pipelines of
// releases.
inline void run_socket_pipelines(Session& session) {
  Recorder& recorder = session.recorder;
  for (SocketInterface connection(session); recorder.is_running();
       session.sleep_up_to(8 * options.think_us)) {
    const uint32_t number = ++transaction_count;
    std::set<uint32_t> rows;
    for (int count = 1 + session.draw_index(4); count > 0; --count) {
      rows.insert(draw_row(session));
    }
    std::vector<HeldLock> locks;
    std::vector<Command> commands;
    for (const uint32_t row : rows) {
      const Mode mode = session.draw_mode(
          {Mode::NL, Mode::CR, Mode::CW, Mode::PR, Mode::PR, Mode::PW, Mode::EX, Mode::EX});
      const RequestOptions request_options = session.draw_options();
      locks.push_back({LockId::none,
                       session.record_request(row, mode, request_options, kTokenUnknown, number)});
      locks.back().record->submitted_ns = INT64_MAX / 2;
      locks.back().record->deadline_ns = 0;
      commands.push_back(make_request("LOCK", get_name(row), mode, request_options, false));
    }
    connection.send_commands(std::exchange(commands, {}));
    for (auto& [id, record] : locks) {
      record->submitted_ns = get_time_ns();
      if (record->withdrawal_ns) {
        record->deadline_ns = record->submitted_ns + (record->withdrawal_ns - record->call_ns);
      }
      const Frame reply = connection.read_reply();
      recorder.record_outcome(record, get_reply_status(reply));
      if (reply.type == ':') {
        id = LockId(reply.get_integer());
      }
    }
    std::erase_if(locks, [](const HeldLock& lock) { return lock.id == LockId::none; });
    for (const auto& [id, record] : locks) {
      if (const auto value = connection.get_value(id); value.is_ok()) {
        record->read_version = decode_version(*value);
      }
      if (record->mode < kPW) {
        continue;
      }
      if (const auto token = connection.get_token(id); token.is_ok()) {
        record->token = *token;
        record->flags = record->flags & ~kTokenUnknown;
      }
      const uint64_t version = recorder.create_version();
      if (session.draw_percent(60) &&
          connection.set_value(id, {reinterpret_cast<const char*>(&version), sizeof version})
              .is_ok()) {
        record->written_version = version;
      }
      if (record->mode != kEX || get_class(record->resource) != kRow ||
          get_index(record->resource) >= kCounterRowCount || session.draw_percent(70)) {
        continue;
      }
      const std::string offset = std::to_string(get_index(record->resource) * 4096);
      Frame counter = connection.execute_command({"DISK.READ", offset, "8"});
      if (counter.type != '$') {
        continue;
      }
      RecordPointer write = recorder.add_record(kDiskWrite, record->resource);
      write->token = ++*reinterpret_cast<uint64_t*>(counter.text.data());
      recorder.record_outcome(
          write, get_reply_status(connection.execute_command(
                     {"DISK.WRITE", offset, counter.text, get_name(record->resource)})));
    }
    for (const auto& [id, record] : locks) {
      record->end_type = connection.is_fenced() ? kEndedAfterFence : kReleased;
      record->end_ns = get_time_ns();
      commands.push_back({"UNLOCK", format_lock(id)});
    }
    commands.push_back({"TXN.END"});
    connection.send_commands(commands);
    for (const HeldLock& lock : locks) {
      lock.record->acknowledged_ns = connection.read_reply().type == '+' ? get_time_ns() : 0;
    }
    connection.read_reply();
  }
}

}  // namespace history::recording
