#include "dispatch/write_scanner.hpp"

namespace interlock::detail {

// An unread operation has its session's ready bit set, unless a round has made that session ready.
bool WriteScanner::may_have_unread_write(const ClientState& client) try {
  std::size_t step_count = 0;
  for (const SessionState* const session : client.reader.get_ready_sessions()) {
    if (may_have_unread_write(session->block.submissions, step_count)) {
      return true;
    }
  }
  const ClientHeader& header = client.channel->header;
  const std::uint32_t last_block = std::min(header.last_block.load(), kMaxBlockCount - 1);
  for (std::uint32_t index = 0; index <= last_block / 64; ++index) {
    for (std::uint64_t bits = header.ready_blocks[index]; bits != 0; bits &= bits - 1) {
      const auto& block =
          client.channel->map_block<SessionBlock>(index * 64 + std::countr_zero(bits));
      if (may_have_unread_write(block.submissions, step_count)) {
        return true;
      }
    }
  }
  return false;
} catch (const SessionError&) {
  return true;  // The next round of `client` meets the same error.
}

bool WriteScanner::may_have_unread_write(const SubmissionRing& ring, std::size_t& step_count) {
  auto& [scan_end, write_end] = positions_[&ring];
  const std::uint64_t read_position = ring.read_position.load(std::memory_order_relaxed);
  const std::uint64_t end_position = ring.write_position.load(std::memory_order_acquire);
  scan_end = std::max(scan_end, read_position);
  while (++step_count < kMaxStepCount && write_end <= read_position && scan_end < end_position) {
    const std::size_t offset = scan_end % SubmissionRing::kCapacity;
    Operation operation;
    std::memcpy(&operation, &ring.bytes[offset], sizeof(operation));
    scan_end += operation.type == OperationType::padding
                    ? SubmissionRing::kCapacity - offset
                    : SubmissionRing::get_record_size(operation.payload_size);
    write_end = operation.type == OperationType::write_disk ? scan_end : write_end;
  }
  return step_count >= kMaxStepCount || write_end > read_position;
}

}  // namespace interlock::detail
