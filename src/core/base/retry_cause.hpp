// The description and the counter of each RetryCause.
#pragma once

#include <interlock/types.hpp>

namespace interlock {

// The message of a refusal that has none of its own, such as an event's.
constexpr std::string_view describe_retry_cause(RetryCause cause) {
  switch (cause) {
    case RetryCause::limit:
      return "this node has reached a limit or a lockspace quota; retry when other work has ended";
    case RetryCause::queue_overload:
      return "this node is overloaded: its completion queue does not drain";
    case RetryCause::master_overload:
      return "the cluster is overloaded: a master is behind with its answers";
    case RetryCause::thrashing:
      return "the request was refused to end lock thrashing; roll the transaction back";
    case RetryCause::recovery:
      return "the recovery from a node's failure is not complete; retry later";
    case RetryCause::disk_outage:
      return "the disk is unavailable or too slow; retry later";
    case RetryCause::not_member:
      return "this node has not joined the cluster yet";
    case RetryCause::none:
      break;
  }
  return "";
}

inline Status make_retryable_error(RetryCause cause) {
  return {cause, std::string(describe_retry_cause(cause))};
}

inline void count_refusals(Statistics& statistics, RetryCause cause, std::uint64_t count = 1) {
  statistics.retryable_count += count;
  statistics.limit_refusal_count += cause == RetryCause::limit ? count : 0;
  statistics.queue_overload_refusal_count += cause == RetryCause::queue_overload ? count : 0;
  statistics.master_overload_refusal_count += cause == RetryCause::master_overload ? count : 0;
  statistics.thrashing_refusal_count += cause == RetryCause::thrashing ? count : 0;
  statistics.recovery_refusal_count += cause == RetryCause::recovery ? count : 0;
  statistics.disk_outage_refusal_count += cause == RetryCause::disk_outage ? count : 0;
}

}  // namespace interlock
