// The rights under which this node grants, converts or releases locks without asking their master.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "protocol/lock_policy.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// For each kind, the master records an upper bound of the lock's mode, and recalls it before it
// refuses or queues a request. The lock's next update or release answers the recall.
enum class GrantKind : std::uint8_t {
  none,
  delegation,        // The lock covers any number of local locks in its shared mode.
  reservation,       // The next local request for its name and mode takes the lock over.
  upgrade_right,     // The lock may convert up.
  release_right,     // The lock's release needs no acknowledgement.
  provisional_mode,  // It permits nothing, and ends with the delivery of the lock's grant.
};

// A delegation remains `closed` until its last covered lock ends. A release right remains so if an
// answer to its request may still arrive, and the lock then asks for no other.
enum class GrantState : std::uint8_t { requested, open, closed };

struct CoveredLock {
  ListLinks links;
  PoolIndex lock = 0;
  PoolIndex delegation = 0;
  ModeMask blocked_modes = 0;  // Those of the delegation's for which it has had a notice.
};

struct RevocableGrant {
  GrantKind kind = GrantKind::none;
  GrantState state = GrantState::closed;
  bool is_shared = false;  // Of an upgrade right: the driver may have used it.
  PoolIndex lock = 0;
  MonotonicTime deadline = kNever;
  MonotonicTime start_time;  // Of the grant of an application's lock.
  // Of a delegation or a reservation.
  std::uint64_t key = 0;
  std::uint64_t window_number = 0;  // See RequestWindow::record_sent().
  Mode mode = Mode::NL;
  // Of a delegation.
  bool was_used = false;                 // Since its deadline was set.
  ModeMask blocked_modes = 0;            // Of its blocking notices.
  IndexList<CoveredLock> covered_locks;  // Those with a pending notice come first.

  bool is(GrantKind expected_kind, GrantState expected_state) const {
    return kind == expected_kind && state == expected_state;
  }
  // Whether the lock's AcquireMessage asks for this grant, and not for the lock's request.
  bool is_acquired() const {
    return kind == GrantKind::delegation || kind == GrantKind::reservation;
  }
};

// A lock has at most one. Bookkeeping only: MasterLink sends the messages. Methods take lock
// indexes, and amortized constant time.
class RevocableGrants {
 public:
  RevocableGrants(const NodeContext& context, const LockPolicy& policy, LockTable& table)
      : context_(context), policy_(policy), table_(table) {}

  // Has GrantKind::none for a lock without one.
  const RevocableGrant& operator[](LockIndex lock) const {
    static const RevocableGrant kNoGrant;
    const PoolIndex grant = table_.get_extension(lock).revocable_grant;
    return grant != 0 ? grants_[grant] : kNoGrant;
  }
  bool is_usable(PoolIndex lock, GrantKind kind) const {
    return (*this)[lock].is(kind, GrantState::open) && context_.is_lease_valid() &&
           context_.is_view_lease_valid() &&
           context_.is_serving(table_[lock].binding.get_master()) && !context_.is_demoted();
  }

  // These four serve delegations and reservations, whose locks the node owns. They return 0 if
  // the table is full or has one already, and if it has none.
  PoolIndex create_lock(GrantKind kind, const HashedName& name, Mode mode);
  PoolIndex find_usable_delegation(const HashedName& name, Mode mode) const;
  PoolIndex find_unclaimed_reservation(const HashedName& name, Mode mode) const {
    return find_lock(GrantKind::reservation, name, mode);
  }
  // The reservation, which may still be requested, no longer expires. The caller assigns its lock.
  PoolIndex claim_reservation(const HashedName& name, Mode mode);

  // The same for an application's lock whose request is suspended. The caller sends it.
  void add_claimed_reservation(PoolIndex lock, Mode mode) {
    set_grant(lock, GrantKind::reservation, GrantState::requested);
    get_grant(lock).mode = mode;
  }

