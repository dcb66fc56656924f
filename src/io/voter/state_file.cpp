#include "voter/state_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/file_descriptor.hpp"
#include "posix/files.hpp"
#include "protocol/codec.hpp"

namespace interlock::voter {
namespace {

constexpr std::string_view kStateFileMagic = "ILVS";
constexpr std::uint32_t kStateFileVersion = 1;
constexpr std::size_t kMaxStateFileSize = 1 << 20;

struct StoredState {
  std::uint32_t version = kStateFileVersion;
  std::string cluster_id;
  std::uint32_t voter_id = 0;
  std::string state;
};

std::string make_file_prefix(std::string_view body) {
  return std::string(kStateFileMagic) +
         encode(std::uint64_t{XXH3_64bits(body.data(), body.size())});
}

}  // namespace

VoterStateFile::VoterStateFile(const ClusterConfig& config, std::uint32_t voter_id)
    : path_(config.voters.at(voter_id).state_file),
      cluster_id_(config.cluster_id),
      voter_id_(voter_id) {}

Result<VoterStateFile::Content> VoterStateFile::load_state() const {
  if (std::error_code error; !exists(path_, error) && !error) {
    return Content{};
  }
  if (std::error_code error; file_size(path_, error) > kMaxStateFileSize && !error) {
    return Content{.is_damaged = true};
  }
  const Result<std::string> bytes = posix::read_configuration_file(path_, kMaxStateFileSize);
  INTERLOCK_RETURN_IF_ERROR(bytes.get_status());
  const std::size_t prefix_size = std::min(bytes->size(), make_file_prefix({}).size());
  const std::string_view body = std::string_view(*bytes).substr(prefix_size);
  if (!bytes->starts_with(make_file_prefix(body))) {
    return Content{.is_damaged = true};
  }
  const auto refuse = [this](std::string_view cause) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("state_file = {} {}", escape_bytes(path_.native()), cause));
  };
  if (!body.starts_with(encode(kStateFileVersion))) {
    return refuse("has the format of a later release");
  }
  auto stored = decode<StoredState>(body);
  if (stored.cluster_id != cluster_id_ || stored.voter_id != voter_id_) {
    return refuse(fmt::format("belongs to voter {} of cluster {}", stored.voter_id,
                              escape_bytes(stored.cluster_id)));
  }
  return Content{std::move(stored.state)};
}

Status VoterStateFile::store_state(std::string_view state) const {
  const std::string body = encode(
      StoredState{.cluster_id = cluster_id_, .voter_id = voter_id_, .state = std::string(state)});
  const std::filesystem::path new_path = path_.native() + ".new";
  ::unlink(new_path.c_str());
  const posix::FileDescriptor file(
      ::open(new_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open() || posix::write_stream(file.get(), make_file_prefix(body) + body) != 0 ||
      ::fsync(file.get()) != 0 || std::rename(new_path.c_str(), path_.c_str()) != 0) {
    return posix::make_file_error("write", new_path);
  }
  return posix::sync_parent_directory(path_);
}

}  // namespace interlock::voter
