#include "deadlock/round_analysis.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/prefetch.hpp"
#include "deadlock/victim_selector.hpp"

namespace interlock::deadlock {
namespace {

// The entries of a part are scattered over the reports.
template <typename Entry, typename Visitor>
void visit_entries(const PageVector<NodeEntry<Entry>>& entries, Visitor&& visit) {
  constexpr std::size_t kPrefetchDistance = 8;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const Entry* const ahead =
        entries[std::min(index + kPrefetchDistance, entries.size() - 1)].entry;
    prefetch_cache_line(ahead);
    prefetch_cache_line(reinterpret_cast<const char*>(ahead + 1) - 1);
    visit(entries[index].node, *entries[index].entry);
  }
}

}  // namespace

void RoundAnalysis::fill_table() {
  table_.reserve_locks(entries_.waits.size(), entries_.holds.size());
  visit_entries(entries_.waits, std::bind_front(&WaitTable::add_wait, &table_));
  visit_entries(entries_.holds, std::bind_front(&WaitTable::add_hold, &table_));
  entries_ = {};
  reports_.reset();
}

void RoundAnalysis::find_locks_on_cycles() {
  fill_table();
  find_components();
  if (has_cycle()) {
    count_chained_transactions();
  }
  const auto& [graph, search] = *graph_state_;
  std::vector<bool> is_listed(table_.get_locks().size());
  for (const VertexList& component : components_) {
    for (const Vertex vertex : component) {
      const std::uint32_t index = graph[vertex].lock_index;
      if (!is_listed[index] && (graph.is_request(vertex) ||
                                (graph[vertex].is_blocker() && search.is_edge_on_cycle(vertex)))) {
        is_listed[index] = true;
        locks_on_cycles_[graph.get_lock(vertex).node].push_back(index);
        if (graph.is_request(index)) {
          requests_on_cycles_.push_back(index);
        }
      }
    }
  }
}

void RoundAnalysis::find_components() {
  graph_state_.reset();
  graph_state_ = std::make_unique<GraphState>(table_);
  components_ = graph_state_->search.find_all_components();
  plan_ = CancelPlan(graph_state_->graph, graph_state_->search, components_);
}

// Counts for each deadlock, since the sum grows with a healthy cluster's size.
// Searches the reversed graph from the cycles. Edge 2 * vertex + index leads to target `index`.
void RoundAnalysis::count_chained_transactions() {
  const auto& [graph, search] = *graph_state_;
  VertexList first_edges(graph.get_vertex_count(), kNoIndex);
  VertexList next_edges(2 * first_edges.size());
  for (Vertex edge = 0; edge < next_edges.size(); ++edge) {
    const VertexData& source = graph[edge / 2];
    if (const Vertex target = edge % 2 == 0 ? source.first_target : source.second_target;
        target != kNoIndex) {
      next_edges[edge] = std::exchange(first_edges[target], edge);
    }
  }
  std::vector<bool> is_blocking(table_.get_transactions().size());
  for (const ReportedLock& lock : std::span(table_.get_locks()).subspan(table_.get_wait_count())) {
    if (lock.held_mode >= Mode::PR) {
      is_blocking[lock.transaction_index] = true;
    }
  }
  VertexList pending;
  for (const VertexList& component : components_) {
    pending.push_back(component.front());
    std::uint32_t chained_count = 0;
    while (!pending.empty()) {
      const Vertex vertex = pending.back();
      pending.pop_back();
      if (graph.is_request(vertex) && !search.is_on_cycle(vertex)) {
        chained_count += is_blocking[graph.get_lock(vertex).transaction_index] ? 1 : 0;
        is_blocking[graph.get_lock(vertex).transaction_index] = false;
      }
      for (Vertex edge = std::exchange(first_edges[vertex], kNoIndex); edge != kNoIndex;
           edge = next_edges[edge]) {
        pending.push_back(edge / 2);
      }
    }
    chained_count_ = std::max(chained_count_, chained_count);
    if (chained_count >= kThrashingChainedCount) {
      const auto end = std::ranges::lower_bound(component, table_.get_wait_count());
      thrashing_components_.emplace_back(VertexList(component.begin(), end), chained_count);
    }
  }
}

