#include "simulator/scenario/orphan_resolver.hpp"

namespace interlock::simulator {
namespace {

constexpr std::size_t kMaxResolvedCountPerStep = 8;

}  // namespace

OrphanResolver::OrphanResolver(CheckedCluster& cluster, Client& client, Workload& workload,
                               Random& random, Duration network_delay)
    : cluster_(cluster),
      client_(client),
      workload_(workload),
      random_(random),
      max_adoption_time_(8 * network_delay),
      max_step_interval_(random.draw_choice({50ms, 150ms, 400ms})) {
  schedule_step();
}

void OrphanResolver::schedule_step() {
  cluster_.get_scheduler().schedule_after(random_.draw_duration({}, max_step_interval_), [this] {
    run_step();
    schedule_step();
  });
}

void OrphanResolver::run_step() {
  std::map<std::uint32_t, std::vector<LockDetails>> latest_listings;  // By lockspace.
  std::erase_if(listings_, [&](const auto& listing) {
    if (!listing->empty()) {
      latest_listings[get_model_lockspace(listing->front().name)] = *listing;
    }
    return !listing->empty();
  });
  std::vector<LockDetails> orphans;
  for (const auto& [lockspace, listing] : latest_listings) {
    std::copy_n(listing.begin(), std::min(listing.size(), kMaxResolvedCountPerStep),
                std::back_inserter(orphans));
  }
  for (const LockDetails& orphan : orphans) {
    for (int count = random_.draw_choice({1, 1, 2, 4}); count != 0; --count) {
      cluster_.get_scheduler().schedule_after(random_.draw_duration({}, max_adoption_time_),
                                              [this, orphan] { resolve_orphan(orphan); });
    }
  }
  if (const std::optional<NodeId> node = draw_active_node()) {
    listings_.push_back(client_.query_locks(*node, LockQueryType::list_orphans));
    for (std::size_t lockspace = 1; lockspace < client_.get_lockspaces(*node).get_lockspace_count();
         ++lockspace) {
      listings_.push_back(client_.query_locks(
          *node,
          {LockQueryType::list_orphans, {.name = make_model_tag(lockspace), .is_prefix = true}}));
    }
  }
}

void OrphanResolver::resolve_orphan(const LockDetails& orphan) {
  const std::optional<NodeId> node = draw_active_node();
  if (!node || !client_.can_use_name(*node, orphan.name)) {
    return;
  }
  const std::uint32_t kind = random_.draw_index(10);
  if (kind < 6) {
    adopt_orphan(*node, orphan);
  } else {
    client_.query_locks(*node,
                        {kind < 9 ? LockQueryType::purge_orphans : LockQueryType::list_orphans,
                         draw_filter(orphan)});
  }
}

// Some adoptions are cancelled or undone, as by an acquire_all() that fails.
void OrphanResolver::adopt_orphan(NodeId node, const LockDetails& orphan) {
  if (!workload_.can_add_request()) {
    return;
  }
  ClientLock* const lock =
      client_.request_lock(node, nullptr, orphan.name, orphan.held_mode.value_or(Mode::NL),
                           {.persistent = true, .adopt_orphan = true}, false, orphan.range);
  if (lock == nullptr) {
    return;  // The node has yet to learn of the upgrade.
  }
  cluster_.increment_counter("operation", "adopt_orphan");
  workload_.add_cached_lock(*lock);
  if (random_.draw_chance(30)) {
    cluster_.get_scheduler().schedule_after(
        random_.draw_duration({}, 2 * max_adoption_time_), [this, lock] {
          if (client_.can_call(lock->owner) && lock->exists() && !lock->is_lowering) {
            client_.release_lock(*lock, {.acknowledge = random_.draw_chance(50), .orphan = true});
          }
        });
  }
}

OrphanFilter OrphanResolver::draw_filter(const LockDetails& orphan) {
  const std::size_t tag_size = get_model_lockspace(orphan.name) != 0 ? kModelTagSize : 0;
  const std::string_view name = orphan.name;
  return random_.draw_choice<OrphanFilter>(
      {{.name = orphan.name},
       {.name = name.substr(0, tag_size),
        .transaction = orphan.transaction,
        .is_prefix = tag_size != 0},
       {.name = orphan.name, .transaction = orphan.transaction},
       {.name = name.substr(0, tag_size + 2), .is_prefix = true}});
}

// Returns nothing while no orphan can exist, so that the run can end.
std::optional<NodeId> OrphanResolver::draw_active_node() {
  const NodeId first_node = random_.draw_index(cluster_.get_node_count());
  for (NodeId offset = 0; offset < cluster_.get_node_count(); ++offset) {
    const NodeId node = (first_node + offset) % cluster_.get_node_count();
    if (cluster_.is_active_member(node) && cluster_.get_history().may_have_orphan()) {
      return node;
    }
  }
  return std::nullopt;
}

}  // namespace interlock::simulator
