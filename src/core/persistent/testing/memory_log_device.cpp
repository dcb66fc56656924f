#include "persistent/testing/memory_log_device.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace interlock {

MemoryLogDevice::MemoryLogDevice(const LogLayout& layout) : area_size_(layout.get_area_size()) {
  for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
    write_bytes(layout.get_header_offset(partition),
                encode_log_header(layout, partition, {}).substr(0, kLogSectorSize));
  }
}

LogReply MemoryLogDevice::execute_request(const LogRequest& request) {
  check_range(request);
  if (request.operation == LogOperation::read) {
    return {request.id, LogOutcome::ok, read_bytes(request.offset, request.size)};
  }
  if (request.operation == LogOperation::flush) {
    older_versions_.clear();
  }
  write_bytes(request.offset, request.bytes);
  return {request.id, LogOutcome::ok, {}};
}

void MemoryLogDevice::execute_partially(const LogRequest& request, std::mt19937_64& random) {
  check_range(request);
  // No sector, about half of them, nearly all, or all.
  constexpr std::array<std::uint64_t, 4> kWrittenPercentages{0, 50, 95, 100};
  const std::uint64_t percentage = kWrittenPercentages[random() % kWrittenPercentages.size()];
  for (std::size_t offset = 0; offset < request.bytes.size(); offset += kLogSectorSize) {
    if (random() % 100 < percentage) {
      const std::uint64_t index = (request.offset + offset) / kLogSectorSize;
      older_versions_[index].push_back(sectors_[index]);
      request.bytes.copy(sectors_[index].data(), kLogSectorSize, offset);
    }
  }
}

void MemoryLogDevice::lose_power(std::mt19937_64& random) {
  constexpr std::array<std::uint64_t, 4> kLostPercentages{0, 5, 50, 100};
  const std::uint64_t percentage = kLostPercentages[random() % kLostPercentages.size()];
  for (const auto& [index, versions] : older_versions_) {
    if (random() % 100 < percentage) {
      sectors_[index] = versions[random() % versions.size()];
    }
  }
  older_versions_.clear();
}

std::string MemoryLogDevice::read_bytes(std::uint64_t offset, std::uint64_t size) const {
  std::string bytes(size, '\0');
  for (auto sector = sectors_.lower_bound(offset / kLogSectorSize);
       sector != sectors_.end() && sector->first * kLogSectorSize < offset + size; ++sector) {
    const std::uint64_t sector_offset = sector->first * kLogSectorSize;
    const std::uint64_t begin = std::max(offset, sector_offset);
    const std::uint64_t end = std::min(offset + size, sector_offset + kLogSectorSize);
    std::copy_n(sector->second.data() + (begin - sector_offset), end - begin,
                bytes.data() + (begin - offset));
  }
  return bytes;
}

void MemoryLogDevice::write_bytes(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::uint64_t index = offset / kLogSectorSize;
    const std::uint64_t skipped_size = offset % kLogSectorSize;
    const std::size_t size =
        bytes.copy(sectors_[index].data() + skipped_size, kLogSectorSize - skipped_size);
    older_versions_.erase(index);
    bytes.remove_prefix(size);
    offset += size;
  }
}

void MemoryLogDevice::check_range(const LogRequest& request) const {
  INTERLOCK_CHECK(request.offset + request.size <= area_size_, "offset={} size={}", request.offset,
                  request.size);
}

}  // namespace interlock
