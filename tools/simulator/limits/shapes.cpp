#include "simulator/limits/shapes.hpp"

#include "protocol/validation.hpp"
#include "simulator/cluster/shard_names.hpp"

namespace interlock::simulator {
namespace {

using Fault = TimedCluster::Fault;

constexpr NodeId kOwner = 1;
constexpr NodeId kOtherOwner = 3;
constexpr EventTarget kTarget{.queue = 1};

const std::string& get_hot_name() {
  static const std::string kName =
      find_name_in_shard_of(TimedCluster::kFaultyNode, TimedCluster::kNodeCount);
  return kName;
}

template <typename Value>
Value require_value(Result<Value> result) {
  if (!result.is_ok()) {
    throw Violation("limits", "an operation has failed: {}", result.get_status().get_message());
  }
  return *std::move(result);
}

struct LockSet {
  NodeId node = kOwner;
  Mode mode = Mode::EX;
  bool has_distinct_names = false;
  bool has_ranges = false;
  bool is_sequence = false;
  RequestOptions options;
  std::size_t transaction_size = SIZE_MAX;

  std::vector<TransactionHandle> transactions;
  std::vector<LockId> locks;

  void request_locks(TimedCluster& cluster, std::size_t count) {
    cluster.run_operations(
        node, count,
        [this](Engine& engine, std::size_t index) {
          if (index % transaction_size == 0) {
            transactions.push_back(require_value(engine.begin_transaction({})).handle);
          }
          const std::string name =
              has_distinct_names ? fmt::format("row/{}", index) : get_hot_name();
          const auto key = static_cast<std::int64_t>(index);
          const EncodedRange range =
              has_ranges ? *encode_range(make_integer_range(key, key + 1)) : EncodedRange();
          locks.push_back(require_value(engine.request_lock(
              {.transaction = transactions.back(),
               .name = name,
               .mode = mode,
               .options = options,
               .target = kTarget,
               .notice_target = kTarget,
               .range = range.get_view(),
               .predecessor =
                   is_sequence && index != 0 ? std::optional(locks.back()) : std::nullopt})));
        },
        is_sequence ? 1 : 256);
  }

  void acquire_locks(TimedCluster& cluster, std::size_t count) {
    request_locks(cluster, count);
    cluster.wait_for_events(EventType::granted, count);
  }

