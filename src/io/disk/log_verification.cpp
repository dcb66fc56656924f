#include "disk/log_verification.hpp"

#include "base/status_macros.hpp"
#include "persistent/log_reader.hpp"
#include "posix/files.hpp"

namespace interlock::disk {

Status verify_lock_log(const LogPlacement& placement, const BodyReader& read_body,
                       const std::filesystem::path& path) {
  LogChunks chunks;
  INTERLOCK_RETURN_IF_ERROR(chunks.load_headers(placement, read_body, path));
  const LogLayout layout;
  for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
    LogOutbox outbox;
    LogReader reader(layout, partition, outbox, [](std::string_view /*record*/) {});
    while (reader.get_state() == LogReader::State::loading) {
      reader.run_slice({});
      for (const LogRequest& request : std::exchange(outbox.requests, {})) {
        LogReply reply{request.id, LogOutcome::ok, std::string(request.size, '\0')};
        if (const int error =
                chunks.read_range(placement.offset, read_body, request.offset, reply.bytes)) {
          return posix::make_file_error("read the lock log of", path, error);
        }
        reader.handle_reply({}, reply);
      }
    }
    if (const Status& status = reader.get_status(); !status.is_ok()) {
      return make_image_error(StatusCode::invalid_argument, path, status.get_message());
    }
  }
  return {};
}

}  // namespace interlock::disk
