#include "server/node_joiner.hpp"

#include <spdlog/logger.h>

#include "config/cluster_config.hpp"
#include "posix/clock.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock::server {
namespace {

constexpr auto kRetryDelay = std::chrono::milliseconds(100);
// Only an operator ends such a refusal, and both sides log each attempt.
constexpr auto kImageRefusalRetryDelay = std::chrono::milliseconds(1000);

JoinResult open_service(const JoinOptions& options, const std::stop_token& stop_token) {
  return LockService::open(open_server_node(options.config_file, options.node_id,
                                            {.stop_token = stop_token}, options.registry));
}

bool should_retry(const Status& status, const std::filesystem::path& config_file, bool is_rejoin) {
  const StatusCode code = status.get_code();
  if (code == StatusCode::invalid_argument) {
    // An invalid `config_file` is being edited.
    return is_rejoin &&
           (is_image_refusal(status.get_message()) || !load_config(config_file).is_ok());
  }
  return code == StatusCode::fenced ||
         (is_rejoin && (code == StatusCode::timeout || code == StatusCode::io_error));
}

JoinResult join_cluster(const JoinOptions& options, bool is_rejoin,
                        const std::stop_token& stop_token) {
  while (true) {
    JoinResult result = open_service(options, stop_token);
    const StatusCode code = result.get_status().get_code();
    if (!should_retry(result.get_status(), options.config_file, is_rejoin) ||
        stop_token.stop_requested()) {
      // A restart may succeed, since the disk or another process can change.
      return code == StatusCode::invalid_argument
                 ? Status(StatusCode::io_error, result.get_status().get_message())
                 : std::move(result);
    }
    options.rejoin_count += code == StatusCode::fenced ? 1 : 0;
    const std::string reason = result.get_status().get_message();
    options.logger.warn("the join failed, and is retried: {}", reason);
    if (is_image_refusal(reason)) {  // `status` and `restore` need its answers meanwhile.
      options.registry->set_join_delay(
          {posix::read_boot_clock() + kImageRefusalRetryDelay, reason});
    } else {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

}  // namespace

// The disk service explains a refusal only in text.
bool is_image_refusal(std::string_view reason) {
  return reason.find("Provide the current image") != std::string_view::npos;
}

NodeJoiner::NodeJoiner(JoinOptions options, std::unique_ptr<LockService> fenced_service) {
  std::packaged_task<JoinResult(const std::stop_token&)> task(
      [options = std::move(options),
       service = std::move(fenced_service)](const std::stop_token& token) mutable {
        const bool is_rejoin = service != nullptr;
        service.reset();
        return join_cluster(options, is_rejoin, token);
      });
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

bool NodeJoiner::is_finished() const {
  return result_.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace interlock::server
