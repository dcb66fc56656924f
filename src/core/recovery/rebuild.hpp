// Takes one member through the steps that follow each change of epoch.
#pragma once

#include <bitset>
#include <vector>

#include "directory/directory.hpp"
#include "master/master.hpp"
#include "membership/membership.hpp"
#include "recovery/rebuild_progress.hpp"
#include "requester/locator.hpp"
#include "requester/requester.hpp"

namespace interlock {

struct Roles {
  Requester& requester;
  Locator& locator;
  Directory& directory;
  Master& master;
};

// A new epoch restarts the steps, whatever the phase. Work already done stays valid: a restored
// lock is an ordinary lock of a frozen resource, and a shard that lacks registrations asks again.
// So no node needs to know whether the others finished an earlier rebuild.
class Rebuild {
 public:
  Rebuild(NodeContext& context, MembershipAgent& membership, Roles roles)
      : context_(context), membership_(membership), roles_(roles) {}

  void begin_epoch(bool has_lost_member);
  void handle(MemberId sender, const FlushMarkerMessage& message);
  void handle(MemberId sender, const RegistrationDoneMessage& message);
  void handle(MemberId sender, const RestorationDoneMessage& message);
  Status complete_recovery(MemberId member);

  // Takes every step whose condition now holds. Call it after each batch of input.
  void update_phase();
  bool has_background_work() const;
  void run_slice();

  bool is_complete() const { return phase_ == RebuildPhase::complete; }
  RebuildProgress get_progress() const;

 private:
  bool is_phase_finished() const;
  void enter_phase(RebuildPhase phase);
  void report_local_progress();
  void register_resource(PoolIndex resource);
  void start_recoveries();

  NodeContext& context_;
  MembershipAgent& membership_;
  Roles roles_;
  RebuildPhase phase_ = RebuildPhase::complete;
  MonotonicTime start_time_;
  NodeMask flushed_nodes_ = 0;
  NodeMask registered_nodes_ = 0;
  NodeMask restored_nodes_ = 0;
  bool has_reported_registration_ = false;
  bool has_reported_restoration_ = false;
  std::bitset<kShardCount> unregistered_shards_;
  ScanCursor registration_cursor_;
  std::vector<MemberId> started_recoveries_;
};

}  // namespace interlock
