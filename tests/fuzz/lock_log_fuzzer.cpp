// The lock log's reader. The input writes a log, and edits its sectors. Without valid checksums the
// reader must report damage or find every record. With them it may find anything, but must not
// crash or hang, and a writer must be able to continue what it has loaded.
#include <xxhash.h>

#include "fuzzer.hpp"
#include "persistent/testing/logged_table.hpp"

namespace interlock::fuzz {
namespace {

constexpr LogLayout kLayout{.partition_count = 1, .ring_size = 64 << 10, .slot_size = 1 << 20};

void append_records(Input& input, LoadedLog log, MemoryLogDevice& device, LoggedTable& table) {
  LogOutbox outbox;
  LogWriter writer(std::move(log), outbox, table);
  for (std::uint32_t count = 1 + input.take_index(24); count != 0; --count) {
    TableRecord record{{input.take_index(16), std::nullopt}};
    if (const std::size_t size = input.take_index(256); size != 0) {
      record[0].value = std::string(size * 23, 'v');
    }
    table.apply_record(record);
    writer.append_record(encode(record));
    run_until_idle(writer, outbox, device);
  }
  INTERLOCK_CHECK(writer.get_durable_sequence() == writer.get_appended_sequence(), "durable={}",
                  writer.get_durable_sequence());
}

void edit_sector(Input& input, const std::vector<LogExtent>& extents, bool updates_checksum,
                 MemoryLogDevice& device) {
  const LogExtent extent = extents[input.take_index(extents.size())];
  const std::uint64_t offset =
      extent.offset +
      (extent.offset == 0 ? 0 : input.take_index(256) * kLogSectorSize % extent.size);
  std::string sector = device.read_bytes(offset, kLogSectorSize);
  // The fields are at the start of a sector.
  const std::size_t index = input.take_index(96);
  const std::string_view replacement = input.take_bytes(1 + input.take_index(8));
  sector.replace(index, replacement.size(), replacement);
  if (updates_checksum) {
    sector.replace(0, 8,
                   encode(XXH3_64bits_withSeed(sector.data() + 8, sector.size() - 8, offset)));
  }
  device.write_bytes(offset, sector);
}

}  // namespace

void run_input(Input& input) {
  MemoryLogDevice device(kLayout);
  LoggedTable written;
  append_records(input, get_or_abort(load_table(kLayout, 0, device, written)), device, written);
  const std::vector<LogExtent> extents =
      get_or_abort(list_used_log_extents(device.read_bytes(0, kLogBlockSize), kLayout));
  const bool updates_checksums = input.take_index(4) != 0;
  for (std::uint32_t count = 1 + input.take_index(3); count != 0; --count) {
    edit_sector(input, extents, updates_checksums, device);
  }

  LoggedTable loaded;
  Result<LoadedLog> log = load_table(kLayout, 0, device, loaded);
  if (!log.is_ok()) {
    verify_message(log.get_status().get_message());
    return;
  }
  INTERLOCK_CHECK(updates_checksums || loaded.get_items() == written.get_items(), "item_count={}",
                  loaded.get_items().size());
  append_records(input, *std::move(log), device, loaded);
  LoggedTable reloaded;
  get_or_abort(load_table(kLayout, 0, device, reloaded));
  INTERLOCK_CHECK(reloaded.get_items() == loaded.get_items(), "item_count={}",
                  reloaded.get_items().size());
}

}  // namespace interlock::fuzz
