#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <thread>

#include "server/server_state.hpp"

namespace interlock::server {

using JoinResult = Result<std::unique_ptr<LockService>>;

struct JoinOptions {
  std::filesystem::path config_file;
  NodeId node_id = 0;
  spdlog::logger& logger;
  std::shared_ptr<admin::ConnectionRegistry> registry;
  // Raised for each incarnation that is fenced before it serves.
  std::atomic<std::uint64_t>& rejoin_count;
};

// Returns whether a node has failed with `reason` because the image is older, replaced or another
// one. It can join again once the current image is served.
bool is_image_refusal(std::string_view reason);

// Opens a new incarnation on a thread of its own, so that the socket stays served meanwhile.
// The destructor aborts the join.
class NodeJoiner {
 public:
  // Destroys `fenced_service` first, which frees the node's ports. A first join, for which it is
  // null, fails on its timeout. A rejoin continues for as long as another attempt can succeed.
  NodeJoiner(JoinOptions options, std::unique_ptr<LockService> fenced_service);

  bool is_finished() const;
  // Blocks until is_finished(). Call it once.
  JoinResult take_result() { return result_.get(); }

 private:
  std::future<JoinResult> result_;
  std::jthread thread_;
};

}  // namespace interlock::server
