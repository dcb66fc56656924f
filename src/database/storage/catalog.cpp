#include "storage/catalog.hpp"

#include <fmt/core.h>

#include "storage/page_cache.hpp"

namespace interlock::storage {
namespace {

// Returns the operations on the consecutive parts of `bytes`, which fit into the frames of `map`.
template <typename Operation, typename Byte>
std::vector<Operation> list_operations(const ExtentMap& map, std::span<Byte> bytes) {
  std::vector<Operation> operations;
  for (std::uint64_t index = 0; !bytes.empty(); ++index) {
    const std::size_t size = std::min(bytes.size(), sizeof(Frame));
    operations.push_back({get_frame_offset(map.get_frame(index)), bytes.first(size)});
    bytes = bytes.subspan(size);
  }
  return operations;
}

std::uint64_t sum_extent_sizes(const std::vector<Extent>& extents) {
  std::uint64_t frame_count = 0;
  for (const Extent& extent : extents) {
    frame_count += extent.size;
  }
  return frame_count;
}

}  // namespace

PageId Catalog::open_file(const std::string& name, bool may_create) {
  if (name.empty() || name.size() > kMaxFileNameSize) {
    throw Error(ErrorKind::unsupported, fmt::format("a database name has 1 to {} bytes, not {}",
                                                    kMaxFileNameSize, name.size()));
  }
  const CatalogRecord present_record = read_record();
  const std::optional<PageId> root = find_root(present_record, name);
  if (!root && !may_create) {
    throw Error(ErrorKind::unsupported, "the shared disk has no database of this name");
  }
  // Only its extents prove that a name is durable: its creator may have died before the flush.
  if (root && present_record.extents.contains(*root)) {
    return *root;
  }
  const auto add_name = [&](CatalogRecord& record) {
    const bool is_missing = !find_root(record, name);
    if (is_missing) {
      add_file(record, name);
    }
    return is_missing;
  };
  return find_root(update_record(add_name), name).value();
}

std::optional<PageId> Catalog::find_root(const CatalogRecord& record,
                                         const std::string& name) const {
  const std::size_t index = std::ranges::find(record.names, name) - record.names.begin();
  if (index == record.names.size()) {
    return std::nullopt;
  }
  return index < layout_.fixed_root_count
             ? layout_.get_first_root() + index
             : record.extents.at(kRootPageOwner).get_frame(index - layout_.fixed_root_count);
}

void Catalog::add_file(CatalogRecord& record, const std::string& name) {
  const std::uint32_t max_count = std::max(layout_.fixed_root_count, get_max_file_count(disk_));
  if (record.names.size() >= max_count) {
    throw Error(ErrorKind::full,
                fmt::format("the shared disk has its maximum of {} databases", max_count));
  }
  record.names.push_back(name);
  if (record.names.size() > layout_.fixed_root_count) {
    const std::size_t index = record.names.size() - 1 - layout_.fixed_root_count;
    if (index == record.extents[kRootPageOwner].get_frame_count()) {
      allocate_frames(record, kRootPageOwner, kExtentUnit);
    }
    clear_root(record.extents[kRootPageOwner].get_frame(index));
  }
}

// A file may have had the page, whose value block can still name a frame of the log.
void Catalog::clear_root(PageId page) {
  Transaction transaction = locks_.begin_auxiliary_transaction();
  const LockRequest request =
      locks_.request_one(&transaction, {.name = get_page_lock_name(page), .mode = Mode::EX},
                         {.timeout = std::chrono::seconds(5)});
  throw_if_error(request.status, "the request for a new root page");
  disk_.write_bytes(get_frame_offset(page), get_bytes(Frame{}));
  throw_if_error(transaction.end({.invalidate_value = true}));
}

ExtentMap Catalog::read_extents(OwnerId owner) { return read_record().extents[owner]; }

ExtentMap Catalog::grow_extents(OwnerId owner, std::uint64_t frame_count,
                                std::uint32_t reserve_divisor) {
  const auto grow = [&](CatalogRecord& record) {
    const std::uint64_t present_count = record.extents[owner].get_frame_count();
    if (present_count < frame_count) {
      allocate_frames(record, owner, round_up_to_extent(frame_count - present_count),
                      reserve_divisor);
    }
    return present_count < frame_count;
  };
  return update_record(grow).extents[owner];
}

std::uint64_t Catalog::count_free_frames() {
  CatalogRecord record = read_record();
  for (std::uint32_t index = 0; index < layout_.segment_count; ++index) {
    record.extents.erase(index * kSegmentSize);
  }
  return sum_extent_sizes(list_free_extents(record));
}

void Catalog::shrink_extents(OwnerId owner, std::uint64_t frame_count) {
  frame_count = round_up_to_extent(frame_count);
  if (read_extents(owner).get_frame_count() > frame_count) {
    update_record([&](CatalogRecord& record) {
      record.extents[owner].truncate_frames(frame_count);
      return true;
    });
  }
}

std::optional<CatalogRecord> Catalog::read_copy(std::span<const std::byte> prefix,
                                                std::size_t index) {
  const ExtentMap map = decode_continuation(prefix, kContinuationOwners.at(index));
  const auto is_on_disk = [this](const Extent& extent) {
    return std::uint64_t{extent.first} + extent.size <= count_frames(disk_);
  };
  if (map.get_frame_count() == 0 || !std::ranges::all_of(map.get_extents(), is_on_disk)) {
    return decode_catalog(prefix);
  }
  std::vector<std::byte> copy(prefix.size() + map.get_frame_count() * sizeof(Frame));
  std::ranges::copy(prefix, copy.begin());
  disk_.read_all(list_operations<DiskRead>(map, std::span(copy).subspan(prefix.size())));
  return decode_catalog(copy);
}

std::optional<Catalog::StoredRecord> Catalog::read_newest_copy() {
  std::vector<std::byte> prefixes(2 * kCatalogCopySize);
  disk_.read_bytes(kCatalogOffset, prefixes);
  std::optional<StoredRecord> newest;
  for (const std::size_t index : {0, 1}) {
    std::optional<CatalogRecord> record =
        read_copy(std::span(prefixes).subspan(index * kCatalogCopySize, kCatalogCopySize), index);
    if (record && (!newest || record->sequence > newest->record.sequence)) {
      newest = {*std::move(record), index};
    } else if (record && record->sequence == newest->record.sequence) {
      newest->is_in_both_copies = true;
    }
  }
  return newest;
}

CatalogRecord Catalog::read_record() {
  std::optional<StoredRecord> stored = read_newest_copy();
  // A slow read can overlap the writes of both copies, which the lock excludes.
  return stored ? std::move(stored->record) : update_record([](CatalogRecord&) { return false; });
}

CatalogRecord Catalog::update_record(const std::function<bool(CatalogRecord&)>& change) {
  Transaction transaction = lock_volume(locks_);
  disk_.flush_writes();
  std::optional<StoredRecord> stored = read_newest_copy();
  if (!stored) {
    throw Error(ErrorKind::corrupt, "both copies of the catalog have a wrong checksum");
  }
  CatalogRecord record = stored->record;
  if (change(record) || !stored->is_in_both_copies) {
    if (allocate_continuations(record)) {
      // Otherwise an interrupted write would look like another application's data.
      stored->record.used_frame_end = record.used_frame_end;
      write_copies(stored->record, stored->copy_index);
      record.sequence = stored->record.sequence;
    }
    write_copies(record, stored->copy_index);
  }
  throw_if_error(transaction.end());
  return record;
}

bool Catalog::allocate_continuations(CatalogRecord& record) {
  for (bool has_grown = false;; has_grown = true) {
    const std::uint64_t frame_count = count_continuation_frames(encode_catalog(record).size());
    const auto* const owner = std::ranges::find_if(kContinuationOwners, [&](OwnerId candidate) {
      return record.extents[candidate].get_frame_count() < frame_count;
    });
    if (owner == kContinuationOwners.end()) {
      return has_grown;
    }
    allocate_frames(record, *owner, kExtentUnit);
  }
}

void Catalog::write_copies(CatalogRecord& record, std::size_t last_index) {
  if (record.needs_extended_format()) {
    extend_format(disk_);
  }
  ++record.sequence;
  const std::vector<std::byte> copy = encode_catalog(record);
  const std::span prefix = std::span(copy).first(std::min(copy.size(), kCatalogCopySize));
  for (const std::size_t index : {1 - last_index, last_index}) {
    std::vector<DiskWrite> writes = list_operations<DiskWrite>(
        record.extents[kContinuationOwners.at(index)], std::span(copy).subspan(prefix.size()));
    writes.push_back({kCatalogOffset + index * kCatalogCopySize, prefix});
    disk_.write_all(writes);
  }
}

std::vector<Extent> Catalog::list_free_extents(const CatalogRecord& record) const {
  std::vector<Extent> used_extents;
  for (const auto& [owner, map] : record.extents) {
    used_extents.insert(used_extents.end(), map.get_extents().begin(), map.get_extents().end());
  }
  const FrameNumber frame_count = count_frames(disk_);
  used_extents.push_back({frame_count, 0});
  std::ranges::sort(used_extents, {}, &Extent::first);
  std::vector<Extent> free_extents;
  FrameNumber first = layout_.get_first_extent_frame();
  for (const Extent& extent : used_extents) {
    // Another node may know a larger disk than this one does.
    if (extent.first > first && extent.first <= frame_count) {
      free_extents.push_back({first, (extent.first - first) / kExtentUnit * kExtentUnit});
    }
    first = std::max(first, extent.get_end());
  }
  return free_extents;
}

void Catalog::allocate_frames(CatalogRecord& record, OwnerId owner, std::uint64_t frame_count,
                              std::uint32_t reserve_divisor) {
  const std::vector<Extent> free_extents = list_free_extents(record);
  const std::uint64_t free_count = sum_extent_sizes(free_extents);
  // Files leave a reserve to the log, so that a large deletion can commit on a full disk.
  const bool is_file = owner >= layout_.get_first_root() || owner == kRootPageOwner;
  const std::uint64_t reserve =
      is_file ? round_up_to_extent(count_frames(disk_) / reserve_divisor) : 0;
  if (frame_count + reserve > free_count) {
    throw Error(ErrorKind::full,
                fmt::format("the commit needs {} more pages on the shared disk, and {} are free",
                            frame_count, free_count - std::min(free_count, reserve)));
  }
  // Geometric growth bounds the number of extents.
  ExtentMap& map = record.extents[owner];
  const std::uint64_t step = std::min(map.get_frame_count(), free_count - reserve) / 8;
  frame_count = std::max(frame_count, step / kExtentUnit * kExtentUnit);
  for (Extent extent : free_extents) {
    extent.size = std::min<std::uint64_t>(extent.size, frame_count);
    if (extent.size == 0) {
      continue;
    }
    if (extent.get_end() > record.used_frame_end) {
      const FrameNumber first = std::max(extent.first, record.used_frame_end);
      require_blank_range(disk_, get_frame_offset(first),
                          (extent.get_end() - first) * sizeof(Frame));
      record.used_frame_end = extent.get_end();
    }
    map.append_extent(extent);
    frame_count -= extent.size;
  }
}

}  // namespace interlock::storage
