#include "simulator/cluster/simulated_disk.hpp"

#include <utility>

namespace interlock::simulator {

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, Random& random, const DiskOptions& options,
                             EffectHandler handle_effect)
    : scheduler_(scheduler),
      random_(random),
      options_(options),
      handle_effect_(std::move(handle_effect)) {}

void SimulatedDisk::submit_request(NodeId node, ControlRequest request, ReplyHandler handle_reply) {
  scheduler_.schedule_after(draw_delay(), [this, node, request = std::move(request),
                                           handle_reply = std::move(handle_reply)]() mutable {
    if (auto reply = process_request(node, std::move(request))) {
      scheduler_.schedule_after(
          draw_delay(), [reply = std::move(*reply), handle = std::move(handle_reply)]() mutable {
            handle(std::move(reply));
          });
    }
  });
}

void SimulatedDisk::reconnect_node(NodeId node) {
  if (--connections_[node].disconnect_count != 0) {
    return;
  }
  for (ControlRequest& request : std::exchange(connections_[node].stalled_requests, {})) {
    submit_request(node, std::move(request), [](const ControlReply&) {});
  }
}

std::optional<ControlReply> SimulatedDisk::process_request(NodeId node, ControlRequest request) {
  const std::uint64_t id = request.id;
  if (connections_[node].disconnect_count != 0) {
    if (random_.draw_chance(25)) {
      connections_[node].stalled_requests.push_back(std::move(request));
    }
    return draw_failed_reply(id);
  }
  ControlReply reply = execute_request(request);
  if (reply_loss_percent_ > 0 && random_.draw_chance(reply_loss_percent_)) {
    return draw_failed_reply(id);
  }
  return reply;
}

ControlReply SimulatedDisk::execute_request(const ControlRequest& request) {
  ControlReply reply = storage_.execute(request);
  if (reply.outcome == ControlOutcome::ok) {
    handle_effect_(request);
  }
  return reply;
}

std::optional<ControlReply> SimulatedDisk::draw_failed_reply(std::uint64_t id) {
  if (random_.draw_chance(50)) {
    return std::nullopt;
  }
  return ControlReply{.id = id, .outcome = ControlOutcome::unavailable};
}

}  // namespace interlock::simulator