  void end_transactions(TimedCluster& cluster, const ReleaseOptions& release_options = {}) const {
    const auto end_transaction = [&](Engine& engine, std::size_t index) {
      static_cast<void>(engine.end_transaction(transactions[index], release_options, kTarget));
    };
    if (node != TimedCluster::kFaultyNode || cluster.is_running(node)) {
      cluster.run_operations(node, transactions.size(), end_transaction, 1);
    }
  }
};

void inject_fault(TimedCluster& cluster, Fault fault) {
  cluster.begin_stage("fault");
  cluster.inject_fault(fault);
}

void end_locks(TimedCluster& cluster, std::initializer_list<const LockSet*> lock_sets) {
  cluster.begin_stage("end");
  for (const LockSet* const lock_set : lock_sets) {
    lock_set->end_transactions(cluster);
  }
  cluster.wait_until_empty();
}

// One request conflicts with every lock of `holders`, and one query lists them.
void block_writer(TimedCluster& cluster, const LockSet& holders) {
  cluster.begin_stage("query");
  bool has_answer = false;
  const auto start_query = [&](Engine& engine, std::size_t) {
    has_answer = !engine
                      .start_query({LockQueryType::resource, {get_hot_name()}},
                                   std::make_shared<EncodedList<LockDetails>>(),
                                   [&](StatusCode) { has_answer = true; })
                      .is_ok();
  };
  cluster.run_operations(kOtherOwner, 1, start_query);
  cluster.wait_until([&] { return has_answer; });

  cluster.begin_stage("notices");
  LockSet writer{.node = kOtherOwner};
  writer.request_locks(cluster, 1);
  cluster.wait_for_events(EventType::blocking,
                          cluster.is_running(holders.node) ? holders.locks.size() : 0);
  end_locks(cluster, {&holders, &writer});
}

void run_delegated_holders(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet holders{.mode = Mode::PR};
  holders.acquire_locks(cluster, size);
  inject_fault(cluster, fault);
  block_writer(cluster, holders);
}

// Locks that have waited get no delegation.
void run_holders(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet blocker{.node = kOtherOwner};
  blocker.acquire_locks(cluster, 1);
  LockSet holders{.mode = Mode::PR};
  holders.request_locks(cluster, size);
  cluster.wait_for_events(EventType::queued, size);
  blocker.end_transactions(cluster);
  cluster.wait_for_events(EventType::granted, size);
  inject_fault(cluster, fault);
  block_writer(cluster, holders);
}

// The requests of two nodes alternate, so a restored queue is out of order.
void run_waiters(TimedCluster& cluster, std::size_t size, Fault fault) {
  constexpr std::size_t kRunLength = 250;
  LockSet blocker{.node = kOtherOwner};
  blocker.acquire_locks(cluster, 1);
  std::array<LockSet, 2> waiters{{{.node = 0, .mode = Mode::PR}, {.mode = Mode::PR}}};
  for (std::size_t count = 0; count < size; count += kRunLength) {
    waiters[count / kRunLength % 2].request_locks(cluster, std::min(kRunLength, size - count));
  }
  cluster.wait_for_events(EventType::queued, size);
  inject_fault(cluster, fault);
  cluster.begin_stage("grants");
  blocker.end_transactions(cluster);
  cluster.wait_for_events(EventType::granted, size);
  end_locks(cluster, {&waiters.front(), &waiters.back()});
}

void run_conversions(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet blocker{.node = kOtherOwner};
  blocker.acquire_locks(cluster, 1);
  LockSet converters{.mode = Mode::NL};
  converters.acquire_locks(cluster, size);
  cluster.run_operations(kOwner, size, [&](Engine& engine, std::size_t index) {
    static_cast<void>(engine.request_conversion(converters.locks[index], Mode::PR, {}, kTarget));
  });
  cluster.wait_for_events(EventType::queued, size);
  inject_fault(cluster, fault);
  cluster.begin_stage("grants");
  blocker.end_transactions(cluster);
  cluster.wait_for_events(EventType::granted, size);
  end_locks(cluster, {&converters});
}

template <NodeId kNode>
void run_ranges(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet holders{.node = kNode, .has_ranges = true};
  holders.acquire_locks(cluster, size);
  inject_fault(cluster, fault);
  block_writer(cluster, holders);
}

void run_range_waiters(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet blocker{.node = kOtherOwner};
  blocker.acquire_locks(cluster, 1);
  LockSet waiters{.has_ranges = true};
  waiters.request_locks(cluster, size);
  cluster.wait_for_events(EventType::queued, size);
  inject_fault(cluster, fault);
  cluster.begin_stage("grants");
  blocker.end_transactions(cluster);
  cluster.wait_for_events(EventType::granted, size);
  end_locks(cluster, {&waiters});
}

template <bool kIsSequence>
void run_transaction(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet rows{.has_distinct_names = true, .is_sequence = kIsSequence};
  rows.acquire_locks(cluster, size);
  inject_fault(cluster, fault);
  end_locks(cluster, {&rows});
}

void run_pending_requests(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet holders{.node = kOtherOwner, .has_distinct_names = true};
  holders.acquire_locks(cluster, size);
  LockSet waiters{.has_distinct_names = true};
  waiters.request_locks(cluster, size);
  cluster.wait_for_events(EventType::queued, size);
  inject_fault(cluster, fault);
  end_locks(cluster, {&waiters, &holders});
}

void run_prepares(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet rows{.has_distinct_names = true, .transaction_size = kMaxPreparedLockCount};
  rows.acquire_locks(cluster, size);
  cluster.begin_stage("prepare");
  const auto prepare_transaction = [&](Engine& engine, std::size_t index) {
    static_cast<void>(engine.prepare_transaction(rows.transactions[index],
                                                 fmt::format("batch/{}", index), kTarget));
  };
  cluster.run_operations(kOwner, rows.transactions.size(), prepare_transaction, 1);
  cluster.wait_for_events(EventType::released, rows.transactions.size());
  inject_fault(cluster, fault);
  end_locks(cluster, {&rows});
}

// They remain at the end.
void run_orphans(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet rows{.has_distinct_names = true, .options = {.persistent = true}};
  rows.acquire_locks(cluster, size);
  cluster.begin_stage("orphan");
  rows.end_transactions(cluster, {.acknowledge = true, .orphan = true});
  cluster.wait_for_events(EventType::released, 1);
  inject_fault(cluster, fault);
}

void run_page_reads(TimedCluster& cluster, std::size_t size, Fault fault) {
  LockSet writers{.node = kOtherOwner, .has_distinct_names = true};
  writers.acquire_locks(cluster, size);
  const std::vector<std::byte> bytes(4096);
  const auto finished_count = std::make_shared<std::size_t>();  // A callback can outlast an error.
  cluster.run_operations(kOtherOwner, size, [&](Engine& engine, std::size_t index) {
    if (require_value(
            engine.attach_page(writers.locks[index], {bytes, 1}, {}, [=] { ++*finished_count; }))) {
      ++*finished_count;
    }
  });
  cluster.wait_until([&] { return *finished_count == size; });
  writers.end_transactions(cluster);
  LockSet readers{.mode = Mode::PR, .has_distinct_names = true};
  readers.acquire_locks(cluster, size);
  cluster.begin_stage("reads");
  cluster.run_operations(kOwner, size, [&](Engine& engine, std::size_t index) {
    const auto count_read = [=](const PageResult& /*result*/) { ++*finished_count; };
    *finished_count += engine.read_page(readers.locks[index], kNever, count_read).is_ok() ? 0 : 1;
  });
  inject_fault(cluster, fault);
  cluster.wait_until([&] { return *finished_count == 2 * size; });
  end_locks(cluster, {&readers});
}

constexpr std::array kShapes{
    Shape{"holders", 1'000'000, run_holders},
    Shape{"delegated-holders", 1'000'000, run_delegated_holders},
    Shape{"waiters", 1'000'000, run_waiters},
    Shape{"conversions", 1'000'000, run_conversions},
    Shape{"ranges", 1'000'000, run_ranges<kOwner>},
    Shape{"master-ranges", 1'000'000, run_ranges<TimedCluster::kFaultyNode>},
    Shape{"range-waiters", 1'000'000, run_range_waiters},
    Shape{"transaction", 1'000'000, run_transaction<false>},
    Shape{"sequence", 1'000'000, run_transaction<true>},
    Shape{"pending-requests", 1'000'000, run_pending_requests},
    Shape{"page-reads", 30'000, run_page_reads},
    Shape{"prepares", 1'000'000, run_prepares},
    Shape{"orphans", 1'000'000, run_orphans},
};

}  // namespace

std::span<const Shape> get_shapes() { return kShapes; }

}  // namespace interlock::simulator
