// The latest conversion of each lock of a client, so that the client can take it back.
#pragma once

#include "dispatch/handle_binding.hpp"
#include "session/operation.hpp"

namespace interlock::detail {

struct Conversion {
  std::uint64_t number = 0;  // The client's request number.
  Mode mode = Mode::NL;
  // The mode that the application held. The engine's is higher while a down-conversion is deferred.
  Mode prior_mode = Mode::NL;
  bool is_hold = false;  // It comes from "hold at least".
  bool adds_persistence = false;
  bool needs_confirmation = false;  // The lock holds PW, for both `prior_mode` and `mode`.
  bool is_confirmation_overdue = false;
  PortId port = 0;
  // The lock's conversions in the WriteBarrier. They run in order, and only the last has a port.
  std::uint32_t deferred_count = 0;
  Operation* deferred_operation = nullptr;  // This conversion, while it is one of them.
};

// The engine never learns that the application has an outcome, so it keeps each conversion until
// the lock's next one. Outside a transaction, a conversion that has ended moves into the lock's
// binding, and a cache of millions of locks needs few records.
//
// Locks are named by the index of their HandleBinding. Not thread-safe.
class ConversionLog {
 public:
  explicit ConversionLog(Pool<HandleBinding>& bindings) : bindings_(bindings) {}

  // Returns null if the lock was never converted. Accepts any index. The result is valid until the
  // lock ends, or until pack_ended_conversions().
  Conversion* find_conversion(PoolIndex lock) {
    return bindings_.contains(lock) && bindings_[lock].conversion_storage != ConversionStorage::none
               ? &find_or_add_conversion(lock)
               : nullptr;
  }
  Conversion& find_or_add_conversion(PoolIndex lock);
  // Needs the lock's binding.
  void remove_lock(PoolIndex lock) {
    if (bindings_[lock].conversion_storage == ConversionStorage::record) [[unlikely]] {
      records_.free(bindings_[lock].detail);
    }
  }
  // Examines a few records. Call it once for each conversion.
  void pack_ended_conversions(const Engine& engine);

  // Returns the index of the binding of the lock's transaction, or 0.
  PoolIndex get_transaction(const HandleBinding& lock) const {
    if (!lock.has_transaction) {
      return 0;
    }
    return lock.conversion_storage == ConversionStorage::record ? records_[lock.detail].transaction
                                                                : lock.detail;
  }
  // Returns the locks whose conversion needs a confirmation from `port`. Reads every record.
  std::vector<PoolIndex> list_unconfirmed_locks(PortId port) const;

 private:
  struct Record {
    Conversion conversion;
    PoolIndex lock = 0;
    PoolIndex transaction = 0;
  };

  Pool<HandleBinding>& bindings_;
  Pool<Record> records_;
  PoolIndex cursor_ = 0;
};

}  // namespace interlock::detail
