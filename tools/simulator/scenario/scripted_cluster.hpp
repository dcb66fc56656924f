// A checked cluster for tests that spell out each operation and fault. Every promise is checked
// here too, so a script asserts only its own expectations. Methods throw Violation.
#pragma once

#include "simulator/scenario/client.hpp"
#include "simulator/scenario/fault_injector.hpp"

namespace interlock::simulator {

class ScriptedCluster : public CheckedCluster {
 public:
  // Starts every node, with node 0 as the oldest member.
  explicit ScriptedCluster(const ClusterOptions& options);

  Client& get_client() { return client_; }
  FaultInjector& get_injector() { return injector_; }

  ClientTransaction& begin_transaction(NodeId node) { return *client_.begin_transaction(node); }
  // Returns at once.
  ClientLock& request_lock(ClientTransaction& transaction, std::string_view name, Mode mode,
                           const RequestOptions& options = {});
  // Return once the lock is granted, or once the request is queued.
  ClientLock& acquire_lock(ClientTransaction& transaction, std::string_view name, Mode mode);
  ClientLock& queue_lock(ClientTransaction& transaction, std::string_view name, Mode mode);
  void queue_conversion(ClientLock& lock, Mode mode);
  // Returns the outcome of a try-lock in a transaction of its own, which it ends.
  StatusCode try_lock(NodeId node, std::string_view name, Mode mode);

  StatusCode wait_for_outcome(const ClientLock& lock);
  void wait_until(const std::function<bool()>& condition);
  void run_for(Duration duration) { get_scheduler().run_for(duration); }
  // Empty while the lock's owner knows no live master.
  std::optional<NodeId> get_master(const ClientLock& lock) const;

 private:
  Random random_;
  Client client_{*this};
  FaultInjector injector_{*this, random_};
};

}  // namespace interlock::simulator
