// One transaction as a list of steps. Every workload and every trace line becomes a Script.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <interlock/types.hpp>
#include <vector>

#include "base/time.hpp"

namespace interlock::bench {

enum class StepKind : std::uint8_t {
  lock,
  try_lock,
  convert,
  release,
  think,
  think_until,
  prefetch,
  work,  // A think step that uses the CPU.
};

// Has no padding, because a trace's spool file stores its bytes.
struct Step {
  StepKind kind = StepKind::think;
  Mode mode = Mode::NL;
  std::uint16_t name_size = 0;
  // For convert and release: the index of the step that requested the lock.
  std::uint32_t lock_step_index = 0;
  // The name's offset in Script::names, a think time, or a monotonic time in nanoseconds.
  std::int64_t argument = 0;

  bool is_new_lock() const { return kind == StepKind::lock || kind == StepKind::try_lock; }
  bool is_think() const {
    return kind == StepKind::think || kind == StepKind::think_until || kind == StepKind::work;
  }
  MonotonicTime get_think_end(MonotonicTime start) const {
    return kind != StepKind::think_until ? start + Duration(argument)
                                         : std::max(start, MonotonicTime(Duration(argument)));
  }
};

// Each category has its own statistics.
enum class Category : std::uint8_t {
  main,  // Ticketing, affinity, rows, hot-row and trace transactions.
  holder,
  ddl,
  table_upgrader,
  row_upgrader,
  cycle,
  chain,
  buyer,
  unrelated,  // This one and those below are no part of the load.
  rebuild_probe,
  idle_probe,
  setup,
};
inline constexpr std::size_t kLoadCategoryCount = static_cast<std::size_t>(Category::unrelated);
inline constexpr std::size_t kCategoryCount = static_cast<std::size_t>(Category::setup) + 1;

constexpr bool is_load(Category category) { return category < Category::unrelated; }

enum class Ownership : std::uint8_t {
  transaction,  // One transaction owns the locks.
  standalone,   // No transaction. A refused try-lock ends the script, and is not counted.
  resident,     // No transaction, and the locks are never released.
};

// Whether a request that ends with `status` is the last step of its script.
constexpr bool does_end_script(StatusCode status, Ownership ownership) {
  return status == StatusCode::conflict ? ownership == Ownership::standalone
                                        : status != StatusCode::ok;
}

// Once its buffers have grown, filling a script again allocates nothing.
struct Script {
  MonotonicTime start_time;  // The intended start.
  Category category = Category::main;
  Ownership ownership = Ownership::transaction;
  std::uint64_t tag = 0;  // The workload's own: a group index, a session key or a seat index.
  // This many leading steps conflict with no request that the workload ever makes.
  std::uint32_t conflict_free_step_count = 0;
  // This many leading steps are new locks, which one call requests together.
  std::uint32_t grouped_step_count = 0;
  // If the end is not 0, each of its locks is on this range of integers.
  std::uint8_t range_begin = 0;
  std::uint8_t range_end = 0;
  std::vector<Step> steps;
  fmt::basic_memory_buffer<char, 128> names;

  void clear_steps() {
    category = Category::main;
    ownership = Ownership::transaction;
    conflict_free_step_count = grouped_step_count = 0;
    range_begin = range_end = 0;
    steps.clear();
    names.clear();
  }

  std::string_view get_name(const Step& step) const {
    return {names.data() + step.argument, step.name_size};
  }

  // Returns a step on the name that the strings and integers of `name_parts` spell.
  Step make_step(StepKind kind, Mode mode, const auto&... name_parts) {
    const std::size_t offset = names.size();
    (append_name_part(name_parts), ...);
    return {kind, mode, static_cast<std::uint16_t>(names.size() - offset), 0,
            static_cast<std::int64_t>(offset)};
  }

  // Returns the index of the new step.
  std::uint32_t add_request(StepKind kind, Mode mode, const auto&... name_parts) {
    steps.push_back(make_step(kind, mode, name_parts...));
    return static_cast<std::uint32_t>(steps.size() - 1);
  }
  std::uint32_t add_lock(Mode mode, const auto&... name_parts) {
    return add_request(StepKind::lock, mode, name_parts...);
  }
  void add_conversion(std::uint32_t lock_step_index, Mode mode) {
    add_lock_change(StepKind::convert, lock_step_index, mode);
  }
  void add_release(std::uint32_t lock_step_index) {
    add_lock_change(StepKind::release, lock_step_index, Mode::NL);
  }
  void add_lock_change(StepKind kind, std::uint32_t lock_step_index, Mode mode) {
    const Step request = steps[lock_step_index];
    steps.push_back({kind, mode, request.name_size, lock_step_index, request.argument});
  }
  void add_think(Duration duration) {
    steps.push_back({.kind = StepKind::think, .argument = duration.count()});
  }
  void add_think_until(MonotonicTime time) {
    steps.push_back({.kind = StepKind::think_until, .argument = time.time_since_epoch().count()});
  }
  // Inserts a work step after the last request, if the script is part of the load.
  void insert_work(Duration duration) {
    if (duration != Duration() && is_load(category)) {
      const auto last_request = std::find_if(steps.rbegin(), steps.rend(), [](const Step& step) {
        return step.kind <= StepKind::convert;
      });
      steps.insert(last_request.base(), {.kind = StepKind::work, .argument = duration.count()});
    }
  }

 private:
  void append_name_part(std::string_view text) {
    names.append(text.data(), text.data() + text.size());
  }
  void append_name_part(std::integral auto number) {
    const fmt::format_int digits(number);
    append_name_part({digits.data(), digits.size()});
  }
};

}  // namespace interlock::bench
