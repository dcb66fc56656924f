// The Ceph clients of the process's stores. A client outlives its store while Ceph stalls.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/time.hpp"

namespace interlock::rbd {

inline constexpr Duration kCloseTimeout = std::chrono::seconds(2);

// Thread-safe.
class ClientList {
 public:
  // The result is never destroyed. The child of a fork() gets an empty one.
  static ClientList& get_instance();
  // Makes exit() stop the clients before it destroys the static objects that Ceph has created so
  // far, which the clients' threads use.
  static void register_exit_handler();

  struct Client {
    std::string image_name;
    std::function<void()> request_stop;
    // Follows request_stop() in exit(), if the client has not ended within kCloseTimeout.
    std::function<void()> abort_client;
    bool is_abandoned = false;
  };

  // Returns the client's ID. First waits until no abandoned client of its image is left, so that
  // attempts to open it do not accumulate. Throws std::runtime_error at `deadline`, and in exit().
  std::uint64_t add_client(Client client, MonotonicTime deadline);
  // Its store has given up waiting for the image. The client may have been removed.
  void abandon_client(std::uint64_t id);
  // Follows the end of the client's threads.
  void remove_client(std::uint64_t id);

 private:
  void stop_clients();

  std::mutex mutex_;
  std::condition_variable client_removed_;
  std::map<std::uint64_t, Client> clients_;
  std::uint64_t last_id_ = 0;
  bool is_exiting_ = false;
};

}  // namespace interlock::rbd
