// The victims of one round, and the requests that their cycles can need.
//
// Most victims of a large component have no explicit cycle. So a victim counts as needing each
// request that is in its strongly connected component or whose requested mode causes an edge in it.
#pragma once

#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

class CancelPlan {
 public:
  CancelPlan() = default;
  // Makes a plan without victims. `components` is the latest result of `search`.
  CancelPlan(const WaitForGraph& graph, const CycleSearch& search,
             const std::vector<VertexList>& components);

  // Returns the nodes that have a request in a component which needs `request`.
  NodeMask get_possible_victim_nodes(Vertex request) const;

  void add_victim(Vertex request, NodeId node);
  void drop_victim(Vertex request) { requests_[request].is_victim = false; }
  // Drops the victims that can need `request`.
  void drop_dependent_victims(Vertex request);
  bool is_victim(Vertex request) const;

  // `nodes` have answered all their cancels, or have departed.
  void acknowledge_cancels(NodeMask nodes) { acknowledged_nodes_ |= nodes; }
  // Whether a victim whose cancel is unacknowledged can need `request`.
  bool is_needed(Vertex request) const;

 private:
  // Component 0 stands for none, and has no nodes.
  struct Request {
    std::uint32_t own_component_index = 0;
    std::uint32_t mode_component_index = 0;
    bool is_victim = false;
  };

  struct Component {
    NodeMask request_nodes = 0;
    NodeMask victim_nodes = 0;
  };

  HugePageVector<Request> requests_;
  HugePageVector<Component> components_;
  NodeMask acknowledged_nodes_ = 0;
};

}  // namespace interlock::deadlock
