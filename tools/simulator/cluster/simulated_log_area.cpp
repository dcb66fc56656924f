#include "simulator/cluster/simulated_log_area.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kReconnectInterval = 10ms;

}  // namespace

void SimulatedLogArea::submit_request(MemberId issuer, LogRequest request,
                                      ReplyHandler handle_reply) {
  ++step_count_;
  schedule_step(
      std::make_shared<Operation>(Operation{issuer, std::move(request), std::move(handle_reply)}),
      draw_delay());
}

void SimulatedLogArea::schedule_step(std::shared_ptr<Operation> operation, Duration delay) {
  scheduler_.schedule_after(delay,
                            [this, operation = std::move(operation)] { run_step(operation); });
}

void SimulatedLogArea::run_step(const std::shared_ptr<Operation>& operation) {
  if (!disk_.is_connected(get_node(operation->issuer))) {
    return schedule_step(operation, kReconnectInterval);
  }
  if (exited_members_.contains(operation->issuer) && random_.draw_chance(50)) {
    return;
  }
  ++step_count_;
  const LogRequest& request = operation->request;
  LogReply reply{request.id};
  if (disk_.get_storage().is_fenced(operation->issuer)) {
    reply.outcome = LogOutcome::fenced;
  } else if (are_writes_refused_ && request.operation != LogOperation::read) {
    reply = {request.id, LogOutcome::failed, "No space left on device"};
  } else if (!std::exchange(operation->is_cached, true)) {
    device_.execute_partially(request, generator_);
    return schedule_step(operation, draw_delay());
  } else if (!is_sync_ignored_ || request.operation != LogOperation::durable_write) {
    reply = device_.execute_request(request);
  }
  scheduler_.schedule_after(draw_delay(), [operation, reply = std::move(reply)]() mutable {
    operation->handle_reply(std::move(reply));
  });
}

}  // namespace interlock::simulator
