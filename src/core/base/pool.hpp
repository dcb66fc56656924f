// Records addressed by 32-bit indexes.
#pragma once

#include <cassert>
#include <cstdint>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/huge_pages.hpp"
#include "base/index_allocator.hpp"
#include "base/prefetch.hpp"
#include "base/trim_budget.hpp"

namespace interlock {

template <typename Record>
class Pool;

// A PoolIndex that also carries its record's address, if it comes from Pool::resolve_index(). The
// functions of one operation pass it on, so that only the first computes that address.
template <typename Record>
class ResolvedIndex {
 public:
  ResolvedIndex(PoolIndex index = 0) : index_(index) {}  // NOLINT(*-explicit-constructor)
  operator PoolIndex() const { return index_; }          // NOLINT(*-explicit-constructor)
  friend PoolIndex format_as(ResolvedIndex index) { return index; }

 private:
  friend class Pool<Record>;

  PoolIndex index_;
  Record* record_ = nullptr;
};

// Grows by fixed chunks, so records never move and growth never copies them. A free slot holds no
// state, so trim_memory() can discard any page without a record. Not thread-safe.
template <typename Record>
class Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() { clear(); }

  // Frees every record and the pool's memory.
  void clear() {
    if constexpr (!std::is_trivially_destructible_v<Record>) {
      visit_all([this](PoolIndex index) { free(index); });
    }
    chunks_.clear();
    chunk_origins_.clear();
    huge_pages_.clear();
    indexes_ = {};
    end_ = 1;
    size_ = 0;
  }

  // Returns the index of a default-initialized record.
  PoolIndex allocate() {
    const PoolIndex index = indexes_.allocate();
    if (index >= end_) [[unlikely]] {
      extend_to(index);
    }
    chunks_[index / kChunkSize].idle_pass_count = 0;
    new (get_slot(index)) Record;
    ++size_;
    return index;
  }

  void free(PoolIndex index) {
    INTERLOCK_CHECK(contains(index), "index={} is not allocated", index);
    get_record(index).~Record();
    indexes_.free(index);
    chunks_[index / kChunkSize].has_freed_slot = true;
    --size_;
  }

  // Discards the free pages of chunks that have had no allocation for kIdlePassCount calls, so a
  // load that merely fluctuates causes no page faults.
  void trim_memory(TrimBudget& budget) {
    huge_pages_.trim_memory(budget);
    for (std::size_t index = chunks_.size(); index-- > 1 && !budget.is_spent();) {
      Chunk& chunk = chunks_[index];
      if (chunk.has_freed_slot && ++chunk.idle_pass_count >= kIdlePassCount) {
        chunk.has_freed_slot = false;
        chunk.idle_pass_count = 0;
        discard_free_pages(index * kChunkSize, budget);
      }
    }
  }

  Record& operator[](PoolIndex index) { return get_record(index); }
  const Record& operator[](PoolIndex index) const { return get_record(index); }
  Record& operator[](ResolvedIndex<Record> index) { return get_record(index); }
  const Record& operator[](ResolvedIndex<Record> index) const { return get_record(index); }

  // The result is valid until clear().
  ResolvedIndex<Record> resolve_index(ResolvedIndex<Record> index) const {
    index.record_ = &get_record(index);
    if (index.record_ == nullptr) {
      __builtin_unreachable();  // So that inlined code omits the test in get_record().
    }
    return index;
  }

  // Accepts any index, so it can validate external input.
  bool contains(PoolIndex index) const {
    return index != 0 && index < end_ && indexes_.contains(index);
  }
  std::uint32_t get_size() const { return size_; }
  // Starts to load the record's first and last cache line. Accepts any index.
  void prefetch_record(PoolIndex index) const {
    if (index != 0 && index < end_) {
      const char* const slot = get_slot(index);
      prefetch_cache_line(slot);
      prefetch_cache_line(slot + sizeof(Record) - 1);
    }
  }