  // Replaces the grant of an application's lock.
  void set_grant(PoolIndex lock, GrantKind kind, GrantState state = GrantState::open);
  void set_window_number(PoolIndex lock, std::uint64_t number) {
    get_grant(lock).window_number = number;
  }
  void mark_used(PoolIndex delegation) { get_grant(delegation).was_used = true; }
  void open_grant(PoolIndex lock) { get_grant(lock).state = GrantState::open; }
  // An upgrade right whose recall has arrived together with it expires soon instead, so that the
  // application can use it first. Returns false for any other grant.
  bool try_defer_recall(PoolIndex lock);
  // Returns whether `lock` has a usable upgrade right, which the driver may then use by itself.
  bool try_share_upgrade_right(PoolIndex lock);
  // Ends that permission, so that the table has the lock's true mode.
  void collect_upgrade(PoolIndex lock) const {
    if ((*this)[lock].is_shared) {
      context_.observer->revoke_upgrade_right(table_[lock].notice_context);
    }
  }
  // Every grant stops being usable here. Erases it unless it must remain `closed`.
  void close_grant(PoolIndex lock);
  void erase_grant(PoolIndex lock);

  // Returns the handle for the lock's MasterBinding, which the other methods read.
  MasterHandle cover_lock(PoolIndex lock, PoolIndex delegation);
  // Returns the delegation.
  PoolIndex uncover_lock(PoolIndex lock);
  template <typename Visitor>
  void visit_covered_locks(PoolIndex delegation, Visitor&& visit) const {
    (*this)[delegation].covered_locks.visit_all(
        covered_locks_, [&](PoolIndex handle) { visit(covered_locks_[handle].lock); });
  }
  // Returns a lock that the delegation covers and that has a pending notice, or 0.
  PoolIndex find_pending_notice(PoolIndex delegation) const;
  ModeMask take_pending_notices(PoolIndex lock);
  void add_pending_notices(PoolIndex delegation, Mode blocked_mode) {
    get_grant(delegation).blocked_modes |= get_mode_bit(blocked_mode);
  }

  // Calls visit(lock) for each lock that has a grant. `visit` may end grants.
  void visit_granted_locks(auto&& visit) const {
    grants_.visit_all([&](PoolIndex grant) { visit(PoolIndex{grants_[grant].lock}); });
  }

  MonotonicTime get_next_deadline() const;
  // Removes the entry of get_next_deadline(). Returns its lock if that must be revoked, or else 0.
  PoolIndex take_expired();
  // The same for a claimed reservation whose update may already travel with other messages.
  PoolIndex take_early_confirmation();

  void trim_memory(TrimBudget& budget) {
    grants_.trim_memory(budget);
    covered_locks_.trim_memory(budget);
  }
  std::uint32_t get_delegation_count() const { return delegation_count_; }
  std::uint32_t get_reservation_count() const { return reservation_count_; }  // Unclaimed ones.

 private:
  // Entries have one lifetime, so they are in the order of their deadlines.
  using ExpiryQueue = std::deque<std::pair<MonotonicTime, LockId>>;

  RevocableGrant& get_grant(PoolIndex lock) {
    return grants_[table_.get_extension(lock).revocable_grant];
  }
  void free_grant(PoolIndex lock);
  PoolIndex find_lock(GrantKind kind, const HashedName& name, Mode mode) const;
  void remove_name(PoolIndex lock);
  void schedule_expiry(PoolIndex lock, ExpiryQueue& queue, Duration lifetime);
  // Returns the lock of the first entry, or 0 if the entry is obsolete.
  PoolIndex find_expiring_lock(const ExpiryQueue& queue) const;
  PoolIndex take_expiring_lock(ExpiryQueue& queue);

  const NodeContext& context_;
  const LockPolicy& policy_;
  LockTable& table_;
  Pool<RevocableGrant> grants_;
  Pool<CoveredLock> covered_locks_;
  // The locks that the node owns and whose grant is not closed, by RevocableGrant::key.
  boost::unordered_flat_map<std::uint64_t, PoolIndex> named_locks_;
  ExpiryQueue delegation_expiries_;
  ExpiryQueue prefetch_expiries_;
  ExpiryQueue confirmations_;
  ExpiryQueue deferred_recalls_;
  std::uint32_t delegation_count_ = 0;
  std::uint32_t reservation_count_ = 0;
};

}  // namespace interlock
