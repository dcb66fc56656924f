// Replays one node's spool file. A transaction whose session is busy waits as a file offset.
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>

#include "bench/trace/spool.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

// At this many running and waiting transactions the replay reads no further. Later transactions
// then start late, which counts as lock time.
constexpr std::uint64_t kMaxOpenTransactionCount = 1'000'000;

class TraceSource final : public Source {
 public:
  explicit TraceSource(const SourceContext& context)
      : context_(context), reader_(context.plan.get_spool_file(context.node)) {
    while (get_record_start() < context.start_time) {
      reader_.skip_record();
    }
  }

  MonotonicTime get_next_start() const override {
    if (!ready_offsets_.empty()) {
      return context_.start_time;
    }
    return is_active_ && open_count_ < kMaxOpenTransactionCount ? get_record_start() : kNever;
  }

  bool fill_script(Script& script, MonotonicTime /*now*/) override {
    if (!ready_offsets_.empty()) {
      reader_.read_script(ready_offsets_.front(), context_.origin, script);
      ready_offsets_.pop_front();
      return true;
    }
    if (reader_.get_header().session_key % context_.plan.worker_count != context_.worker_index) {
      reader_.skip_record();
      return false;
    }
    const auto [session, is_free] = busy_sessions_.try_emplace(reader_.get_header().session_key);
    if (is_free) {
      reader_.read_script(reader_.get_offset(), context_.origin, script);
    } else {
      session->second.push_back(reader_.get_offset());
    }
    ++open_count_;
    reader_.skip_record();
    return is_free;
  }

  void end_script(const Script& script, bool /*is_committed*/) override {
    --open_count_;
    const auto session = busy_sessions_.find(script.tag);
    if (session->second.empty()) {
      busy_sessions_.erase(session);
    } else {
      ready_offsets_.push_back(session->second.front());
      session->second.pop_front();
    }
  }

  void update_cluster_state(const ClusterState& state, MonotonicTime /*now*/) override {
    is_active_ = (state.active_nodes & get_node_bit(context_.node)) != 0;
  }

 private:
  MonotonicTime get_record_start() const {
    return reader_.is_at_end() ? kNever : context_.origin + reader_.get_header().start_offset;
  }

  SourceContext context_;
  SpoolReader reader_;
  bool is_active_ = false;
  // By session key: the offsets of the transactions that wait for the session.
  boost::unordered_flat_map<std::uint64_t, std::list<std::uint64_t>> busy_sessions_;
  std::deque<std::uint64_t> ready_offsets_;
  std::uint64_t open_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> make_trace_source(const SourceContext& context) {
  return std::make_unique<TraceSource>(context);
}

}  // namespace interlock::bench
