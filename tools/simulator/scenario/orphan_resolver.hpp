// The applications' resolver of prepared transactions: it adopts or purges each orphan, from a
// random node and after a random time.
#pragma once

#include "simulator/scenario/workload.hpp"

namespace interlock::simulator {

class OrphanResolver {
 public:
  OrphanResolver(CheckedCluster& cluster, Client& client, Workload& workload, Random& random)
      : cluster_(cluster), client_(client), workload_(workload), random_(random) {
    schedule_step();
  }

 private:
  void schedule_step() {
    cluster_.get_scheduler().schedule_after(random_.draw_duration({}, 150ms), [this] {
      run_step();
      schedule_step();
    });
  }

  void run_step() {
    NodeId node = random_.draw_index(cluster_.get_node_count());
    for (NodeId count = 0; count < cluster_.get_node_count() && !cluster_.is_active_member(node);
         ++count) {
      node = (node + 1) % cluster_.get_node_count();
    }
    if (!cluster_.is_active_member(node)) {
      return;
    }
    std::erase_if(listings_, [&](const auto& orphans) {
      for (const LockDetails& orphan : *orphans) {
        resolve_orphan(node, orphan);
      }
      return !orphans->empty();
    });
    if (cluster_.has_orphans()) {
      listings_.push_back(client_.query_locks(node, LockQueryType::list_orphans));
    }
  }

  void resolve_orphan(NodeId node, const LockDetails& orphan) {
    if (!cluster_.has_orphans()) {
      return;
    }
    if (random_.draw_chance(50)) {
      client_.query_locks(node, LockQueryType::purge_orphans, orphan.name);
    } else if (ClientLock* lock = client_.request_lock(
                   node, nullptr, orphan.name, orphan.held_mode.value_or(Mode::NL),
                   {.persistent = true, .adopt_orphan = true})) {
      cluster_.increment_counter("operation", "adopt_orphan");
      workload_.add_cached_lock(*lock);
    }
  }

  CheckedCluster& cluster_;
  Client& client_;
  Workload& workload_;
  Random& random_;
  std::vector<std::shared_ptr<std::vector<LockDetails>>> listings_;
};

}  // namespace interlock::simulator
