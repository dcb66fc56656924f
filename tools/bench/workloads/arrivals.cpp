#include "bench/workloads/arrivals.hpp"

#include <utility>

#include "bench/clock.hpp"

namespace interlock::bench {
namespace {

enum RandomStream : std::uint8_t { open_loop_steps, closed_loop_steps, arrival_times };

// This thread's share of the cluster's sessions.
class SessionShare {
 public:
  SessionShare(const SourceContext& context, std::uint32_t total_count, std::uint32_t min_count)
      : context_(context), total_count_(total_count), min_count_(min_count) {}

  void divide_sessions(NodeMask active_nodes) {
    const NodeMask node_bit = get_node_bit(context_.node);
    const std::uint32_t node_count = std::popcount(active_nodes);
    const std::uint32_t share_count = node_count * context_.plan.worker_count;
    const std::uint32_t rank =
        std::popcount(active_nodes & (node_bit - 1)) + node_count * context_.worker_index;
    count_ = (active_nodes & node_bit) == 0
                 ? 0
                 : std::max(min_count_, (total_count_ + share_count - 1 - rank) / share_count);
  }
  bool has_free_session() const { return busy_count_ < count_; }
  void take_session() { ++busy_count_; }
  void return_session() { --busy_count_; }

 private:
  SourceContext context_;
  std::uint32_t total_count_;
  std::uint32_t min_count_;
  std::uint32_t count_ = 0;
  std::uint32_t busy_count_ = 0;
};

class OpenLoop final : public Source {
 public:
  OpenLoop(const SourceContext& context, RateConverter get_transaction_rate,
           std::uint32_t session_count, StepGenerator generate)
      : context_(context),
        get_transaction_rate_(std::move(get_transaction_rate)),
        sessions_(context, session_count, 1),
        generate_(std::move(generate)) {}

  MonotonicTime get_next_start() const override {
    const MonotonicTime end_time = std::min(context_.end_time, departure_time_);
    return sessions_.has_free_session() && next_start_ < end_time ? next_start_ : kNever;
  }

  bool fill_script(Script& script, MonotonicTime /*now*/) override {
    sessions_.take_session();
    script.start_time = next_start_;
    generate_(script, step_random_);
    draw_next_start(next_start_);
    return true;
  }

  void end_script(const Script& /*script*/, bool /*is_committed*/) override {
    sessions_.return_session();
  }

  void update_cluster_state(const ClusterState& state, MonotonicTime now) override {
    if ((state.active_nodes & get_node_bit(context_.node)) == 0) {
      // A leaving node keeps its sessions for the transactions that have already arrived.
      departure_time_ = std::min(departure_time_, now);
    } else {
      sessions_.divide_sessions(state.active_nodes);
      share_count_ = std::popcount(state.active_nodes) * context_.plan.worker_count;
      if (std::exchange(departure_time_, kNever) != kNever || !has_started_) {
        draw_next_start(has_started_ ? now : context_.start_time);
      }
    }
    if (next_start_ < state.resume_time) {
      draw_next_start(state.resume_time);
    }
    has_started_ = true;
  }

 private:
  void draw_next_start(MonotonicTime previous) {
    const Plan& plan = context_.plan;
    const Duration offset = previous - context_.origin;
    const double mean_interval_seconds =
        share_count_ / get_transaction_rate_(plan.get_offered_rate(offset));
    next_start_ = previous + make_duration(mean_interval_seconds * time_random_.draw_exponential());
    // The intervals are memoryless, so one that crosses a rate change is drawn again from there.
    if (const std::size_t index = plan.get_phase_index(offset);
        index != plan.get_phase_index(next_start_ - context_.origin)) {
      draw_next_start(context_.origin + plan.phases[index].end);
    }
  }

