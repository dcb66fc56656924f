// The fenced disk of a node.
#pragma once

#include <interlock/interlock.hpp>

#include "storage/disk.hpp"

namespace interlock::storage {

// Not thread-safe. `node` must outlive it.
class NodeDisk : public Disk {
 public:
  explicit NodeDisk(Node& node);

  std::uint64_t get_size() const override { return node_.get_disk_size(); }
  void read_all(std::span<const DiskRead> reads) override;
  void write_all(std::span<const DiskWrite> writes) override;
  void flush_writes() override;

 private:
  Node& node_;
  CompletionQueue queue_;
};

}  // namespace interlock::storage
