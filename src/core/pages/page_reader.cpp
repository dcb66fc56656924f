#include "pages/page_reader.hpp"

namespace interlock {

void PageReader::start_read(const std::string& name, std::optional<PageStamp> stamp,
                            MonotonicTime deadline, PageCallback callback) {
  start_first_step({name, stamp, deadline, std::move(callback)});
}

// Without a lease, the application would get `unknown` at once, and repeat its read without a
// pause.
void PageReader::start_first_step(Read read) {
  if (!context_.is_lease_valid()) {
    begin_step(std::move(read), Step::lease, context_.now + kLeaseCheckInterval);
  } else if (const std::optional<PageStamp> stamp = read.stamp; !stamp) {
    start_probe(std::move(read));
  } else if (const SharedPage page = store_.find_page(read.name, *stamp)) {
    read.callback({PageState::current, page});
  } else {
    start_fetch(std::move(read), *stamp);
  }
}

void PageReader::submit_query(Reads::iterator entry) {
  const std::uint64_t query = entry->first;
  const NodeMask nodes = entry->second.awaited_nodes;
  visit_nodes(nodes, [&](NodeId node) { peers_[node].unsent_queries.insert(query); });
  visit_nodes(nodes, [this](NodeId node) { send_queries(node); });
}

// The answer to another query may have brought the page of a read that has waited.
void PageReader::send_queries(NodeId node) {
  auto& [unanswered_queries, unsent_queries] = peers_[node];
  ready_nodes_ &= ~get_node_bit(node);
  for (std::uint32_t count = 0;
       !unsent_queries.empty() && unanswered_queries.size() < kMaxUnansweredCount; ++count) {
    if (count == context_.slice_size) {
      ready_nodes_ |= get_node_bit(node);
      return;
    }
    const auto entry = reads_.find(unsent_queries.extract(std::prev(unsent_queries.end())).value());
    const PageStamp stamp = entry->second.stamp.value_or(PageStamp());
    if (const SharedPage page = store_.find_page(entry->second.name, stamp)) {
      take_read(entry).callback({PageState::current, page});
    } else {
      unanswered_queries.emplace(entry->first, stamp);
      context_.outbox.send(node, PageRequestMessage{entry->first, entry->second.name, stamp});
    }
  }
}

PageReader::Reads::iterator PageReader::begin_step(Read read, Step step,
                                                   MonotonicTime step_deadline) {
  read.step = step;
  read.step_deadline = std::min(step_deadline, read.deadline);
  deadlines_.emplace(read.step_deadline, ++last_query_);
  return reads_.emplace_hint(reads_.end(), last_query_, std::move(read));
}

PageReader::Read PageReader::take_read(Reads::iterator entry) {
  deadlines_.erase({entry->second.step_deadline, entry->first});
  visit_nodes(entry->second.awaited_nodes,
              [&](NodeId node) { peers_[node].unsent_queries.erase(entry->first); });
  locks_.cancel_probe(std::exchange(entry->second.probe, LockId::none));
  return std::move(reads_.extract(entry).mapped());
}

bool PageReader::can_fetch(PageStamp stamp) const {
  return stamp.writer != context_.self && context_.view.contains(stamp.writer) &&
         !context_.view.is_demoted(get_node(stamp.writer));
}

void PageReader::start_fetch(Read read, PageStamp stamp) {
  if (!can_fetch(stamp)) {
    return start_probe(std::move(read));
  }
  read.awaited_nodes = get_node_bit(get_node(stamp.writer));
  submit_query(begin_step(std::move(read), Step::fetch, kNever));
}

void PageReader::start_probe(Read read) {
  const auto entry = begin_step(std::move(read), Step::probe, context_.now + kProbeTimeout);
  entry->second.probe = locks_.start_probe(entry->second.name, [this, entry](StatusCode outcome) {
    Read probed_read = take_read(entry);
    outcome == StatusCode::ok ? probed_read.callback({PageState::on_disk})
                              : start_survey(std::move(probed_read));
  });
}

void PageReader::start_survey(Read read) {
  read.awaited_nodes = context_.view.nodes;
  read.newest_page = nullptr;
  submit_query(begin_step(std::move(read), Step::survey, kNever));
}

void PageReader::handle_page(MemberId sender, std::uint64_t query, const std::string& name,
                             const SharedPage& page) {
  const NodeId node = get_node(sender);
  const auto unanswered = peers_[node].unanswered_queries.extract(query);
  // If the read has expired, its repetition finds the copy.
  if (page && (query == 0 || (unanswered && unanswered.mapped() == page->stamp))) {
    store_.add_cached_page(name, page);
  }
  continue_read(sender, query, page);
  send_queries(node);
}

void PageReader::continue_read(MemberId sender, std::uint64_t query, const SharedPage& page) {
  const auto entry = reads_.find(query);
  if (entry == reads_.end()) {
    return;
  }
  Read& read = entry->second;
  if (page && page->stamp == read.stamp) {
    return take_read(entry).callback({PageState::current, page});
  }
  if (read.step == Step::fetch) {
    return start_probe(take_read(entry));
  }
  if (page && (!read.newest_page || page->version > read.newest_page->version)) {
    read.newest_page = page;
  }
  read.awaited_nodes &= ~get_node_bit(get_node(sender));
  if (read.awaited_nodes == 0) {
    finish_survey(take_read(entry));
  }
}

// The guard that failed the probe may be that of a departed member. Without such a member, the
// latest version is on the disk or among the answers, but a recovery may have written a later one.
void PageReader::finish_survey(const Read& read) const {
  const auto is_unrecovered = [](const Departure& departure) {
    return !departure.is_repaired && (!departure.is_graceful || departure.needs_recovery);
  };
  const PageState state = std::ranges::any_of(context_.view.departures, is_unrecovered)
                              ? PageState::awaits_recovery
                          : read.newest_page ? PageState::copy_or_disk
                                             : PageState::on_disk;
  read.callback({state, read.newest_page});
}

void PageReader::install_view(const View& previous_view) {
  visit_nodes(previous_view.nodes, [&](NodeId node) {
    if (!context_.view.contains(previous_view.members[node])) {
      peers_[node] = {};
    }
  });
  const std::uint64_t last_query = last_query_;
  // A step may end other reads, so no iterator outlasts it.
  for (auto entry = reads_.begin(); entry != reads_.end() && entry->first <= last_query;) {
    const std::uint64_t query = entry->first;
    const Read& read = entry->second;
    if (read.step == Step::survey) {
      start_survey(take_read(entry));
    } else if (read.step == Step::fetch && !can_fetch(read.stamp.value_or(PageStamp()))) {
      start_probe(take_read(entry));
    }
    entry = reads_.upper_bound(query);
  }
}

void PageReader::run_timers() {
  for (std::uint32_t count = 0; count < context_.slice_size && get_step_deadline() <= context_.now;
       ++count) {
    Read read = take_read(reads_.find(deadlines_.begin()->second));
    if (context_.now >= read.deadline) {
      read.callback({});
    } else {
      read.step == Step::lease ? start_first_step(std::move(read)) : start_survey(std::move(read));
    }
  }
  visit_nodes(ready_nodes_, [this](NodeId node) { send_queries(node); });
}

}  // namespace interlock
