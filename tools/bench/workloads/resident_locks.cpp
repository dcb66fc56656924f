// The NL locks that keep the seats live. The seed assigns each seat to one node. In another
// mode they would block the load, so they are then on one page per seat, which nobody else
// requests.
#include <deque>

#include "bench/clock.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

// Seats that one call examines.
constexpr std::uint64_t kMaxScanCount = 1024;
// Longer than the usual recovery, and than a quick restart.
constexpr Duration kTakeoverDelay = 2s;
// Between two requests of a node, by ResidentRole.
constexpr std::array<Duration, 3> kRequestIntervals{0us, 10us, 50us};

bool has_fixed_resident_locks(const Plan& plan) {
  return has_seats(plan.options.workload) ||
         (plan.options.workload == WorkloadKind::national && !plan.has_page_cache());
}

// Sweeps the seats, and requests those that this node should hold and does not.
class ResidentSource final : public Source {
 public:
  ResidentSource(const SourceContext& context, ResidentRole role)
      : context_(context),
        role_(role),
        layout_(context.plan.resource_count),
        seat_count_(has_fixed_resident_locks(context.plan)
                        ? layout_.seats_per_train * layout_.train_count
                        : 0),
        cursor_(role == ResidentRole::takeover ? seat_count_ : 0),
        next_start_(context.start_time) {}

  MonotonicTime get_next_start() const override {
    const bool has_work = cursor_ < seat_count_ || !failed_seats_.empty();
    const bool is_active = (active_nodes_ & get_node_bit(context_.node)) != 0;
    return has_work && is_active && pending_count_ < context_.plan.get_preload_window() &&
                   next_start_ < context_.end_time
               ? next_start_
               : kNever;
  }

  bool fill_script(Script& script, MonotonicTime now) override {
    const std::optional<std::uint64_t> seat = find_next_seat();
    next_start_ =
        std::max(next_start_, now - 1ms) + kRequestIntervals.at(static_cast<std::size_t>(role_));
    if (!seat) {
      return false;
    }
    ++pending_count_;
    script.start_time = now;
    script.category = Category::setup;
    script.ownership = Ownership::resident;
    script.tag = *seat;
    const Mode mode = context_.plan.options.resident_mode;
    script.add_lock(mode, mode == Mode::NL ? "seat/" : "page/", *seat / layout_.seats_per_train,
                    "/", *seat % layout_.seats_per_train);
    return true;
  }

  void end_script(const Script& script, bool is_committed) override {
    --pending_count_;
    if (!is_committed) {
      failed_seats_.push_back(script.tag);
    }
  }

  void update_cluster_state(const ClusterState& state, MonotonicTime now) override {
    const NodeMask lost_nodes =
        std::exchange(active_nodes_, state.active_nodes) & ~state.active_nodes;
    if (role_ == ResidentRole::takeover && lost_nodes != 0) {
      cursor_ = 0;
      next_start_ = now + kTakeoverDelay;
      is_taken_over_.resize(seat_count_);
    }
  }

 private:
  // Returns whether this node is to request `seat` now.
  bool claim_seat(std::uint64_t seat) {
    Random random{context_.plan.options.seed, seat};
    const auto owner = static_cast<NodeId>(random.draw_index(context_.plan.node_count));
    if (role_ != ResidentRole::takeover) {
      return owner == context_.node;
    }
    if ((active_nodes_ & get_node_bit(owner)) != 0 || is_taken_over_[seat] ||
        select_node(active_nodes_, random.draw_bits()) != context_.node) {
      return false;
    }
    is_taken_over_[seat] = true;
    return true;
  }

  std::optional<std::uint64_t> find_next_seat() {
    for (const auto end = std::min(cursor_ + kMaxScanCount, seat_count_); cursor_ < end;) {
      if (const std::uint64_t seat = cursor_++; claim_seat(seat)) {
        return seat;
      }
    }
    if (failed_seats_.empty()) {
      return std::nullopt;
    }
    const std::uint64_t seat = failed_seats_.front();
    failed_seats_.pop_front();
    return seat;
  }

  SourceContext context_;
  ResidentRole role_;
  SeatLayout layout_;
  std::uint64_t seat_count_;
  std::uint64_t cursor_;
  MonotonicTime next_start_;
  NodeMask active_nodes_ = 0;
  std::vector<bool> is_taken_over_;
  std::deque<std::uint64_t> failed_seats_;
  std::uint32_t pending_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> make_resident_source(const SourceContext& context, ResidentRole role) {
  return std::make_unique<ResidentSource>(context, role);
}

}  // namespace interlock::bench
