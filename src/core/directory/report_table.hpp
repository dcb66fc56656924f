// Which incarnations may hold locks that no serving master knows.
#pragma once

#include <vector>

#include "protocol/node_context.hpp"

namespace interlock {

// The incarnations whose locks on a resource this node knows from witness records.
struct Coverage {
  MemberId master = MemberId::none;   // The resource's former master.
  std::uint32_t departure_epoch = 0;  // Also each incarnation that had departed by this epoch.

  bool operator==(const Coverage&) const = default;
  // For a resource on which the master's own locks have no witness.
  Coverage copy_without_master() const { return {MemberId::none, departure_epoch}; }
};

// An incarnation has reported once it has finished a restoration in the epoch of the latest change
// of masters, or in a later one. One that joined since then has nothing to report. A departed one
// stays in the table until it is recovered. So an epoch that changes no master undoes no report.
class ReportTable {
 public:
  explicit ReportTable(const NodeContext& context) : context_(context) {}

  void install_view(bool has_master_change);
  void record_flush_marker(MemberId sender, std::uint32_t epoch);
  void record_report(MemberId sender, std::uint32_t epoch);
  // The lease of the departed `member` has expired, but its host awaits a fence agent. It delivers
  // no further grant, and may still write under the locks that it has.
  void record_lapse(MemberId member);
  // The lease of the departed `member` has expired, and it is fenced.
  void record_expiry(MemberId member);
  // See Departure::is_repaired. Must follow record_expiry().
  void record_repair(MemberId member);

  // Rises with each of the calls above.
  std::uint64_t get_version() const { return version_; }

  // The epoch in which `node` sent the message that is being handled.
  std::uint32_t get_sender_epoch(NodeId node) const { return sender_epochs_[node]; }
  // When `origin` first sent a request that has just arrived with `age`, on this node's clock. The
  // result is never too early, so the request passes none that was queued before it was sent.
  MonotonicTime get_submission_time(MemberId origin, std::optional<Duration> age) const;
  // The members whose flush marker of the current epoch has arrived.
  NodeMask get_flushed_nodes() const { return flushed_nodes_; }
  // Whether a member may still act as, or use, a master that has ended. It may have been demoted
  // and promoted without noticing.
  bool has_unflushed_member() const { return (context_.view.nodes & ~flushed_nodes_) != 0; }

  // Whether `member` is neither a member nor a departure any more.
  bool is_recovered(MemberId member) const { return find_entry(member) == nullptr; }
  // These four are also true for a recovered incarnation.
  bool has_lapsed(MemberId member) const;  // Also true once it is_expired().
  bool is_expired(MemberId member) const;
  bool is_repaired(MemberId member) const;
  bool has_reported(MemberId member) const;
  // Ignores the incarnations in `coverage`, and the members on `ignored_nodes`.
  bool have_all_reported(Coverage coverage = {}, NodeMask ignored_nodes = 0) const;
  bool have_all_reported_or_expired(NodeMask ignored_nodes = 0) const;
  // The members that have not reported.
  NodeMask get_unreported_nodes() const { return unreported_nodes_; }
  bool have_serving_members_reported() const {
    return (unreported_nodes_ & context_.view.get_serving_nodes()) == 0;
  }
  // The members that have finished the restoration of the current epoch.
  NodeMask get_restored_nodes() const { return restored_nodes_; }

 private:
  struct Entry {
    MemberId member = MemberId::none;
    std::uint32_t report_epoch = 0;
    bool has_lapsed = false;
    bool is_expired = false;
    bool is_repaired = false;
    std::uint32_t departure_epoch = UINT32_MAX;  // The first in which this node saw it departed.

    bool is_covered(Coverage coverage) const {
      return member == coverage.master || departure_epoch <= coverage.departure_epoch;
    }
  };

  const Entry* find_entry(MemberId member) const;
  bool has_reported(const Entry& entry) const { return entry.report_epoch >= master_change_epoch_; }
  bool is_member_on(const Entry& entry, NodeMask nodes) const {
    return (nodes & get_node_bit(get_node(entry.member))) != 0 &&
           context_.view.contains(entry.member);
  }
  void update_unreported_nodes();

  const NodeContext& context_;
  std::vector<Entry> entries_;
  std::array<std::uint32_t, kMaxNodeCount> sender_epochs_{};
  std::array<MonotonicTime, kMaxNodeCount> flush_times_{};
  NodeMask flushed_nodes_ = 0;
  NodeMask restored_nodes_ = 0;
  NodeMask unreported_nodes_ = 0;
  std::uint32_t epoch_ = 0;
  std::uint32_t master_change_epoch_ = 0;
  std::uint64_t version_ = 0;
};

}  // namespace interlock
