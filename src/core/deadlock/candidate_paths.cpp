#include "deadlock/candidate_paths.hpp"

namespace interlock::deadlock {

Task CandidatePaths::find_paths(const VertexList& batch) {
  co_await reset_links(batch);
  for (const Vertex source : batch) {
    co_await search_from(source);
  }
}

Task CandidatePaths::append_path(std::size_t source_index, std::size_t target_index,
                                 VertexList& path) {
  for (LinkIndex index = source_links_[source_index]; index != kEmptyLink;) {
    const Link& link = links_[index];
    if (link.vertex != kNoIndex) {
      path.push_back(link.vertex);
    }
    const bool is_branch = link.alternative != kEmptyLink;
    index = is_branch && !get_set(link.next)[target_index] ? link.alternative : link.next;
    co_await runner_.count_steps();
  }
}

Task CandidatePaths::reset_links(const VertexList& batch) {
  // Reserved, so that no slice copies a large table.
  states_.reserve(graph_.get_vertex_count());
  frames_.reserve(graph_.get_vertex_count());
  links_.reserve(2 * std::size_t{graph_.get_vertex_count()});
  shortcuts_.reserve(2 * std::size_t{graph_.get_vertex_count()});
  sets_.reserve(graph_.get_vertex_count());
  while (states_.size() < graph_.get_vertex_count()) {
    states_.emplace_back();
    co_await runner_.count_steps();
  }
  ++batch_number_;
  links_.assign(1, Link());
  sets_.assign(1, BatchSet());
  source_links_.clear();
  for (std::size_t index = 0; index < batch.size(); ++index) {
    set_link(batch[index], add_link({.set_index = add_set(BatchSet().set(index))}));
    co_await runner_.count_steps(kBatchSetStepCount);
  }
}

Task CandidatePaths::search_from(Vertex source) {
  enter_vertex(source);
  while (!frames_.empty()) {
    Frame& frame = frames_.back();
    if (frame.next_index != frame.end_index) {
      follow_next_shortcut(frame);
    } else {
      const Vertex vertex = frame.vertex;
      const LinkIndex link =
          prepend_vertex(graph_.is_request(vertex) ? vertex : kNoIndex, frame.link);
      frames_.pop_back();
      if (frames_.empty()) {
        source_links_.push_back(link);
      } else {
        set_link(vertex, link);
      }
    }
    co_await runner_.count_steps();
  }
}

void CandidatePaths::enter_vertex(Vertex vertex) {
  VertexState& state = states_[vertex];
  if (state.begin_index == kNoIndex) {
    state.begin_index = shortcuts_.size();
    for (const Vertex target : graph_.list_targets(vertex)) {
      shortcuts_.push_back(make_shortcut(target));
    }
    state.end_index = shortcuts_.size();
  }
  frames_.push_back({vertex, kEmptyLink, state.begin_index, state.end_index});
}

// A lock vertex has one target, a transaction, whose targets are requests.
CandidatePaths::Shortcut CandidatePaths::make_shortcut(Vertex target) const {
  if (graph_.is_request(target) || graph_.get_kind(target) == VertexKind::set) {
    return {target};
  }
  const Vertex transaction = *graph_.list_targets(target);
  const bool has_one_request = graph_.get_transaction(target).wait_count == 1;
  return {has_one_request ? *graph_.list_targets(transaction) : transaction, target};
}

// A shortcut to a vertex that has no link yet is followed again after the search of that vertex.
void CandidatePaths::follow_next_shortcut(Frame& frame) {
  const Shortcut shortcut = shortcuts_[frame.next_index];
  const VertexState& state = states_[shortcut.target];
  if (state.batch_number == batch_number_) {
    frame.link = merge_links(frame.link, prepend_vertex(shortcut.lock, state.link));
    ++frame.next_index;
  } else if (search_.is_usable(shortcut.target)) {
    enter_vertex(shortcut.target);
  } else {
    ++frame.next_index;
  }
}

void CandidatePaths::set_link(Vertex vertex, LinkIndex link) {
  states_[vertex].batch_number = batch_number_;
  states_[vertex].link = link;
}

// Earlier targets are preferred, so a path skips a queue or enters it as near its head as it can.
CandidatePaths::LinkIndex CandidatePaths::merge_links(LinkIndex preferred, LinkIndex alternative) {
  if (preferred == kEmptyLink || alternative == kEmptyLink) {
    return preferred == kEmptyLink ? alternative : preferred;
  }
  runner_.count_steps(kBatchSetStepCount);  // The caller suspends.
  const BatchSet members = get_set(preferred) | get_set(alternative);
  return members == get_set(preferred)
             ? preferred
             : add_link(
                   {.set_index = add_set(members), .next = preferred, .alternative = alternative});
}

CandidatePaths::LinkIndex CandidatePaths::prepend_vertex(Vertex vertex, LinkIndex next) {
  return next == kEmptyLink || vertex == kNoIndex
             ? next
             : add_link({.vertex = vertex, .set_index = links_[next].set_index, .next = next});
}

CandidatePaths::LinkIndex CandidatePaths::add_link(const Link& link) {
  links_.push_back(link);
  return links_.size() - 1;
}

std::uint32_t CandidatePaths::add_set(const BatchSet& set) {
  sets_.push_back(set);
  return sets_.size() - 1;
}

}  // namespace interlock::deadlock
