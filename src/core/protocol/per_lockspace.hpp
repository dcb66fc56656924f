// One instance of a class for each lockspace that needs one.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/lockspace_table.hpp"

namespace interlock {

// That of the default lockspace is a member, and the others are created at their first use.
// Instances never move. Not thread-safe.
template <typename Value>
class PerLockspace {
 public:
  explicit PerLockspace(std::function<Value(LockspaceId)> create_value)
      : create_value_(std::move(create_value)) {}

  Value& operator[](LockspaceId lockspace) {
    return lockspace == kDefaultLockspace ? default_value_ : get_named_value(lockspace);
  }
  // Returns null if `lockspace` has no instance yet.
  const Value* find_value(LockspaceId lockspace) const {
    return lockspace == kDefaultLockspace ? &default_value_ : named_values_[lockspace].get();
  }

  // These two visit the instances in the order of their creation. `visit` may create further ones.
  void visit_values(auto&& visit) {
    visit(default_value_);
    for (std::size_t index = 0; index < created_values_.size(); ++index) {
      visit(*created_values_[index]);
    }
  }
  void visit_values(auto&& visit) const {
    visit(default_value_);
    for (const Value* const value : created_values_) {
      visit(*value);
    }
  }

 private:
  [[gnu::noinline]] Value& get_named_value(LockspaceId lockspace) {
    std::unique_ptr<Value>& value = named_values_[lockspace];
    if (!value) {
      value.reset(new Value(create_value_(lockspace)));  // Value need not be movable.
      created_values_.push_back(value.get());
    }
    return *value;
  }

  std::function<Value(LockspaceId)> create_value_;
  Value default_value_ = create_value_(kDefaultLockspace);
  std::vector<Value*> created_values_;
  std::array<std::unique_ptr<Value>, kMaxLockspaceCount> named_values_;
};

}  // namespace interlock
