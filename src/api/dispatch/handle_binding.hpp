// What the engine's thread keeps for each handle of a client.
#pragma once

#include "engine/engine.hpp"

namespace interlock::detail {

enum class BindingType : std::uint8_t {
  issued,  // The client has the index, and has not used it yet.
  lock,
  transaction,
  refused_transaction,  // It did not begin, so each of its requests fails.
};

enum class ConversionStorage : std::uint8_t {
  none,    // The lock was never converted.
  record,  // It has a record in the ConversionLog.
  packed,  // The binding has what still matters of its latest conversion.
};

// Translates a client's handle. A lock's binding is freed when the lock ends, so the index of the
// engine's record identifies the lock.
struct [[gnu::packed, gnu::aligned(4)]] HandleBinding {
  LockId get_lock(const Engine& engine) const {
    return engine_index != 0 ? engine.get_lock_id(engine_index) : LockId::none;
  }
  void set_lock(LockId lock) { engine_index = get_record_index(lock); }
  TransactionHandle get_transaction() const {
    return TransactionHandle{std::uint64_t{detail} << kIdIndexBitCount | engine_index};
  }
  void set_transaction(TransactionHandle transaction) {
    engine_index = get_record_index(transaction);
    detail = static_cast<std::uint64_t>(transaction) >> kIdIndexBitCount;
  }

  std::uint64_t notice_context = 0;
  PoolIndex engine_index : kIdIndexBitCount = 0;
  BindingType type : 2 = BindingType::issued;
  ConversionStorage conversion_storage : 2 = ConversionStorage::none;
  std::uint32_t generation : 25 = 0;
  // At least each mode that the lock, or any lock of the transaction, has requested.
  Mode max_mode : 3 = Mode::NL;
  bool has_deferred_conversion : 1 = false;
  bool has_deferred_end : 1 = false;
  bool has_transaction : 1 = false;  // Of a lock.
  // The engine's generation of a transaction. For a lock, it is the index of its transaction's
  // binding until the ConversionLog takes it over.
  std::uint32_t detail = 0;
};
static_assert(sizeof(HandleBinding) == 20);

}  // namespace interlock::detail
