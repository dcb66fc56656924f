#include "disk/service_version.hpp"

#include "disk/blocking_read.hpp"
#include "disk/position_tracker.hpp"
#include "protocol/codec.hpp"

namespace interlock::disk {

Result<ServiceVersion> read_service_version(const ClusterConfig& config, Duration timeout) try {
  PositionTracker positions;
  NbdChannel channel(config, ExportKind::control, MemberId::none, timeout, positions);
  std::array<char, 512> buffer{};
  const int error = run_blocking_read(channel, kVersionOffset, buffer);
  if (error == kDisconnectedError || error == kRefusedError) {
    return Status(StatusCode::io_error, channel.get_failure_cause());
  }
  if (error != 0) {
    return ServiceVersion{.release = "0.4.0", .min_version = 4, .max_version = 4};
  }
  ServiceVersion version;
  Decoder(std::string_view(buffer.data(), buffer.size()).substr(sizeof(std::uint32_t)))
      .read(version);
  return version;
} catch (const ProtocolError& error) {
  return Status(StatusCode::io_error, std::string("malformed reply: ") + error.what());
}

}  // namespace interlock::disk
