// Issues the commit numbers of one Client.
#pragma once

#include <optional>

#include "client/process_state.hpp"
#include "session/layout.hpp"

namespace interlock::detail {

// A process has one Client for each handle and lockspace, and may hold a lock through one while it
// issues a number through another. The node reads only the header of the client whose lock ends.
//
// Invariant: when issue_number() returns, the header of each of this process's clients of the same
// node has at least that number. Thread-safe. Only a process with several clients takes a mutex.
class CommitNumberIssuer {
 public:
  // `node_process_key` differs between the processes of nodes, and is 0 for this process.
  CommitNumberIssuer(const NodePage& page, ClientHeader& header, std::uint64_t node_process_key);
  CommitNumberIssuer(const CommitNumberIssuer&) = delete;
  CommitNumberIssuer& operator=(const CommitNumberIssuer&) = delete;
  ~CommitNumberIssuer();

  CommitNumber get_number() const {
    return std::max(page_.commit_number.load(), header_.commit_number.load());
  }
  // Returns nothing if the epoch has no number left.
  std::optional<CommitNumber> issue_number();

 private:
  bool has_same_node(const CommitNumberIssuer& other) const;
  std::optional<CommitNumber> issue_number_above(CommitNumber lower_bound);

  const NodePage& page_;
  ClientHeader& header_;
  const std::uint64_t node_process_key_;
  ProcessState& process_;
};

}  // namespace interlock::detail
