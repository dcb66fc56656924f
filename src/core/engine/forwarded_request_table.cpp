#include "engine/forwarded_request_table.hpp"

#include <algorithm>

namespace interlock {
namespace {

// A target with this many outstanding requests gets a probe.
constexpr std::size_t kRequestCountPerProbe = 256;

}  // namespace

[[gnu::noinline]] std::optional<NodeId> ForwardedRequestTable::find_target(
    std::uint64_t name_hash) const {
  const auto name = names_.find(name_hash);
  return name != names_.end() ? std::optional(name->second.target) : std::nullopt;
}

bool ForwardedRequestTable::has_held_requests(std::uint64_t name_hash) const {
  return !names_.at(name_hash).held_requests.empty();
}

[[gnu::noinline]] void ForwardedRequestTable::add_request(const AcquireMessage& message,
                                                          std::uint64_t name_hash, NodeId target) {
  Name& name = names_.try_emplace(name_hash, Name{target}).first->second;
  if (name.target != target) {
    return;  // Another name has the same hash.
  }
  name_counts_[get_filter_index(name_hash)] += name.outstanding_count++ == 0 ? 1 : 0;
  ++request_counts_[make_key(message)];
  std::deque<Request>& requests = targets_[target].requests;
  requests.push_back({targets_[target].lookup_count, name_hash, make_key(message)});
  if (requests.size() >= kRequestCountPerProbe) {
    send_probe(target);
  }
}

void ForwardedRequestTable::hold_request(const AcquireMessage& message, std::uint64_t name_hash) {
  Name& name = names_.at(name_hash);
  targets_[name.target].held_name_count += name.held_requests.empty() ? 1 : 0;
  name.held_requests.push_back(encode(message));
  send_probe(name.target);
}

void ForwardedRequestTable::send_probes() {
  visit_nodes(names_.empty() ? 0 : context_.view.nodes, [this](NodeId node) {
    if (!targets_[node].requests.empty()) {
      send_probe(node);
    }
  });
}

void ForwardedRequestTable::send_probe(NodeId node) {
  if (Target& target = targets_[node]; target.probe_number <= target.reply_count) {
    target.probe_number = ++target.lookup_count;
    context_.outbox.send(node, LookupMessage{kProbeName});
  }
}

bool ForwardedRequestTable::record_reply(NodeId node, const LookupReply& reply, Payloads& ready) {
  Target& target = targets_[node];
  if (target.reply_count == target.lookup_count) {
    throw ProtocolError("a LookupReply answers no LookupMessage");
  }
  if (++target.reply_count != target.probe_number) {
    return false;
  }
  std::vector<std::uint64_t> held_hashes = reply.held_name_hashes.value;
  std::ranges::sort(held_hashes);
  for (; !reply.is_mastered && !target.requests.empty() &&
         target.requests.front().lookup_count < target.reply_count;
       target.requests.pop_front()) {
    const Request& request = target.requests.front();
    if (std::ranges::binary_search(held_hashes, request.name_hash)) {
      target.requests.push_back({target.lookup_count, request.name_hash, request.key});
      continue;
    }
    if (const auto count = request_counts_.find(request.key); --count->second == 0) {
      request_counts_.erase(count);
    }
    if (const auto name = names_.find(request.name_hash); --name->second.outstanding_count == 0) {
      target.held_name_count -= name->second.held_requests.empty() ? 0 : 1;
      std::ranges::move(name->second.held_requests, std::back_inserter(ready));
      --name_counts_[get_filter_index(request.name_hash)];
      names_.erase(name);
    }
  }
  if (target.held_name_count != 0) {
    send_probe(node);
  }
  return true;
}

ForwardedRequestTable::Payloads ForwardedRequestTable::end_epoch() {
  Payloads held_requests;
  for (Target& target : targets_) {
    for (const Request& request : target.requests) {
      std::ranges::move(std::exchange(names_.at(request.name_hash).held_requests, {}),
                        std::back_inserter(held_requests));
    }
    target = {};
  }
  names_ = {};
  name_counts_ = {};
  request_counts_ = {};
  return held_requests;
}

}  // namespace interlock
