// Derives from the applications' calls which orphans must exist and which may, and checks each
// grant, adoption, listing and purge against that.
#pragma once

#include <list>

#include "simulator/checks/model.hpp"

namespace interlock::simulator {

// A listing or a purge.
struct OrphanQuery {
  const Member* caller = nullptr;
  std::string name;
  std::optional<TransactionNumber> transaction;
  bool is_prefix = false;
  bool is_purge = false;
  Instant submitted;
  bool has_failed = false;
};

struct ReportedOrphan {
  std::string name;
  Mode mode = Mode::NL;
  TransactionNumber transaction = 0;
  KeyRange range;

  bool operator==(const ReportedOrphan&) const = default;
};

// It writes Resource::persistent_holds. History calls each method before it changes the lock, and
// each may throw Violation.
class OrphanModel {
 public:
  explicit OrphanModel(Model& model) : model_(model) {}

  // The lock already has its new request.
  void record_request(Lock& lock, const Request& request);
  // The grant that follows takes over a persistent lock of `transaction`.
  void record_adoption(Lock& lock, const Request& request, TransactionNumber transaction);
  void record_grant(Lock& lock, const Request& request);
  void check_conflict(const Lock& lock, const Request& request) const;
  void check_refused_release(const Resource& resource) const;
  void record_release(const Lock& lock);
  void record_orphaning(const Lock& lock);
  void record_acknowledgement(const Lock& lock);

  OrphanQuery& record_query(OrphanQuery query);
  void record_answer(OrphanQuery& query, StatusCode status,
                     const std::vector<ReportedOrphan>& orphans);
  // To be called periodically while the cluster is stable.
  void record_stability();
  bool may_have_orphan() const {
    return std::ranges::any_of(holds_, &PersistentHold::may_be_orphan);
  }

 private:
  struct Adoption {
    const Lock* lock = nullptr;
    bool is_by_handler = false;
    bool is_abandoned = false;         // The handler has left an orphan, as its failure does.
    std::optional<TrueTime> end_time;  // Its request had ended by then.
  };

  PersistentHold& create_hold(Lock& lock);
  bool is_being_purged(const PersistentHold& hold) const;
  bool must_exist(const PersistentHold& hold) const;
  bool must_be_orphan_since(const PersistentHold& hold, Instant instant) const;
  // Ends one such orphan, or retained lock. Returns false if there is none.
  bool take_orphan(const ReportedOrphan& orphan, bool is_retained);
  void settle_hold(PersistentHold& hold);
  void check_listing(const OrphanQuery& query, const std::vector<ReportedOrphan>& orphans);

  Model& model_;
  std::list<PersistentHold> holds_;
  std::set<const Lock*> handler_locks_;      // A handler has adopted them since the last stability.
  std::list<Adoption> unsettled_adoptions_;  // Some member may lack their outcome.
  std::list<OrphanQuery> queries_;           // Those that may still have an effect or an answer.
};

}  // namespace interlock::simulator
