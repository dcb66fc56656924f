// Compact storage of value blocks, most of which are invalid.
#pragma once

#include <algorithm>

#include "base/pool.hpp"
#include "protocol/value_field.hpp"

namespace interlock {

// Four bytes that stand for a value block. Only one with bytes has a pool record.
enum class StoredValue : PoolIndex { invalid = 0, empty = UINT32_MAX };

constexpr bool has_bytes(StoredValue value) {
  return value != StoredValue::empty && value != StoredValue::invalid;
}

class ValueStore {
 public:
  // The view is valid until `value` is next assigned or cleared.
  ValueField get_field(StoredValue value) const {
    if (has_bytes(value)) {
      const Block& block = blocks_[static_cast<PoolIndex>(value)];
      return std::string_view(block.bytes.data(), block.size);
    }
    return value == StoredValue::empty ? ValueField("") : std::nullopt;
  }

  // `field` must not point into `value`.
  void assign(StoredValue& value, const ValueField& field) {
    clear(value);
    if (field && field->empty()) {
      value = StoredValue::empty;
    } else if (field) {
      value = allocate_block(*field);
    }
  }

  // Makes `value` invalid.
  void clear(StoredValue& value) {
    if (has_bytes(value)) {
      free_block(value);
    }
    value = StoredValue::invalid;
  }

  // Every stored value must be discarded.
  void clear_all() { blocks_.clear(); }
  void trim_memory(TrimBudget& budget) { blocks_.trim_memory(budget); }

 private:
  struct Block {
    std::uint8_t size = 0;
    std::array<char, sizeof(StampedValue)> bytes{};
  };

  [[gnu::noinline]] StoredValue allocate_block(std::string_view bytes) {
    check_value_field(bytes);
    const PoolIndex index = blocks_.allocate();
    blocks_[index].size = bytes.copy(blocks_[index].bytes.data(), bytes.size());
    return static_cast<StoredValue>(index);
  }
  [[gnu::noinline]] void free_block(StoredValue value) {
    blocks_.free(static_cast<PoolIndex>(value));
  }

  Pool<Block> blocks_;
};

}  // namespace interlock
