#include "runtime/blocking_call.hpp"

namespace interlock::detail {
namespace {

std::string describe_failure(StatusCode code) {
  switch (code) {
    case StatusCode::conflict:
      return "the request would have to wait";
    case StatusCode::timeout:
      return "the request's timeout expired";
    case StatusCode::cancelled:
      return "the request was cancelled";
    case StatusCode::deadlock:
      return "the request was cancelled to break a deadlock; roll the transaction back";
    case StatusCode::retryable:
      return "a limit was reached or a rebuild took too long; retry the request";
    default:
      return fmt::format("the operation ended with {}", get_status_code_name(code));
  }
}

}  // namespace

BlockingCall::BlockingCall(Runtime& runtime) : runtime_(runtime) {
  const EngineHost::Guard guard(runtime_.get_host());
  queue_ = &runtime_.get_host().get_router().add_call_queue();
}

BlockingCall::~BlockingCall() {
  const EngineHost::Guard guard(runtime_.get_host());
  runtime_.get_host().get_router().remove_queue(*queue_);
}

Status BlockingCall::wait_for_outcome() {
  do {
    wait_for_event();
  } while (event_.type == EventType::queued);
  const StatusCode code = event_.type == EventType::fenced ? StatusCode::fenced : event_.status;
  if (code == StatusCode::ok) {
    return {};
  }
  const EngineHost& host = runtime_.get_host();
  return code == StatusCode::fenced && host.is_stopped() ? host.make_stopped_error()
                                                         : Status(code, describe_failure(code));
}

Status BlockingCall::run_on_disk(const DiskOperations::Operation& operation) {
  Status result;
  if (Status status = runtime_.get_disk().submit(operation, get_target(), &result);
      !status.is_ok()) {
    return status;
  }
  // Not ended by `fenced`: the client uses the caller's buffer until the completion.
  do {
    wait_for_event();
  } while (event_.type != EventType::disk_completed);
  return result;
}

void BlockingCall::wait_for_event() {
  while (runtime_.get_loop().poll_queue(*queue_, {&event_, 1}, Duration::max()) == 0) {
  }
}

}  // namespace interlock::detail