void RoundAnalysis::describe_thrashing_deadlocks(const VertexList& victims,
                                                 std::span<const Cycle> cycles,
                                                 const HugePageVector<LockText>& texts) {
  if (thrashing_components_.empty()) {
    return;
  }
  const WaitForGraph& graph = graph_state_->graph;
  // By request: those on its cycle if it is a victim, kNoIndex if that is not traced, or else 0.
  HugePageVector<std::uint32_t> request_counts(table_.get_wait_count());
  for (const Vertex victim : victims) {
    request_counts[victim] = kNoIndex;
  }
  for (const Cycle& cycle : cycles) {
    request_counts[cycle.front()] =
        std::ranges::count_if(cycle, [&](Vertex vertex) { return graph.is_request(vertex); });
  }
  for (const auto& [requests, chained_count] : thrashing_components_) {
    const auto victim = std::ranges::find_if(
        requests, [&](Vertex request) { return request_counts[request] != 0; });
    if (victim != requests.end()) {
      thrashing_notices_.push_back(
          {.chained_count = chained_count,
           .request_count = std::min<std::uint32_t>(request_counts[*victim], requests.size()),
           .transaction = graph.get_transaction(*victim).id,
           .label = std::string(texts[*victim].label),
           .name = std::string(texts[*victim].name)});
    }
  }
}

LockCheck RoundAnalysis::make_check(std::uint32_t lock_index) const {
  const bool is_request = lock_index < table_.get_wait_count();
  return {table_.get_locks()[lock_index].lock, is_request,
          is_request ? plan_.get_possible_victim_nodes(lock_index) : 0};
}

void RoundAnalysis::add_confirmation(NodeId node, ConfirmationReport report) {
  confirmations_[node].push_back(std::move(report));
}

void RoundAnalysis::select_victims() {
  const HugePageVector<LockText> texts = read_confirmations();
  if (exclude_unconfirmed_locks(texts)) {
    find_components();
  }
  auto& [graph, search] = *graph_state_;
  for (const Vertex request : list_spared_requests(graph, search, components_)) {
    table_.spare_transaction(graph.get_lock(request).transaction_index);
  }
  Selection selection = VictimSelector(graph, search).select_victims(std::move(components_));
  survivors_ = std::move(selection.survivors);
  for (const Vertex victim : selection.victims) {
    const NodeId node = table_.get_locks()[victim].node;
    plan_.add_victim(victim, node);
    victims_[node].push_back(victim);
  }
  const std::span cycles = selection.cycles;
  for (const Cycle& cycle : cycles.last(std::min(cycles.size(), kMaxRecentDeadlockCount))) {
    victim_cycles_.push_back(describe_cycle(cycle, texts));
  }
  describe_thrashing_deadlocks(selection.victims, cycles, texts);
  graph_state_.reset();
  confirmations_ = {};
}

HugePageVector<RoundAnalysis::LockText> RoundAnalysis::read_confirmations() const {
  HugePageVector<LockText> texts(table_.get_locks().size());
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    auto lock_index = locks_on_cycles_[node].begin();
    for (const ConfirmationReport& report : confirmations_[node]) {
      std::string_view text = report.text;
      const auto take_text = [&text](std::size_t size) {
        const std::string_view taken = text.substr(0, size);
        text.remove_prefix(taken.size());
        return taken;
      };
      for (const LockConfirmation entry : report.entries) {
        if (lock_index != locks_on_cycles_[node].end()) {
          texts[*lock_index++] = {take_text(entry.name_size), take_text(entry.label_size),
                                  entry.process_id, entry.held_mode};
        }
      }
    }
  }
  return texts;
}

// Where two names had one hash, only the locks with the first name remain.
bool RoundAnalysis::exclude_unconfirmed_locks(const HugePageVector<LockText>& texts) {
  HugePageVector<std::string_view> resource_names(table_.get_resources().size());
  bool has_excluded_lock = false;
  for (const auto& lock_indexes : locks_on_cycles_) {
    for (const std::uint32_t index : lock_indexes) {
      std::string_view& name = resource_names[table_.get_locks()[index].resource_index];
      name = name.empty() ? texts[index].name : name;
      if (name.empty() || name != texts[index].name) {
        table_.exclude_lock(index);
      } else if (const std::optional<Mode> held_mode = texts[index].held_mode) {
        has_excluded_lock |= table_.reduce_to_hold(index, *held_mode);
      }
      has_excluded_lock |= table_.get_locks()[index].is_excluded;
    }
  }
  return has_excluded_lock;
}

VictimCycle RoundAnalysis::describe_cycle(const Cycle& cycle,
                                          const HugePageVector<LockText>& texts) const {
  const WaitForGraph& graph = graph_state_->graph;
  VictimCycle description{cycle.front()};
  for (const Vertex vertex : cycle) {
    if (graph.is_request(vertex)) {
      const ReportedLock& lock = graph.get_lock(vertex);
      description.participants.push_back({lock.node,
                                          graph.get_transaction(vertex).id,
                                          std::string(texts[vertex].label),
                                          std::string(texts[vertex].name),
                                          lock.held_mode,
                                          lock.requested_mode,
                                          texts[vertex].process_id,
                                          {table_.get_range(lock).range}});
    }
  }
  return description;
}

}  // namespace interlock::deadlock