  // Calls visit(index) for the records in `slot_count` slots from `cursor`. `visit` may allocate
  // and free records. Returns the next cursor, or nothing after the last slot.
  template <typename Visitor>
  std::optional<PoolIndex> scan(PoolIndex cursor, std::uint32_t slot_count, Visitor&& visit) const {
    for (; slot_count != 0 && cursor < end_; --slot_count, ++cursor) {
      if (contains(cursor)) {
        visit(cursor);
      }
    }
    return cursor < end_ ? std::optional(cursor) : std::nullopt;
  }

  template <typename Visitor>
  void visit_all(Visitor&& visit) const {
    scan(0, end_, visit);
  }

 private:
  static constexpr std::uint32_t kChunkSize = 1024;
  static constexpr std::uint16_t kIdlePassCount = 20;
  // In bytes. Further chunks are in huge pages, of which one is partly unused.
  static constexpr std::size_t kMaxSmallPoolSize = 8 * kHugePageSize;

  struct Chunk {
    PageBuffer buffer;
    std::uint16_t idle_pass_count = 0;  // A store to a std::uint8_t could alias any record.
    bool has_freed_slot = false;        // Since its free pages were last discarded.
  };

  // The address of a chunk, less the size of all earlier chunks. As a distinct type it aliases no
  // field of a record, so the compiler reuses the address of a record across stores.
  enum class ChunkOrigin : std::uintptr_t {};

  [[gnu::noinline]] void extend_to(PoolIndex index) try {
    if (index / kChunkSize == chunks_.size()) {
      chunk_origins_.resize(chunks_.size() + 1);
      chunks_.push_back({allocate_chunk()});
      chunk_origins_.back() =
          ChunkOrigin{reinterpret_cast<std::uintptr_t>(chunks_.back().buffer.get_data()) -
                      (chunks_.size() - 1) * kChunkSize * sizeof(Record)};
    }
    end_ = index + 1;
  } catch (const std::bad_alloc&) {
    indexes_.free(index);
    throw;
  }

  PageBuffer allocate_chunk() {
    constexpr std::size_t kSize = kChunkSize * sizeof(Record);
    if (chunks_.empty()) {  // Most pools never outgrow one chunk, which is not worth a system call.
      return {kSize, /*is_mapped=*/false};
    }
    return chunks_.size() * kSize < kMaxSmallPoolSize ? allocate_resident_block(kSize)
                                                      : huge_pages_.allocate_block(kSize);
  }

  void discard_free_pages(PoolIndex chunk_start, TrimBudget& budget) {
    budget.consume_bytes(0);
    const PoolIndex chunk_end = chunk_start + kChunkSize;
    for (PoolIndex index = chunk_start; index < chunk_end; ++index) {
      const PoolIndex run_start = index;
      while (index < chunk_end && !contains(index)) {
        ++index;
      }
      if (const std::size_t size =
              discard_pages(get_slot(run_start), (index - run_start) * sizeof(Record))) {
        budget.consume_bytes(size);
      }
    }
  }

  char* get_slot(PoolIndex index) const {
    const auto origin = static_cast<std::uintptr_t>(chunk_origins_[index / kChunkSize]);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<char*>(origin + index * sizeof(Record));
  }
  // AddressSanitizer cannot see the use of a free slot, so builds without NDEBUG check for it.
  Record& get_record(PoolIndex index) const {
    assert(contains(index));
    return *reinterpret_cast<Record*>(get_slot(index));
  }
  Record& get_record(ResolvedIndex<Record> index) const {
    assert(index.record_ == nullptr || index.record_ == &get_record(index.index_));
    return index.record_ != nullptr ? *index.record_ : get_record(index.index_);
  }

  std::vector<Chunk> chunks_;
  std::vector<ChunkOrigin> chunk_origins_;
  IndexAllocator indexes_;
  PoolIndex end_ = 1;  // Above the highest index that was ever allocated.
  std::uint32_t size_ = 0;
  HugePageCursor huge_pages_;
};

// The position of a scan that runs in slices. Empty when no scan is in progress.
using ScanCursor = std::optional<PoolIndex>;

}  // namespace interlock
