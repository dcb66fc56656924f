// The names of a volume's files, and the allocation of its extents.
#pragma once

#include "storage/catalog_record.hpp"
#include "storage/layout.hpp"

namespace interlock::storage {

inline constexpr std::uint32_t kDefaultReserveDivisor = 32;

inline constexpr std::size_t kMaxFileNameSize = 200;

// An update holds the volume lock, and writes two copies in turn. So a reader needs no lock: any
// intact copy has every finished update. Not thread-safe.
class Catalog {
 public:
  Catalog(Disk& disk, LockClient& locks, const Layout& layout)
      : disk_(disk), locks_(locks), layout_(layout) {}

  // Returns the root page of the file `name`.
  PageId open_file(const std::string& name, bool may_create);

  // Includes the frames that a checkpoint would free.
  std::uint64_t count_free_frames();
  std::map<OwnerId, ExtentMap> read_all_extents() { return read_record().extents; }
  // The caller of the last two excludes other changes to the extents of `owner`.
  ExtentMap read_extents(OwnerId owner);
  // Durably gives `owner` at least `frame_count` frames, or throws.
  // A file leaves 1/`reserve_divisor` of the disk to the log.
  ExtentMap grow_extents(OwnerId owner, std::uint64_t frame_count,
                         std::uint32_t reserve_divisor = kDefaultReserveDivisor);
  // Frees the extents beyond `frame_count` frames. The redo log must have no page of theirs.
  void shrink_extents(OwnerId owner, std::uint64_t frame_count);

 private:
  struct StoredRecord {
    CatalogRecord record;
    std::size_t copy_index = 0;
    bool is_in_both_copies = false;
  };

  // Returns nothing unless `record` has a file of that name.
  std::optional<PageId> find_root(const CatalogRecord& record, const std::string& name) const;
  void add_file(CatalogRecord& record, const std::string& name);
  void clear_root(PageId page);
  std::optional<CatalogRecord> read_copy(std::span<const std::byte> prefix, std::size_t index);
  std::optional<StoredRecord> read_newest_copy();
  CatalogRecord read_record();
  // Stores the record if `change` returns true. The result is durable in either case.
  CatalogRecord update_record(const std::function<bool(CatalogRecord&)>& change);
  // Returns whether `record` has needed more frames for itself.
  bool allocate_continuations(CatalogRecord& record);
  // Raises the sequence of `record`. The copy `last_index` is intact.
  void write_copies(CatalogRecord& record, std::size_t last_index);
  std::vector<Extent> list_free_extents(const CatalogRecord& record) const;
  void allocate_frames(CatalogRecord& record, OwnerId owner, std::uint64_t frame_count,
                       std::uint32_t reserve_divisor = kDefaultReserveDivisor);

  Disk& disk_;
  LockClient& locks_;
  const Layout layout_;
};

}  // namespace interlock::storage
