#include "backends/storage_settings.hpp"

#include <xxhash.h>

#include "protocol/codec.hpp"
#include "shared_storage/data_device.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::backends {
namespace {

using shared_storage::kStampSlotSize;
using voter::kStampSize;

constexpr std::size_t kMaxSettingsSize = kStampSlotSize - kStampSize - sizeof(std::uint64_t);

std::string encode_settings_checksum(std::string_view body, std::string_view cluster_id) {
  const std::uint64_t seed = XXH3_64bits(cluster_id.data(), cluster_id.size());
  return encode(std::uint64_t{XXH3_64bits_withSeed(body.data(), body.size(), seed)});
}

std::size_t count_listed_users(const LockspaceDefinition& definition) {
  return definition.user_ids ? definition.user_ids->size() : 0;
}

}  // namespace

std::string encode_settings_slot(std::uint64_t revision, const MembershipRecord& record,
                                 std::string_view cluster_id) {
  StorageSettings settings{
      {record.epoch, revision}, record.protocol_version, record.lockspaces.value};
  std::vector<LockspaceDefinition>& definitions = settings.lockspaces.definitions;
  std::string body = encode(settings);
  while (body.size() > kMaxSettingsSize) {
    const auto longest = std::ranges::max_element(definitions, {}, count_listed_users);
    INTERLOCK_CHECK(count_listed_users(*longest) != 0, "settings_size={}", body.size());
    longest->user_ids.emplace();
    settings.closed_lockspaces |= get_lockspace_bit(longest - definitions.begin());
    body = encode(settings);
  }
  body.resize(kMaxSettingsSize);
  return std::string(kStampSize, '\0') + encode_settings_checksum(body, cluster_id) + body;
}

std::optional<StorageSettings> find_newest_settings(std::string_view stamp_area,
                                                    std::string_view cluster_id) {
  std::optional<StorageSettings> newest;
  for (std::size_t end = kStampSlotSize; end <= stamp_area.size(); end += kStampSlotSize) {
    const std::string_view body = stamp_area.substr(end - kMaxSettingsSize, kMaxSettingsSize);
    if (!stamp_area.substr(end - kStampSlotSize + kStampSize)
             .starts_with(encode_settings_checksum(body, cluster_id))) {
      continue;
    }
    StorageSettings settings;
    Decoder(body).read(settings);
    if (!newest || settings.position > newest->position) {
      newest = std::move(settings);
    }
  }
  return newest;
}

}  // namespace interlock::backends
