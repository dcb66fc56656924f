// How the storage, the voters and the nodes store stamps. See docs/reference/voters.md.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>
#include <string>
#include <string_view>

#include "arbiter/stamp.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::voter {

// It divides a sector, so a power loss leaves each stamp of a table old or new.
inline constexpr std::size_t kStampSize = 32;

std::string encode_stamp(const arbiter::Stamp& stamp, std::string_view cluster_id);
// `table` has one slot of `slot_size` bytes for each node. Omits a slot that is empty, damaged or
// another cluster's.
arbiter::Stamps decode_stamp_table(std::string_view table, std::size_t slot_size,
                                   std::string_view cluster_id);

// A table that is overwritten in place. Not thread-safe.
class StampFile {
 public:
  // The file belongs to the process of `companion_file`, which is a PID file or a state file.
  StampFile(const std::filesystem::path& companion_file, std::string cluster_id);

  const std::filesystem::path& get_path() const { return path_; }
  // A missing or unreadable file has none.
  arbiter::Stamps load_stamps() const;
  Status store_stamps(const arbiter::Stamps& stamps, bool is_durable);

 private:
  const std::filesystem::path path_;
  const std::string cluster_id_;
  posix::FileDescriptor file_;
  bool is_name_durable_ = false;
};

}  // namespace interlock::voter
