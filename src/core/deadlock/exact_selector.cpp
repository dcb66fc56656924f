#include "deadlock/exact_selector.hpp"

#include <algorithm>
#include <bit>
#include <vector>

namespace interlock::deadlock {
namespace {

class ExactSelector {
 public:
  ExactSelector(const WaitForGraph& graph, const VertexList& component, const VertexList& requests)
      : graph_(graph), requests_(requests) {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      successors_.push_back(find_successor_mask(component, requests[index]));
    }
    for (std::size_t index = 0; index < requests_.size(); ++index) {
      extend_path(get_bit(index), 0, index, get_bit(index) - 1);
    }
  }

  std::vector<std::uint64_t> take_cycles() {
    return try_count_steps(0) ? std::move(cycles_) : std::vector<RequestMask>();
  }

  VertexList select_victims() {
    const RequestMask victim_mask = cover_cycles(0, find_cheapest_requests());
    VertexList victims;
    visit_requests(victim_mask, [&](std::size_t index) { victims.push_back(requests_[index]); });
    return victims;
  }

 private:
  // Bit i stands for requests_[i].
  using RequestMask = std::uint64_t;

  static constexpr std::size_t kMaxStepsPerRequest = 256;

  static RequestMask get_bit(std::size_t index) { return RequestMask{1} << index; }
  template <typename Visitor>
  static void visit_requests(RequestMask mask, Visitor&& visit) {
    for (; mask != 0; mask &= mask - 1) {
      visit(std::countr_zero(mask));
    }
  }

  bool try_count_steps(std::size_t count) {
    step_count_ += count;
    return step_count_ <= kMaxStepsPerRequest * requests_.size();
  }

  RequestMask find_successor_mask(const VertexList& component, Vertex request) const {
    RequestMask successors = 0;
    std::vector<Vertex> pending{request};
    while (!pending.empty()) {
      const VertexData& data = graph_[pending.back()];
      pending.pop_back();
      for (const Vertex target : {data.first_target, data.second_target}) {
        if (!std::ranges::binary_search(component, target)) {
          continue;
        }
        if (graph_.is_request(target)) {
          successors |= get_bit(std::ranges::find(requests_, target) - requests_.begin());
        } else {
          pending.push_back(target);
        }
      }
    }
    return successors;
  }

  // Appends request `index` to the chordless `path`, which begins with `start`. The requests in
  // `excluded` precede `start`, or are successors of `path`.
  void extend_path(RequestMask start, RequestMask path, std::size_t index, RequestMask excluded) {
    path |= get_bit(index);
    const RequestMask successors = successors_[index];
    if (!try_count_steps(1) || (successors & path & ~start) != 0) {
      return;
    }
    if ((successors & start) != 0) {
      cycles_.push_back(path);
      return;
    }
    visit_requests(successors & ~excluded, [&](std::size_t next_index) {
      extend_path(start, path, next_index, excluded | successors);
    });
  }

  // Returns the requests that have the lowest victim cost of some cycle.
  RequestMask find_cheapest_requests() const {
    const auto get_cost = [this](std::size_t index) {
      return graph_.get_transaction(requests_[index]).victim_cost;
    };
    RequestMask cheapest = 0;
    for (const RequestMask cycle : cycles_) {
      std::uint64_t min_cost = UINT64_MAX;
      visit_requests(cycle,
                     [&](std::size_t index) { min_cost = std::min(min_cost, get_cost(index)); });
      visit_requests(cycle, [&](std::size_t index) {
        cheapest |= get_cost(index) == min_cost ? get_bit(index) : 0;
      });
    }
    return cheapest;
  }

  // Adds some of `candidates` to `victims`, so that each cycle has exactly one. Returns 0 if that
  // is impossible, or at the step limit, in which case cycles_ may be incomplete.
  RequestMask cover_cycles(RequestMask victims, RequestMask candidates) {
    for (; try_count_steps(cycles_.size()); candidates &= candidates - 1) {
      const RequestMask candidate = candidates & -candidates;
      RequestMask remaining = candidates;
      for (const RequestMask cycle : cycles_) {
        if ((cycle & (victims | candidates)) == 0) {
          return 0;
        }
        if ((cycle & candidate) != 0) {
          remaining &= ~cycle;
        }
      }
      if (candidate == 0) {
        return victims;
      }
      if (const RequestMask result = cover_cycles(victims | candidate, remaining)) {
        return result;
      }
    }
    return 0;
  }

  const WaitForGraph& graph_;
  const VertexList& requests_;
  std::vector<RequestMask> successors_;  // As requests_.
  std::vector<RequestMask> cycles_;
  std::size_t step_count_ = 0;
};

}  // namespace

VertexList select_one_victim_per_cycle(const WaitForGraph& graph, const VertexList& component,
                                       const VertexList& requests) {
  return ExactSelector(graph, component, requests).select_victims();
}

std::vector<std::uint64_t> list_chordless_cycles(const WaitForGraph& graph,
                                                 const VertexList& component,
                                                 const VertexList& requests) {
  return ExactSelector(graph, component, requests).take_cycles();
}

}  // namespace interlock::deadlock