  SourceContext context_;
  RateConverter get_transaction_rate_;
  SessionShare sessions_;
  StepGenerator generate_;
  Random step_random_ = context_.make_random(open_loop_steps);
  Random time_random_ = context_.make_random(arrival_times);
  std::uint32_t share_count_ = 0;
  MonotonicTime next_start_ = kNever;
  MonotonicTime departure_time_ = kNever;  // kNever while the node is active.
  bool has_started_ = false;
};

class ClosedLoop final : public Source {
 public:
  ClosedLoop(const SourceContext& context, std::uint32_t session_count, StepGenerator generate)
      : context_(context), sessions_(context, session_count, 0), generate_(std::move(generate)) {}

  MonotonicTime get_next_start() const override {
    return sessions_.has_free_session() && !has_ended_ ? context_.start_time : kNever;
  }

  bool fill_script(Script& script, MonotonicTime now) override {
    has_ended_ = now >= context_.end_time;
    if (has_ended_) {
      return false;
    }
    sessions_.take_session();
    script.start_time = now;
    generate_(script, random_);
    return true;
  }

  void end_script(const Script& /*script*/, bool /*is_committed*/) override {
    sessions_.return_session();
  }

  void update_cluster_state(const ClusterState& state, MonotonicTime /*now*/) override {
    sessions_.divide_sessions(state.active_nodes);
  }

 private:
  SourceContext context_;
  SessionShare sessions_;
  StepGenerator generate_;
  Random random_ = context_.make_random(closed_loop_steps);
  bool has_ended_ = false;
};

class GroupSource final : public Source {
 public:
  GroupSource(const SourceContext& context, GroupSchedule schedule)
      : context_(context), schedule_(std::move(schedule)) {}

  MonotonicTime get_next_start() const override {
    const MonotonicTime start = get_group_start();
    return active_nodes_ != 0 && group_ < schedule_.max_group_count && start < context_.end_time
               ? start
               : kNever;
  }

  bool fill_script(Script& script, MonotonicTime /*now*/) override {
    const std::uint64_t first_index =
        Random{context_.plan.options.seed, group_}.draw_index(UINT32_MAX);
    for (const std::uint32_t count = schedule_.get_member_count(group_); member_ < count;) {
      const std::uint32_t member = member_++;
      if (select_node(active_nodes_, first_index + member) == context_.node) {
        script.start_time = get_group_start();
        script.tag = group_;
        schedule_.generate(script, member);
        return true;
      }
    }
    advance_to_group(group_ + 1);
    return false;
  }

  void update_cluster_state(const ClusterState& state, MonotonicTime /*now*/) override {
    active_nodes_ = state.active_nodes;
    advance_to_group(schedule_.count_groups_before(
        std::max(state.resume_time, context_.start_time) - context_.origin));
  }

 private:
  MonotonicTime get_group_start() const {
    return context_.origin + schedule_.first_offset +
           schedule_.period * static_cast<Duration::rep>(group_);
  }

  void advance_to_group(std::uint64_t group) {
    if (group > group_) {
      group_ = group;
      member_ = 0;
    }
  }

  SourceContext context_;
  GroupSchedule schedule_;
  NodeMask active_nodes_ = 0;
  std::uint64_t group_ = 0;
  std::uint32_t member_ = 0;
};

}  // namespace

std::unique_ptr<Source> make_open_loop(const SourceContext& context,
                                       RateConverter get_transaction_rate,
                                       std::uint32_t session_count, StepGenerator generate) {
  return std::make_unique<OpenLoop>(context, std::move(get_transaction_rate), session_count,
                                    std::move(generate));
}

std::unique_ptr<Source> make_closed_loop(const SourceContext& context, std::uint32_t session_count,
                                         StepGenerator generate) {
  return std::make_unique<ClosedLoop>(context, session_count, std::move(generate));
}

std::unique_ptr<Source> make_group_source(const SourceContext& context, GroupSchedule schedule) {
  return std::make_unique<GroupSource>(context, std::move(schedule));
}

}  // namespace interlock::bench
