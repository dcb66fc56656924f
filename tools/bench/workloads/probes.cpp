// Requests that measure the cluster and are no part of the load. Each takes a never-used name with
// a home node, so it never queues, and involves only this node and that one.
#include "bench/clock.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

constexpr std::uint64_t kUnmeasuredIdleProbeCount = 100;
constexpr std::uint64_t kIdleProbeCount = kUnmeasuredIdleProbeCount + 1000;
// Rebuild probes: 1,000 a second per node, and at most 8,000 in the cluster.
constexpr Duration kMinNodeInterval = 1ms;
constexpr Duration kMinClusterInterval = 125us;

class ProbeSource : public Source {
 public:
  explicit ProbeSource(const SourceContext& context)
      : node_(context.node), name_number_(context.get_first_unique_number()) {}

 protected:
  void select_targets(NodeMask nodes) { targets_ = nodes & ~get_node_bit(node_); }
  bool has_target() const { return targets_ != 0; }

  void fill_probe(Script& script, Category category, std::string_view label, MonotonicTime start) {
    script.start_time = start;
    script.category = category;
    script.ownership = Ownership::standalone;
    script.add_lock(Mode::EX, "@", select_node(targets_, probe_count_++), label,
                    name_number_ += kMaxNodeCount);
  }

  NodeId node_;
  std::uint64_t probe_count_ = 0;

 private:
  std::uint64_t name_number_;
  NodeMask targets_ = 0;
};

class IdleProbeSource final : public ProbeSource {
 public:
  using ProbeSource::ProbeSource;

  MonotonicTime get_next_start() const override {
    return node_ == 0 && has_target() && !is_pending_ && probe_count_ < kIdleProbeCount
               ? MonotonicTime()
               : kNever;
  }
  bool fill_script(Script& script, MonotonicTime now) override {
    const bool is_measured = probe_count_ >= kUnmeasuredIdleProbeCount;
    fill_probe(script, is_measured ? Category::idle_probe : Category::setup, "/idle-probe/", now);
    is_pending_ = true;
    return true;
  }
  void end_script(const Script& /*script*/, bool /*is_committed*/) override { is_pending_ = false; }
  void update_cluster_state(const ClusterState& state, MonotonicTime /*now*/) override {
    select_targets(state.active_nodes);
  }

 private:
  bool is_pending_ = false;
};

class RebuildProbeSource final : public ProbeSource {
 public:
  explicit RebuildProbeSource(const SourceContext& context)
      : ProbeSource(context),
        interval_(std::max(kMinNodeInterval, kMinClusterInterval * context.plan.node_count)) {}

  MonotonicTime get_next_start() const override { return next_start_; }
  bool fill_script(Script& script, MonotonicTime /*now*/) override {
    fill_probe(script, Category::rebuild_probe, "/rebuild-probe/", next_start_);
    next_start_ += interval_;
    return true;
  }
  void update_cluster_state(const ClusterState& state, MonotonicTime now) override {
    survivors_ = state.active_nodes & (state.is_recovering ? survivors_ : state.active_nodes);
    select_targets(survivors_ & ~state.blocked_peers);
    const bool is_survivor = (survivors_ & get_node_bit(node_)) != 0;
    next_start_ = state.is_recovering && is_survivor && has_target()
                      ? std::max(std::min(next_start_, now), state.resume_time)
                      : kNever;
  }

 private:
  Duration interval_;
  NodeMask survivors_ = 0;  // Active since before the recovery.
  MonotonicTime next_start_ = kNever;
};

}  // namespace

std::unique_ptr<Source> make_idle_probe_source(const SourceContext& context) {
  return std::make_unique<IdleProbeSource>(context);
}

std::unique_ptr<Source> make_rebuild_probe_source(const SourceContext& context) {
  return std::make_unique<RebuildProbeSource>(context);
}

}  // namespace interlock::bench
