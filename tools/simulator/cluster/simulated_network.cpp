#include "simulator/cluster/simulated_network.hpp"

#include <boost/container_hash/hash.hpp>
#include <cstring>
#include <utility>

#include "simulator/cluster/message_text.hpp"

namespace interlock::simulator {

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler, Random& random,
                                   NetworkEndpoints& endpoints, NodeId node_count,
                                   const NetworkOptions& options)
    : scheduler_(scheduler),
      random_(random),
      endpoints_(endpoints),
      node_count_(node_count),
      options_(options),
      links_(node_count * node_count) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    links_[index].destination = index % node_count;
    if (options.has_unequal_links) {
      links_[index].delay_divisor = random.draw_choice({1, 1, 10, 100, 100, 100});
    }
  }
}

void SimulatedNetwork::send_messages(MemberId sender, MemberId receiver, std::string_view bytes) {
  Link& link = links_[get_link_index(get_node(sender), get_node(receiver))];
  const auto draw_arrival_time = [&] {
    return scheduler_.get_time() +
           random_.draw_duration(options_.min_delay / link.delay_divisor,
                                 options_.max_delay / link.delay_divisor + link.extra_delay);
  };
  TrueTime arrival_time = draw_arrival_time();
  while (!bytes.empty()) {
    const std::size_t size = get_message_size(bytes);
    const MessageHeader header{arrival_time + reserve_bandwidth(link, size), sender, receiver};
    link.messages.append({reinterpret_cast<const char*>(&header), sizeof(header)});
    link.messages.append(bytes.substr(0, size));
    ++link.message_count;
    bytes.remove_prefix(size);
    if (!bytes.empty() && random_.draw_chance(options_.split_percent)) {
      arrival_time = std::max(arrival_time + 1us, draw_arrival_time());
    }
  }
  schedule_delivery(link);
}

Duration SimulatedNetwork::reserve_bandwidth(Link& link, std::size_t size) {
  if (bytes_per_second_ == 0) {
    return {};
  }
  const TrueTime now = scheduler_.get_time();
  link.idle_time = std::max(link.idle_time, now) +
                   Duration(1s) * static_cast<std::int64_t>(size) / bytes_per_second_;
  max_queueing_delay_ = std::max(max_queueing_delay_, link.idle_time - now);
  return link.idle_time - now;
}

void SimulatedNetwork::hold_link(NodeId source, NodeId destination) {
  ++links_[get_link_index(source, destination)].hold_count;
}

void SimulatedNetwork::release_link(NodeId source, NodeId destination) {
  Link& link = links_[get_link_index(source, destination)];
  --link.hold_count;
  schedule_delivery(link);
}

bool SimulatedNetwork::is_link_held(NodeId source, NodeId destination) const {
  return links_[get_link_index(source, destination)].hold_count != 0;
}

bool SimulatedNetwork::deliver_next_message(NodeId source, NodeId destination) {
  Link& link = links_[get_link_index(source, destination)];
  if (link.messages.is_empty() || !endpoints_.can_receive(destination)) {
    return false;
  }
  deliver_messages(link, 1, kEndOfTime);
  return true;
}

void SimulatedNetwork::truncate_link(NodeId source, NodeId destination, std::size_t kept_count) {
  Link& link = links_[get_link_index(source, destination)];
  link.message_count = std::min(kept_count, link.message_count);
  std::size_t kept_size = 0;
  for (std::size_t index = 0; index < link.message_count; ++index) {
    kept_size += read_message(link, kept_size).get_stored_size();
  }
  const ByteQueue messages = std::exchange(link.messages, {});
  link.messages.append(messages.get_bytes().substr(0, kept_size));
}

std::size_t SimulatedNetwork::get_message_count(NodeId source, NodeId destination) const {
  return links_[get_link_index(source, destination)].message_count;
}

void SimulatedNetwork::add_link_delay(NodeId source, NodeId destination, Duration delay) {
  links_[get_link_index(source, destination)].extra_delay += delay;
}

void SimulatedNetwork::resume_delivery(NodeId destination) {
  for (NodeId source = 0; source < node_count_; ++source) {
    schedule_delivery(links_[get_link_index(source, destination)]);
  }
}

SimulatedNetwork::Message SimulatedNetwork::read_message(const Link& link, std::size_t offset) {
  MessageHeader header{};
  std::memcpy(&header, link.messages.get_bytes().data() + offset, sizeof(header));
  const std::string_view bytes = link.messages.get_bytes().substr(offset + sizeof(header));
  return {header, bytes.substr(0, get_message_size(bytes))};
}

bool SimulatedNetwork::is_deliverable(const Link& link) const {
  return !link.messages.is_empty() && link.hold_count == 0 &&
         endpoints_.can_receive(link.destination);
}

void SimulatedNetwork::schedule_delivery(Link& link) {
  if (link.is_scheduled || !is_deliverable(link)) {
    return;
  }
  Duration delay = read_message(link).arrival_time - scheduler_.get_time();
  if (delay < Duration::zero()) {
    // The backlogs of several links drain in a random order.
    delay = random_.draw_duration({}, options_.min_delay);
  }
  link.is_scheduled = true;
  scheduler_.schedule_after(delay, [this, &link] {
    link.is_scheduled = false;
    if (is_deliverable(link)) {
      const bool is_split = random_.draw_chance(options_.split_percent);
      deliver_messages(link, is_split ? 1 + random_.draw_index(link.message_count) : SIZE_MAX,
                       scheduler_.get_time());
      schedule_delivery(link);
    }
  });
}

// Delivers one batch, whose messages share their sender and receiver.
void SimulatedNetwork::deliver_messages(Link& link, std::size_t max_count,
                                        TrueTime latest_arrival_time) {
  const MemberId sender = read_message(link).sender;
  const MemberId receiver = read_message(link).receiver;
  ByteQueue batch;
  for (; max_count != 0 && !link.messages.is_empty(); --max_count) {
    const Message message = read_message(link);
    if (message.arrival_time > latest_arrival_time || message.sender != sender ||
        message.receiver != receiver || batch.get_bytes().size() >= options_.max_batch_size) {
      break;
    }
    INTERLOCK_TRACE(scheduler_, "    {} > {} {}", format_member(sender), format_member(receiver),
                    format_message(message.bytes));
    ++delivered_counts_[static_cast<MessageType>(message.bytes.front())];
    batch.append(message.bytes);
    link.messages.consume(message.get_stored_size());
    --link.message_count;
  }
  if (const std::string_view bytes = batch.get_bytes(); !bytes.empty()) {
    delivered_byte_count_ += bytes.size();
    boost::hash_combine(digest_,
                        std::hash<std::string_view>{}(bytes) + scheduler_.get_time().count());
    endpoints_.receive_messages(sender, receiver, bytes);
  }
}

}  // namespace interlock::simulator
