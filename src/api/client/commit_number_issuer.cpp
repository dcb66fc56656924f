#include "client/commit_number_issuer.hpp"

#include "protocol/fencing_clock.hpp"

namespace interlock::detail {
namespace {

void raise_header_number(ClientHeader& header, CommitNumber number) {
  CommitNumber old_number = header.commit_number;
  while (old_number < number && !header.commit_number.compare_exchange_weak(old_number, number)) {
  }
}

}  // namespace

// A new client has no lock yet, so its header needs no earlier number.
CommitNumberIssuer::CommitNumberIssuer(const NodePage& page, ClientHeader& header,
                                       std::uint64_t node_process_key)
    : page_(page),
      header_(header),
      node_process_key_(node_process_key),
      process_(get_process_state()) {
  const std::lock_guard lock(process_.mutex);
  process_.issuers.push_back(this);
  ++process_.issuer_count;
}

CommitNumberIssuer::~CommitNumberIssuer() {
  const std::lock_guard lock(process_.mutex);
  std::erase(process_.issuers, this);
  --process_.issuer_count;
}

std::optional<CommitNumber> CommitNumberIssuer::issue_number() {
  if (process_.issuer_count == 1) [[likely]] {
    const std::optional<CommitNumber> number = issue_number_above(0);
    if (process_.issuer_count == 1)
        [[likely]] {  // Otherwise a new client may have the same number.
      return number;
    }
  }
  const std::lock_guard lock(process_.mutex);
  CommitNumber highest_number = 0;
  for (const CommitNumberIssuer* const issuer : process_.issuers) {
    highest_number = std::max(highest_number, has_same_node(*issuer) ? issuer->get_number() : 0);
  }
  const std::optional<CommitNumber> number = issue_number_above(highest_number);
  for (const CommitNumberIssuer* const issuer : process_.issuers) {
    if (number && has_same_node(*issuer)) {
      raise_header_number(issuer->header_, *number);
    }
  }
  return number;
}

// The engine's thread owns the liveness word of each of its node's pages. An embedded node writes
// its incarnation while it joins, so that is compared last.
bool CommitNumberIssuer::has_same_node(const CommitNumberIssuer& other) const {
  const pid_t thread_id = page_.engine_liveness.get_owner_id();
  return node_process_key_ == other.node_process_key_ && thread_id != 0 &&
         thread_id == other.page_.engine_liveness.get_owner_id() &&
         page_.incarnation == other.page_.incarnation;
}

std::optional<CommitNumber> CommitNumberIssuer::issue_number_above(CommitNumber lower_bound) {
  CommitNumber previous_number = header_.commit_number;
  CommitNumber number = 0;
  do {
    number = std::max({lower_bound, previous_number, page_.commit_number.load()}) + 1;
    if (FencingClock::is_exhausted(number)) [[unlikely]] {
      return std::nullopt;
    }
  } while (!header_.commit_number.compare_exchange_weak(previous_number, number));
  return number;
}

}  // namespace interlock::detail
