#include "pages/page_reader.hpp"

namespace interlock {

void PageReader::start_read(const std::string& name, std::optional<PageStamp> stamp,
                            MonotonicTime deadline, PageCallback callback) {
  if (const SharedPage page = stamp ? store_.find_page(name, *stamp) : nullptr) {
    return callback({PageState::current, page});
  }
  Read read{name, stamp, deadline, std::move(callback)};
  stamp ? start_fetch(std::move(read), *stamp) : start_probe(std::move(read));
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
  const auto entry = begin_step(std::move(read), Step::fetch, kNever);
  context_.send(stamp.writer, PageRequestMessage{entry->first, entry->second.name, stamp});
}

void PageReader::start_probe(Read read) {
  const auto entry = begin_step(std::move(read), Step::probe, context_.now + kProbeTimeout);
  entry->second.probe = locks_.start_probe(entry->second.name, [this, entry](bool is_granted) {
    Read probed_read = take_read(entry);
    is_granted ? probed_read.callback({PageState::on_disk}) : start_survey(std::move(probed_read));
  });
}

void PageReader::start_survey(Read read) {
  read.awaited_nodes = context_.view.nodes;
  read.newest_page = nullptr;
  const auto entry = begin_step(std::move(read), Step::survey, kNever);
  context_.outbox.broadcast(context_.view.nodes,
                            PageRequestMessage{entry->first, entry->second.name,
                                               entry->second.stamp.value_or(PageStamp())});
}

void PageReader::handle_page(MemberId sender, std::uint64_t query, const std::string& name,
                             const SharedPage& page) {
  if (page && query == 0) {
    store_.add_cached_page(name, page);
  }
  const auto entry = reads_.find(query);
  if (entry == reads_.end()) {
    return;
  }
  Read& read = entry->second;
  if (page && page->stamp == read.stamp) {
    store_.add_cached_page(read.name, page);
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

void PageReader::install_view() {
  const std::uint64_t last_query = last_query_;
  for (auto next = reads_.begin(); next != reads_.end() && next->first <= last_query;) {
    const auto entry = next++;
    const Read& read = entry->second;
    if (read.step == Step::survey) {
      start_survey(take_read(entry));
    } else if (read.step == Step::fetch && !can_fetch(read.stamp.value_or(PageStamp()))) {
      start_probe(take_read(entry));
    }
  }
}

void PageReader::run_timers() {
  for (std::uint32_t count = 0; count < context_.slice_size && get_next_deadline() <= context_.now;
       ++count) {
    Read read = take_read(reads_.find(deadlines_.begin()->second));
    context_.now < read.deadline ? start_survey(std::move(read)) : read.callback({});
  }
}

}  // namespace interlock
