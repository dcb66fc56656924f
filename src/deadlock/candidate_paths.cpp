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
    states_[batch[index]] = {batch_number_,
                             add_link({.set_index = add_set(BatchSet().set(index))})};
    co_await runner_.count_steps(kBatchSetStepCount);
  }
}

Task CandidatePaths::search_from(Vertex source) {
  frames_.push_back({source, kEmptyLink, graph_.list_targets(source)});
  while (!frames_.empty()) {
    Frame& frame = frames_.back();
    if (frame.remaining_targets != std::default_sentinel) {
      follow_next_edge(frame);
    } else {
      const Vertex vertex = frame.vertex;
      const LinkIndex link = prepend_vertex(vertex, frame.link);
      frames_.pop_back();
      if (frames_.empty()) {
        source_links_.push_back(link);
      } else {
        states_[vertex] = {batch_number_, link};
        frames_.back().link = merge_links(frames_.back().link, link);
      }
    }
    co_await runner_.count_steps();
  }
}

void CandidatePaths::follow_next_edge(Frame& frame) {
  const Vertex target = *frame.remaining_targets;
  ++frame.remaining_targets;
  if (states_[target].batch_number == batch_number_) {
    frame.link = merge_links(frame.link, states_[target].link);
  } else if (search_.is_usable(target)) {
    frames_.push_back({target, kEmptyLink, graph_.list_targets(target)});
  }
}

// Earlier targets are preferred, so a path skips a queue or enters it as near its head as it can.
CandidatePaths::LinkIndex CandidatePaths::merge_links(LinkIndex preferred, LinkIndex alternative) {
  if (preferred == kEmptyLink || alternative == kEmptyLink) {
    return preferred == kEmptyLink ? alternative : preferred;
  }
  runner_.count_steps(kBatchSetStepCount);
  const BatchSet members = get_set(preferred) | get_set(alternative);
  return members == get_set(preferred)
             ? preferred
             : add_link(
                   {.set_index = add_set(members), .next = preferred, .alternative = alternative});
}

CandidatePaths::LinkIndex CandidatePaths::prepend_vertex(Vertex vertex, LinkIndex next) {
  return next == kEmptyLink || graph_.get_kind(vertex) == VertexKind::set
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
