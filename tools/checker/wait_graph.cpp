#include "checker/wait_graph.hpp"

#include <algorithm>

#include "checker/rules.hpp"

namespace interlock::checker {
namespace {

constexpr std::size_t kMaxStepCount = 100'000'000;

std::optional<Interval> get_interval(GraphKind kind, const LockSpan& span,
                                     MonotonicTime certain_limit) {
  if (kind == GraphKind::possible) {
    return span.possible.begin <= span.possible.end ? std::optional(span.possible) : std::nullopt;
  }
  const MonotonicTime end = std::min(span.certain.end, certain_limit);
  if (span.certain.begin >= end - kDeadlockLimit) {
    return std::nullopt;
  }
  return Interval{span.certain.begin + kDeadlockLimit + Duration(1), end};
}

}  // namespace

// A breadth-first search at one instant. Requests of unknown order may each be ahead of the other,
// but queue order alone is never cyclic. So a path must cross a transaction edge, and each vertex
// has two states: before and after the first one.
class WaitGraph::Search {
 public:
  Search(const WaitGraph& graph, std::size_t start, MonotonicTime time, bool avoids_victims)
      : graph_(graph), start_(start), time_(time), avoids_victims_(avoids_victims) {}

  std::vector<Request*> find_cycle() {
    visit_vertex(start_, false);
    for (; current_ < states_.size(); ++current_) {
      const State state = states_[current_];
      if (state.vertex == start_ && state.has_crossed_transaction) {
        return trace_path(state.parent);
      }
      expand_state(state);
    }
    return {};
  }

  // The latest earlier instant at which more vertices may be reachable.
  MonotonicTime get_previous_time() const { return previous_time_; }
  std::size_t get_step_count() const { return step_count_; }

 private:
  struct State {
    std::size_t vertex;
    bool has_crossed_transaction;
    std::size_t parent;  // Index in states_.
  };

  // How far the requests for one mode and range have scanned one resource. It keeps the search
  // linear.
  struct Scan {
    std::size_t conversion_count = 0;
    std::size_t new_request_count = 0;
    // A conversion skips its own hold, which a second scan then covers.
    std::size_t hold_scan_count = 0;
  };

  bool contains_time(Interval interval) {
    ++step_count_;
    if (interval.end < time_) {
      previous_time_ = std::max(previous_time_, interval.end);
    }
    return interval.begin <= time_ && time_ <= interval.end;
  }

  void visit_vertex(std::size_t index, bool has_crossed_transaction) {
    const Vertex& vertex = graph_.vertices_[index];
    const bool is_avoided =
        avoids_victims_ && vertex.request->is_unexplained_victim && index != start_;
    if (contains_time(vertex.interval) && !is_avoided &&
        visited_.insert(index * 2 + has_crossed_transaction).second) {
      states_.push_back({index, has_crossed_transaction, current_});
    }
  }

  // While `blocker` is held or merely ahead, its own request is not behind a transaction edge.
  void visit_transaction(const LockSpan& blocker) {
    const auto entry = graph_.transaction_vertices_.find(blocker.transaction);
    if (entry == graph_.transaction_vertices_.end()) {
      return;
    }
    for (const std::size_t index : entry->second) {
      if (graph_.vertices_[index].request->request_number != blocker.request_number) {
        visit_vertex(index, true);
      }
    }
  }

  void expand_state(State state) {
    const Request& request = *graph_.vertices_[state.vertex].request;
    const Resource& resource = graph_.resources_.at(request.resource);
    Scan& scan = scans_[{request.resource, request.keys,
                         get_index(request.mode) * 2 + state.has_crossed_transaction}];
    if (scan.hold_scan_count++ < 2) {
      for (const Hold& hold : resource.holds) {
        if (are_conflicting(hold.span->mode, request.mode) && hold.span->key != request.key &&
            hold.span->overlaps(request) && contains_time(hold.interval)) {
          visit_transaction(*hold.span);
        }
      }
    }
    scan_queue(state, resource.conversions, scan.conversion_count);
    if (!request.is_conversion) {
      scan_queue(state, resource.new_requests, scan.new_request_count);
    }
  }

