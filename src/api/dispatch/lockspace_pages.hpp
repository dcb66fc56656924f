// The NodePage of each lockspace.
#pragma once

#include <array>
#include <memory>

#include "engine/engine.hpp"
#include "posix/memory_mapping.hpp"
#include "session/layout.hpp"

namespace interlock::detail {

// A client maps only the page of its lockspace. So it reads that lockspace's capacities and
// thrashing flag where a client of the default lockspace reads the node's, and it sees no name of
// another lockspace. The default lockspace has the node's own page, and the others have copies of
// its node-wide fields. Only the engine's thread may call the methods.
class LockspacePages {
 public:
  struct NamedPage {
    posix::FileDescriptor file;
    std::shared_ptr<posix::MemoryMapping> mapping;
    std::optional<posix::LivenessWord::Owner> liveness;
    LockspaceId lockspace = kDefaultLockspace;

    NodePage& get_page() const { return *reinterpret_cast<NodePage*>(mapping->get_bytes().data()); }
  };

  LockspacePages(const Engine& engine, NodePage& node_page)
      : engine_(engine), node_page_(node_page) {}

  // Needs a named lockspace. Throws std::system_error and std::bad_alloc.
  const NamedPage& find_or_add_page(LockspaceId lockspace);
  // Brings every page up to date with the engine and the node's page.
  void publish_pages();
  // Copies the stop of the node's page. No other method may follow, except publish_pages().
  void publish_stop() noexcept;

 private:
  void publish_lockspace_fields(LockspaceId lockspace, NodePage& page) const;
  void copy_node_fields(NodePage& page) const;

  const Engine& engine_;
  NodePage& node_page_;
  std::vector<std::unique_ptr<NamedPage>> named_pages_;
};

}  // namespace interlock::detail
