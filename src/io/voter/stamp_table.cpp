#include "voter/stamp_table.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include "config/cluster_config.hpp"
#include "posix/files.hpp"
#include "protocol/codec.hpp"

namespace interlock::voter {
namespace {

constexpr std::size_t kStampFileSize = kMaxNodeCount * kStampSize;

}  // namespace

std::string encode_stamp(const arbiter::Stamp& stamp, std::string_view cluster_id) {
  const std::string fields = encode(stamp);
  const std::uint64_t seed = XXH3_64bits(cluster_id.data(), cluster_id.size());
  return fields + encode(std::uint64_t{XXH3_64bits_withSeed(fields.data(), fields.size(), seed)});
}

arbiter::Stamps decode_stamp_table(std::string_view table, std::size_t slot_size,
                                   std::string_view cluster_id) {
  arbiter::Stamps stamps;
  for (std::size_t offset = 0; offset + kStampSize <= table.size(); offset += slot_size) {
    const std::string_view slot = table.substr(offset, kStampSize);
    arbiter::Stamp stamp;
    Decoder(slot).read(stamp);
    if (stamp.writer != MemberId::none && slot == encode_stamp(stamp, cluster_id)) {
      stamps.push_back(stamp);
    }
  }
  return stamps;
}

StampFile::StampFile(const std::filesystem::path& companion_file, std::string cluster_id)
    : path_(get_companion_file(companion_file, ".stamps")), cluster_id_(std::move(cluster_id)) {}

arbiter::Stamps StampFile::load_stamps() const {
  const Result<std::string> table = posix::read_file(path_, kStampFileSize);
  return table.is_ok() ? decode_stamp_table(*table, kStampSize, cluster_id_) : arbiter::Stamps();
}

Status StampFile::store_stamps(const arbiter::Stamps& stamps, bool is_durable) {
  if (!file_.is_open()) {
    file_ = posix::FileDescriptor(
        ::open(path_.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
    if (!file_.is_open()) {
      return posix::make_file_error("open", path_);
    }
  }
  std::string table(kStampFileSize, '\0');
  for (const arbiter::Stamp& stamp : stamps) {
    table.replace(get_node(stamp.writer) * kStampSize, kStampSize,
                  encode_stamp(stamp, cluster_id_));
  }
  if (const int error = posix::write_range(file_.get(), 0, table); error != 0) {
    return posix::make_file_error("write", path_, error);
  }
  if (!is_durable) {
    return {};
  }
  if (::fdatasync(file_.get()) != 0) {
    return posix::make_file_error("synchronize", path_);
  }
  return std::exchange(is_name_durable_, true) ? Status() : posix::sync_parent_directory(path_);
}

}  // namespace interlock::voter
