// Keeps each lock's master informed of the lock's state.
#pragma once

#include <vector>

#include "requester/acknowledgements.hpp"
#include "requester/admission_control.hpp"
#include "requester/lock_table.hpp"
#include "requester/release_delay.hpp"
#include "requester/route_resolver.hpp"

namespace interlock {

// A lock has at most one message in flight before it is bound. Changes made until then, or after
// the master departed, stay in the record and are sent when a master answers. So a forwarded
// message is never overtaken by a direct one, and no answer ever finds its lock forgotten.
class MasterLink {
 public:
  MasterLink(NodeContext& context, LockTable& table, RouteResolver& routes,
             Acknowledgements& acknowledgements, AdmissionControl& admission,
             ReleaseDelay& release_delay)
      : context_(context),
        table_(table),
        routes_(routes),
        acknowledgements_(acknowledgements),
        admission_(admission),
        release_delay_(release_delay) {}

  // Sends a new lock's request to `node`, or holds it back if it is an adoption that must wait.
  void send_acquire(PoolIndex lock, NodeId node);
  // Sends the request of a lock that was held back, unless the lock is gone.
  void send_held_back(LockId lock);
  // Binds a lock that has left `delegation`. `notified_modes` are the notices it has had.
  void send_split(PoolIndex lock, PoolIndex delegation, ModeMask notified_modes);
  // Tells the master the lock's held mode, request and written value.
  void send_update(PoolIndex lock);
  // Tells the master of a released lock, and destroys the record once nothing more is due.
  void send_release(PoolIndex lock);

  // Records a master's answer. Returns false if the lock was released, and may now be destroyed.
  bool bind_lock(PoolIndex lock, MemberId master, MasterHandle handle);
  // Makes a bound lock lost, as if its master had departed.
  void unbind_lock(PoolIndex lock, const UnbindMessage& message);
  // The master has refused and forgotten the lock.
  void forget_master(PoolIndex lock);
  // Destroys the record of a released lock that no master knows any more.
  void finish_release(PoolIndex lock);

  void install_view();
  // Needs every flush marker of the epoch. Whether no master knows the lock, or ever will.
  bool is_lost(PoolIndex lock) const;
  // Sends a lost lock to its name's directory node.
  void resend_lock(PoolIndex lock);
  // Every lock is restored and every departed lease has expired, until the next install_view().
  void allow_adoptions();

  std::uint32_t get_restoring_count() const { return restoring_count_; }

 private:
  bool has_live_master(const LockRecord& record) const {
    return record.binding == Binding::bound && context_.view.contains(record.master);
  }
  Route begin_route(LockRecord& record, NodeId node, bool is_restoring);
  void end_route(LockRecord& record);
  void send_restore(PoolIndex lock, NodeId node);
  std::optional<ValueField> take_written_value(LockRecord& record);

  NodeContext& context_;
  LockTable& table_;
  RouteResolver& routes_;
  Acknowledgements& acknowledgements_;
  AdmissionControl& admission_;
  ReleaseDelay& release_delay_;
  std::uint32_t restoring_count_ = 0;  // Of the current epoch.
  bool are_adoptions_allowed_ = false;
  std::vector<LockId> unsent_adoptions_;
};

}  // namespace interlock
