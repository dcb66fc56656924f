#include "dispatch/conversion_log.hpp"

namespace interlock::detail {
namespace {

constexpr int kPackedNumberBitCount = 25;
// More than one conversion adds, so the records of a burst get fewer.
constexpr std::uint32_t kExaminedSlotCount = 3;

// The fields that the withdrawal of a conversion reads.
struct PackedConversion {
  std::uint32_t number : kPackedNumberBitCount;
  Mode mode : 3;
  Mode prior_mode : 3;
  bool adds_persistence : 1;
};

}  // namespace

Conversion& ConversionLog::find_or_add_conversion(PoolIndex lock) {
  HandleBinding& binding = bindings_[lock];
  if (binding.conversion_storage != ConversionStorage::record) {
    const PoolIndex index = records_.allocate();
    records_[index] = {.lock = lock, .transaction = get_transaction(binding)};
    if (binding.conversion_storage == ConversionStorage::packed) {
      const auto packed = std::bit_cast<PackedConversion>(std::uint32_t{binding.detail});
      records_[index].conversion = {.number = packed.number,
                                    .mode = packed.mode,
                                    .prior_mode = packed.prior_mode,
                                    .adds_persistence = packed.adds_persistence};
    }
    binding.conversion_storage = ConversionStorage::record;
    binding.detail = index;
  }
  return records_[binding.detail].conversion;
}

void ConversionLog::pack_ended_conversions(const Engine& engine) {
  const auto pack_conversion = [&](PoolIndex index) {
    const auto& [conversion, lock, transaction] = records_[index];
    if (transaction != 0 || conversion.needs_confirmation || conversion.deferred_count != 0 ||
        conversion.number >> kPackedNumberBitCount != 0 ||
        engine.has_request(bindings_[lock].get_lock(engine))) {
      return;
    }
    bindings_[lock].conversion_storage = ConversionStorage::packed;
    bindings_[lock].detail = std::bit_cast<std::uint32_t>(
        PackedConversion{static_cast<std::uint32_t>(conversion.number), conversion.mode,
                         conversion.prior_mode, conversion.adds_persistence});
    records_.free(index);
  };
  cursor_ = records_.scan(cursor_, kExaminedSlotCount, pack_conversion).value_or(1);
}

std::vector<PoolIndex> ConversionLog::list_unconfirmed_locks(PortId port) const {
  std::vector<PoolIndex> locks;
  records_.visit_all([&](PoolIndex index) {
    if (const Record& record = records_[index];
        record.conversion.needs_confirmation && record.conversion.port == port) {
      locks.push_back(record.lock);
    }
  });
  return locks;
}

}  // namespace interlock::detail
