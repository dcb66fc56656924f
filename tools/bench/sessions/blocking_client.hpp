// One session's blocking access to its node.
#pragma once

#include <interlock/interlock.hpp>

namespace interlock::bench {

// Not thread-safe. Methods throw if the run cannot continue.
class BlockingClient {
 public:
  virtual ~BlockingClient() = default;

  // Without it, the locks until release_all() belong to no transaction.
  virtual StatusCode begin_transaction() = 0;
  // Sets `lock` if the result is ok.
  virtual StatusCode acquire_lock(std::string_view name, Mode mode, bool no_wait, LockId& lock) = 0;
  virtual StatusCode convert_lock(LockId lock, Mode mode) = 0;
  virtual StatusCode release_lock(LockId lock) = 0;
  virtual void prefetch_lock(std::string_view /*name*/, Mode /*mode*/) {}
  virtual StatusCode release_all() = 0;
};

// Uses the C++ API of an embedded or attached `node`, which must outlive the client.
std::unique_ptr<BlockingClient> make_api_client(Node& node);
// Sends one RESP command at a time.
std::unique_ptr<BlockingClient> make_socket_client(const std::filesystem::path& socket_file);

}  // namespace interlock::bench
