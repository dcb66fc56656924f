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

BlockingCall::~BlockingCall() {
  if (queue_ != nullptr) {
    const EngineHost::Guard guard(runtime_.get_host());
    close_queue();
  }
}

EventTarget BlockingCall::open_queue() {
  queue_ = &runtime_.get_host().get_router().add_call_queue();
  return {.queue = queue_->get_id()};
}

void BlockingCall::close_queue() {
  runtime_.get_host().get_router().remove_queue(*std::exchange(queue_, nullptr));
}

bool BlockingCall::take_outcome() {
  EngineHost& host = runtime_.get_host();
  host.route_events();
  return queue_->has_events() &&
         queue_->take_events({&event_, 1}, host.get_lease_state(read_clock())) != 0 &&
         event_.type != EventType::queued;
}

Status BlockingCall::wait_for_outcome() {
  do {
    wait_for_event();
  } while (event_.type == EventType::queued);
  return get_outcome();
}

Status BlockingCall::get_outcome() const {
  const StatusCode code = event_.type == EventType::fenced ? StatusCode::fenced : event_.status;
  if (code == StatusCode::ok) {
    return {};
  }
  const EngineHost& host = runtime_.get_host();
  return code == StatusCode::fenced && host.is_stopped() ? host.make_stopped_error()
                                                         : Status(code, describe_failure(code));
}

Status BlockingCall::run_on_disk(const DiskOperations::Operation& operation) {
  const EventTarget target = [this] {
    const EngineHost::Guard guard(runtime_.get_host());
    return open_queue();
  }();
  Status result;
  if (Status status = runtime_.get_disk().submit(operation, target, &result); !status.is_ok()) {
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
