// Runs a mixed workload on the public C++ API, and records every call in OUTPUT_DIRECTORY.
// Usage: history_recorder node|handler|attach|socket|joined|probe CONFIG_OR_SOCKET NODE_ID
//     NODE_COUNT OUTPUT_DIRECTORY HANDLER_MS BALLAST_COUNT CONTENDED_SESSION_COUNT THINK_US
//     PROCESS_NUMBER
//
// HANDLER_MS < 0 disables the recovery handler. SIGTERM leaves with locks held; SIGINT releases
// them first. SIGUSR1 makes the recovery handler hang for the next 12 s.
#include <sys/prctl.h>

#include <fstream>

#include "prepared_workloads.hpp"
#include "random_workloads.hpp"

using namespace history;
using namespace history::recording;

namespace {

std::optional<uint32_t> parse_resource(const std::string& name) {
  for (uint32_t resource_class = 0; resource_class < kClassCount; ++resource_class) {
    const uint32_t resource =
        make_resource(ResourceClass(resource_class), atoi(name.c_str() + name.rfind('/') + 1));
    if (get_name(resource) == name) {
      return resource;
    }
  }
  return std::nullopt;
}

void recover_incarnation(Session& session, Incarnation incarnation) {
  const uint32_t key = make_incarnation_key(incarnation.node, incarnation.number);
  RecordPointer recovery = session.recorder.add_record(kRecovery, 0, key);
  std::ofstream(options.output_directory + "/recoverer.txt", std::ios::app)
      << options.node_id << "\n";
  session.sleep_up_to(options.handler_ms * 500);
  const auto retained_locks = session.node.list_retained_locks(incarnation);
  while (!session.begin_transaction()) {
    if (!session.recorder.is_running()) {
      return;
    }
    usleep(10'000);
  }
  std::set<std::string> names;
  for (const RetainedLock& lock :
       retained_locks.is_ok() ? *retained_locks : std::vector<RetainedLock>()) {
    const std::optional<uint32_t> resource = parse_resource(lock.name);
    // The calls on single locks would split a prepared transaction.
    if (!resource || get_class(*resource) == kGlobal || !names.insert(lock.name).second) {
      continue;
    }
    if (session.draw_percent(20)) {
      RecordPointer record = session.recorder.add_record(kRetainedRelease, *resource, key);
      session.recorder.record_outcome(
          record, session.node.release_retained_lock(incarnation, lock.name).get_code());
    } else if (session.draw_percent(25)) {
      RecordPointer record = session.record_request(*resource, lock.mode, {}, kRetainedAdoption,
                                                    session.transaction_number);
      const auto id = session.queue->adopt_lock(&session.transaction, lock.name, lock.mode,
                                                const_cast<Record*>(record));
      id.is_ok() ? session.wait_for_outcome(record, *id)
                 : session.recorder.record_outcome(record, id.get_status());
      if (record->outcome == kOk) {
        session.locks.push_back({*id, record});
      }
    }
  }
  session.sleep_up_to(options.handler_ms * 500);
  while (get_time_ns() < handler_resume_ns && session.recorder.is_running()) {
    usleep(10'000);
  }
  recovery->outcome_ns = get_time_ns();
  recovery->outcome = uint8_t(session.node.complete_recovery(incarnation).get_code());
  session.sleep_up_to(30'000);
  session.end_transaction();
}

void run_recovery_handler(Session& session) {
  if (!session.queue->subscribe_membership(nullptr).is_ok()) {
    return;
  }
  Session repair_session(session.recorder);
  for (Event event; session.recorder.is_running();) {
    if (session.queue->poll({&event, 1}, 20ms) && event.type == EventType::recovery_requested) {
      recover_incarnation(repair_session, event.incarnation);
    }
  }
}

// Unrecorded locks that lengthen each rebuild.
void acquire_ballast(Session& session) {
  std::array<Event, 256> events;
  for (int index = 0, pending_count = 0;
       session.recorder.is_running() && (index < options.ballast_count || pending_count > 0);) {
    for (; index < options.ballast_count && pending_count < 100; ++index) {
      const std::string name =
          "ballast/" + std::to_string(index * options.node_count + options.node_id);
      pending_count +=
          session.queue->request_lock(nullptr, name, index % 8 ? Mode::NL : Mode::CR, {}, nullptr)
              .is_ok();
    }
    pending_count -=
        std::count_if(events.begin(), events.begin() + session.queue->poll(events, 20ms),
                      [](const Event& event) { return event.type != EventType::queued; });
  }
}

// After the workload has stopped, every resource must be free.
void probe_resources(Session& session) {
  const uint32_t node_count = options.node_count;
  const uint32_t counts[kClassCount] = {kTableCount,
                                        kRowCount,
                                        node_count,
                                        node_count * kAffineRowsPerNode,
                                        kPageCount,
                                        kUpgradeCount,
                                        node_count * kRingSize,
                                        kPreparedCount,
                                        0,
                                        node_count * options.contended_session_count,
                                        kMixedCount + node_count * kMixedCount,
                                        kMixedPersistentCount,
                                        kTryLockCount,
                                        kGlobalCount};
  for (uint32_t resource_class = 0; resource_class < kClassCount; ++resource_class) {
    for (uint32_t index = 0; index < counts[resource_class] && session.begin_transaction();
         ++index) {
      const uint32_t resource = make_resource(ResourceClass(resource_class), index);
      if (has_persistent_locks(resource)) {
        purge_orphans(session, resource);
      }
      session.acquire_lock(resource, Mode::EX, {.no_wait = true}, kExpectsGrant);
      session.end_transaction();
    }
  }
}

void run_workload(Node& node) {
  Recorder recorder(node);
  std::vector<std::jthread> threads;
  const auto start_session = [&](auto function) {
    threads.emplace_back([&recorder, function] {
      if (Session session(recorder); session.queue) {
        function(session);
      }
    });
  };
  const auto start_transactions = [&](int thread_count, int think_us, auto function) {
    while (thread_count-- > 0) {
      start_session([=](Session& session) {
        for (; session.recorder.is_running(); session.sleep_up_to(2 * think_us)) {
          if (session.begin_transaction()) {
            function(session);
          }
        }
      });
    }
  };
  // Each node has exactly one main process: the embedded node, or the attached handler of
  // `interlock node`.
  const bool is_main_process = options.role == "node" || options.role == "handler";
  if (options.role == "joined") {
    for (int count = 0; count < 3; ++count) {
      start_session(run_joined_calls);
    }
  } else {
    for (const ResourceClass resource_class : {kMixed, kMixed, kMixedPersistent, kTryLock}) {
      start_session([=](Session& session) { run_random_calls(session, resource_class); });
    }
  }
  if (options.role == "socket") {
    for (int count = 0; count < 3; ++count) {
      start_session(run_socket_pipelines);
    }
  } else if (options.role != "joined") {
    start_transactions(is_main_process ? 6 : 3, 2 * options.think_us, run_row_transaction);
    start_transactions(is_main_process ? 3 : 2, options.think_us / 3, run_table_transaction);
    start_transactions(1, 4 * options.think_us, run_upgrade_transaction);
    start_transactions(1, 8 * options.think_us, run_savepoint_transaction);
    start_transactions(1, 4 * options.think_us, run_prepared_transaction);
    start_transactions(1, 4 * options.think_us, run_global_transaction);
    start_transactions(1, 8 * options.think_us, resolve_global_transaction);
    start_session(run_page_cache);
  }
  if (is_main_process) {
    start_session([](Session& session) {
      for (; !session.recorder.is_fenced; usleep(10'000)) {
        session.recorder.record_membership();
      }
    });
    start_transactions(1, 300'000, run_ddl_transaction);
    for (uint32_t position = 0; position < kRingSize; ++position) {
      start_transactions(1, 10'000,
                         [position](Session& session) { run_ring_transaction(session, position); });
    }
    start_session(run_null_lock_holder);
    start_session(acquire_ballast);
    if (options.handler_ms >= 0) {
      start_session(run_recovery_handler);
    }
    if (options.contended_session_count > 0) {
      start_session(run_contended_sessions);
    }
    start_session([](Session& session) {
      for (; session.recorder.is_running(); usleep(200'000)) {
        const Statistics statistics = session.node.get_statistics();
        if (statistics.local_grant_count == 0) {
          continue;
        }
        session.recorder.header->local_grant_count = statistics.local_grant_count;
        session.recorder.header->recall_count = statistics.recall_count;
        session.recorder.header->demotion_count = statistics.demotion_count;
      }
    });
  }
  for (; received_signal != SIGTERM && node.get_status().state == NodeState::member; usleep(5000)) {
    recorder.header->heartbeat_ns = get_time_ns();
    recorder.record_lease();
  }
  if (node.get_status().state == NodeState::member) {
    if (options.role == "socket") {
      _exit(0);  // A leave of its attached handle would not end its connections.
    }
    recorder.header->leave_ns = get_time_ns();
    (void)node.leave();
  } else {
    fprintf(stderr, "recorder: state=%d reason=%s\n", int(node.get_status().state),
            node.get_status().reason.c_str());
    if (node.get_status().state == NodeState::failed) {
      _exit(3);
    }
  }
  recorder.is_fenced = true;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 11) {
    fprintf(stderr, "expected 10 arguments, got %d; see the usage in recorder.cpp\n",
            argument_count - 1);
    return 2;
  }
  options = {arguments[1],       arguments[2],       arguments[5],       atoi(arguments[3]),
             atoi(arguments[4]), atoi(arguments[6]), atoi(arguments[7]), atoi(arguments[8]),
             atoi(arguments[9]), atoi(arguments[10])};
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (const int signal_number : {SIGTERM, SIGINT}) {
    signal(signal_number, [](int number) { received_signal = number; });
  }
  signal(SIGUSR1, [](int) { handler_resume_ns = get_time_ns() + 12 * kSecondNs; });
  while (received_signal != SIGTERM) {
    Result<Node> node = options.role == "node"
                            ? Node::open(options.path, options.node_id,
                                         {.has_recovery_handler = options.handler_ms >= 0})
                            : Node::attach(options.path);
    if (!node.is_ok()) {
      usleep(50'000);
    } else if (options.role == "probe") {
      Recorder recorder(*node);
      Session session(recorder);
      probe_resources(session);
      return recorder.is_fenced ? 2 : 0;
    } else {
      run_workload(*node);
    }
  }
}
