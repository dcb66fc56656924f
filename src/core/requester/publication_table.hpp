// What the lock log has been told about each of this node's locks.
#pragma once

#include "base/page_allocator.hpp"
#include "base/pool.hpp"
#include "protocol/stored_id.hpp"

namespace interlock {

enum class PublicationRole : std::uint8_t {
  none,
  holder,
  former_holder,  // It stays in force until its end is durable, or its orphan has a guard.
  guard,          // The keeper's own lock for an orphan.
};

struct Publication {
  StoredId id;
  Mode mode = Mode::NL;
  PublicationRole role = PublicationRole::none;
};

// A sparse array by lock index. It takes 12 bytes per lock, and growth copies nothing.
class PublicationTable {
 public:
  bool is_empty() const { return size_ == 0; }

  Publication get_publication(PoolIndex lock) const {
    if (lock / kChunkSize >= chunks_.size() || chunks_[lock / kChunkSize].size == 0) {
      return {};
    }
    const Slot& slot = chunks_[lock / kChunkSize].slots[lock % kChunkSize];
    return {{slot.origin, std::uint64_t{slot.high_number} << 32 | slot.low_number},
            static_cast<Mode>(slot.mode),
            static_cast<PublicationRole>(slot.role)};
  }

  // PublicationRole::none erases it.
  void set_publication(PoolIndex lock, const Publication& publication) {
    chunks_.resize(std::max<std::size_t>(chunks_.size(), lock / kChunkSize + 1));
    Chunk& chunk = chunks_[lock / kChunkSize];
    chunk.slots.resize(kChunkSize);
    Slot& slot = chunk.slots[lock % kChunkSize];
    const int change =
        (publication.role != PublicationRole::none ? 1 : 0) - (slot.role != 0 ? 1 : 0);
    chunk.size += change;
    size_ += change;
    slot = {publication.id.origin, static_cast<std::uint32_t>(publication.id.number),
            static_cast<std::uint32_t>(publication.id.number >> 32),
            static_cast<std::uint32_t>(publication.mode),
            static_cast<std::uint32_t>(publication.role)};
  }

  void trim_memory() {
    for (Chunk& chunk : chunks_) {
      if (chunk.size == 0) {
        chunk.slots = PageVector<Slot>();
      }
    }
  }

 private:
  static constexpr std::size_t kChunkSize = 4096;

  struct Slot {
    MemberId origin = MemberId::none;
    std::uint32_t low_number = 0;
    std::uint32_t high_number : 24 = 0;
    std::uint32_t mode : 4 = 0;
    std::uint32_t role : 4 = 0;
  };
  struct Chunk {
    PageVector<Slot> slots;
    int size = 0;
  };

  std::vector<Chunk> chunks_;
  std::int64_t size_ = 0;
};

}  // namespace interlock