  void scan_queue(State state, std::span<const std::size_t> queue, std::size_t& scanned_count) {
    const Request& request = *graph_.vertices_[state.vertex].request;
    for (; scanned_count < queue.size(); ++scanned_count) {
      const Vertex& other = graph_.vertices_[queue[scanned_count]];
      const bool has_priority = other.request->is_conversion && !request.is_conversion;
      if (!has_priority && other.request->possible.begin > request.certain.begin) {
        return;
      }
      const bool is_ahead = has_priority || graph_.kind_ == GraphKind::possible ||
                            other.request->certain.begin < request.possible.begin;
      if (is_ahead && other.request->overlaps(request) && contains_time(other.interval)) {
        visit_vertex(queue[scanned_count], state.has_crossed_transaction);
        if (are_conflicting(other.request->mode, request.mode)) {
          visit_transaction(*other.request);
        }
      }
    }
  }

  std::vector<Request*> trace_path(std::size_t state_index) const {
    std::vector<Request*> path;
    for (; state_index != 0; state_index = states_[state_index].parent) {
      path.push_back(graph_.vertices_[states_[state_index].vertex].request);
    }
    path.push_back(graph_.vertices_[start_].request);
    std::reverse(path.begin(), path.end());
    return path;
  }

  const WaitGraph& graph_;
  const std::size_t start_;
  const MonotonicTime time_;
  const bool avoids_victims_;
  MonotonicTime previous_time_ = MonotonicTime::min();
  std::size_t step_count_ = 0;
  std::vector<State> states_;
  std::size_t current_ = 0;
  boost::unordered_flat_set<std::size_t> visited_;
  boost::unordered_flat_map<std::tuple<std::uint64_t, history::KeySet, std::size_t>, Scan> scans_;
};

WaitGraph::WaitGraph(GraphKind kind, std::list<Request>& requests, const std::list<LockSpan>& holds,
                     std::span<const MonotonicTime> progress_times)
    : kind_(kind) {
  for (Request& request : requests) {
    if (const auto interval = get_interval(kind, request, progress_times[request.key.file_index])) {
      Resource& resource = resources_[request.resource];
      (request.is_conversion ? resource.conversions : resource.new_requests)
          .push_back(vertices_.size());
      transaction_vertices_[request.transaction].push_back(vertices_.size());
      vertices_.push_back({&request, *interval});
    }
  }
  for (const LockSpan& hold : holds) {
    const auto resource = resources_.find(hold.resource);
    const auto interval = get_interval(kind, hold, progress_times[hold.key.file_index]);
    if (resource != resources_.end() && interval) {
      resource->second.holds.push_back({&hold, *interval});
      holding_transactions_.insert(hold.transaction);
    }
  }
}

SearchResult WaitGraph::find_cycle(const Request& start, bool avoids_unexplained_victims) const {
  const auto vertex = std::partition_point(
      vertices_.begin(), vertices_.end(),
      [&](const Vertex& other) { return other.request->request_number < start.request_number; });
  if (vertex == vertices_.end() || vertex->request != &start) {
    return {};
  }
  std::size_t step_count = 0;
  for (MonotonicTime time = vertex->interval.end; time >= vertex->interval.begin;) {
    Search search(*this, vertex - vertices_.begin(), time, avoids_unexplained_victims);
    if (std::vector<Request*> cycle = search.find_cycle(); !cycle.empty()) {
      return {.cycle = std::move(cycle), .time = time};
    }
    step_count += search.get_step_count();
    if (step_count > kMaxStepCount) {
      return {.is_abandoned = true};
    }
    time = search.get_previous_time();
  }
  return {};
}

bool WaitGraph::may_block_by_transaction(const Request& request) const {
  const auto entry = transaction_vertices_.find(request.transaction);
  return entry != transaction_vertices_.end() &&
         (entry->second.size() > 1 || holding_transactions_.contains(request.transaction));
}

}  // namespace interlock::checker
