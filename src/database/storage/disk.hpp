// The shared disk, as the storage layer uses it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace interlock::storage {

struct DiskRead {
  std::uint64_t offset = 0;
  std::span<std::byte> buffer;
};

struct DiskWrite {
  std::uint64_t offset = 0;
  std::span<const std::byte> bytes;
};

// The operations of one call run concurrently and in any order. Each call blocks until all have
// ended, and throws Error if one failed.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::uint64_t get_size() const = 0;
  virtual void read_all(std::span<const DiskRead> reads) = 0;
  // The bytes are durable on return.
  virtual void write_all(std::span<const DiskWrite> writes) = 0;
  // Makes durable what earlier reads returned. Its writer may have died before it was.
  virtual void flush_writes() = 0;

  void read_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
    const DiskRead read{offset, buffer};
    read_all({&read, 1});
  }
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
    const DiskWrite write{offset, bytes};
    write_all({&write, 1});
  }
};

}  // namespace interlock::storage
