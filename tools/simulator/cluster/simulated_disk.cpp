#include "simulator/cluster/simulated_disk.hpp"

#include <utility>

namespace interlock::simulator {

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, Random& random, const DiskOptions& options,
                             const std::optional<VoterOptions>& voter_options,
                             EffectHandler handle_effect)
    : scheduler_(scheduler),
      random_(random),
      options_(options),
      handle_effect_(std::move(handle_effect)) {
  if (voter_options) {
    voters_.emplace(scheduler, random.draw_bits(), *voter_options);
  }
}

void SimulatedDisk::submit_request(NodeId node, ControlRequest request, ReplyHandler handle_reply) {
  if (voters_) {
    return submit_to_voters(node, request, std::move(handle_reply));
  }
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

void SimulatedDisk::submit_operator_request(const ControlRequest& request) {
  if (voters_) {
    submit_to_voters(kOperatorClient, request, [](const ControlReply&) {});
  } else {
    storage_.execute(request);
  }
}

void SimulatedDisk::submit_to_voters(arbiter::ClientId client, const ControlRequest& request,
                                     ReplyHandler handle_reply) {
  voters_.value().submit_request(
      client, request,
      [this, request, time = scheduler_.get_time(),
       handle = std::move(handle_reply)](ControlReply reply) {
        if (reply.outcome != ControlOutcome::unavailable && !reply.bytes.empty()) {
          storage_.advance_record(reply.revision, reply.bytes);
        }
        if (reply.outcome == ControlOutcome::ok) {
          if (request.operation == ControlOperation::fence) {
            storage_.execute({.operation = ControlOperation::fence, .target = request.target});
          }
          handle_effect_(request, time);
        }
        // The engine may still be inside the call that has submitted the request.
        scheduler_.schedule_after({}, [handle, reply = std::move(reply)] { handle(reply); });
      });
}

void SimulatedDisk::record_exit(NodeId node) {
  if (voters_) {
    voters_->stop_client(node);
  }
}

void SimulatedDisk::add_reply_loss(int percent) {
  reply_loss_percent_ += percent;
  if (voters_) {
    voters_->add_reply_loss(percent);
  }
}

void SimulatedDisk::cut_voter_links(NodeId node, int change) {
  for (VoterId id = 0; voters_ && id < arbiter::kVoterCount; ++id) {
    voters_->cut_client_link(node, id, change);
  }
}

void SimulatedDisk::disconnect_node(NodeId node) {
  ++connections_[node].disconnect_count;
  cut_voter_links(node, 1);
}

void SimulatedDisk::reconnect_node(NodeId node) {
  cut_voter_links(node, -1);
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
    handle_effect_(request, scheduler_.get_time());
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
