#include "simulator/checks/arbiter_checker.hpp"

namespace interlock::simulator {
namespace {

bool is_covered_by_fence(MemberId member, MemberId target) {
  return get_node(member) == get_node(target) && get_incarnation_number(member) != 0 &&
         member <= target;
}

}  // namespace

ArbiterChecker::Submission ArbiterChecker::record_request(TrueTime now,
                                                          const ControlRequest& request) const {
  return {request, now, committed_revision_,
          std::ranges::any_of(wait_times_, [&](const auto& entry) {
            return is_covered_by_fence(request.issuer, entry.first);
          })};
}

void ArbiterChecker::check_reply(TrueTime now, const Submission& submission,
                                 const ControlReply& reply) {
  const ControlRequest& request = submission.request;
  if (reply.outcome != ControlOutcome::ok && reply.outcome != ControlOutcome::mismatch) {
    return;
  }
  if (submission.is_issuer_fenced) {
    throw Violation("arbiter", "{} was served after its fence", format_member(request.issuer));
  }
  if (request.operation == ControlOperation::write_heartbeat) {
    TrueTime& time = renewal_times_[request.issuer];
    time = std::max(time, submission.time);
    check_leases(get_node(request.issuer));
  } else if (request.operation == ControlOperation::fence) {
    const Duration age = reply.renewal_age.value();
    const TrueTime start_time = now - age + age / 1'000'000 * max_clock_drift_ppm_;
    TrueTime& time = wait_times_.try_emplace(request.target, start_time).first->second;
    time = std::min(time, start_time);
    check_leases(get_node(request.target));
  } else {
    check_revision(submission, reply);
    if (request.operation != ControlOperation::read_heartbeats) {
      check_record(submission, reply);
    }
  }
}

void ArbiterChecker::check_revision(const Submission& submission, const ControlReply& reply) {
  if (reply.revision < submission.committed_revision) {
    throw Violation("arbiter", "revision={} follows revision={}", reply.revision,
                    submission.committed_revision);
  }
  if (reply.is_revision_committed) {
    committed_revision_ = std::max(committed_revision_, reply.revision);
  }
}

void ArbiterChecker::check_record(const Submission& submission, const ControlReply& reply) {
  const ControlRequest& request = submission.request;
  if (records_.try_emplace(reply.revision, reply.bytes).first->second != reply.bytes) {
    throw Violation("arbiter", "two records have revision={}", reply.revision);
  }
  if (request.operation != ControlOperation::swap_record) {
    return;
  }
  const bool is_valid = reply.outcome == ControlOutcome::mismatch
                            ? reply.revision != request.revision
                            : reply.revision == request.revision + 1 &&
                                  reply.bytes == request.bytes &&
                                  ++swap_counts_[reply.revision] == 1;
  if (!is_valid) {
    throw Violation("arbiter", "a swap of revision={} got outcome={} and revision={}",
                    request.revision, static_cast<int>(reply.outcome), reply.revision);
  }
}

void ArbiterChecker::check_leases(NodeId node) const {
  for (const auto& [target, wait_time] : wait_times_) {
    if (get_node(target) != node) {
      continue;
    }
    for (const auto& [member, renewal_time] : renewal_times_) {
      if (is_covered_by_fence(member, target) && renewal_time > wait_time) {
        throw Violation("arbiter", "{} renewed {:.6f} s after the start of its lease wait",
                        format_member(member), get_seconds(renewal_time - wait_time));
      }
    }
  }
}

}  // namespace interlock::simulator
