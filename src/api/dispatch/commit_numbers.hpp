// Joins the commit numbers of the clients with the engine's.
#pragma once

#include "dispatch/client_state.hpp"

namespace interlock::detail {

// A client issues numbers in its own memory, above the one in the NodePage. Not thread-safe.
class CommitNumbers {
 public:
  CommitNumbers(Engine& engine, NodePage& page) : engine_(engine), page_(page) {}

  // Precedes whatever may end or lower a lock of `client`. The engine may be the caller.
  void collect_number(ClientState& client) {
    if (const CommitNumber number = client.channel->header.commit_number;
        number != client.commit_number) [[unlikely]] {
      client.commit_number = number;
      // Only a client that has corrupted its memory passes an invalid number.
      static_cast<void>(engine_.raise_commit_number(number));
    }
  }
  // Precedes whatever lets a client see a grant.
  void publish_number() {
    if (const CommitNumber number = engine_.get_commit_number(); number != published_number_) {
      page_.commit_number = published_number_ = number;
    }
  }

 private:
  Engine& engine_;
  NodePage& page_;
  CommitNumber published_number_ = 0;
};

}  // namespace interlock::detail
