#include "admin/client/text_table.hpp"

#include <fmt/format.h>

#include "admin/client/formatting.hpp"

namespace interlock::admin {
namespace {

// One long name must not push the other columns off the screen.
constexpr std::size_t kMaxPaddedWidth = 48;

std::string format_value(const Json& value) {
  if (value.is_array()) {
    std::vector<std::string> elements;
    std::transform(value.begin(), value.end(), std::back_inserter(elements), format_value);
    return fmt::format("{}", fmt::join(elements, ","));
  }
  if (value.is_number_float()) {
    return fmt::format("{:.0f}", value.get<double>());
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

std::string format_field(const Json& object, std::string_view key) {
  const auto field = object.find(key);
  if (field == object.end() || field->empty()) {
    return "-";
  }
  if (key.ends_with("_ms")) {
    return format_duration(std::chrono::microseconds(std::llround(field->get<double>() * 1000)));
  }
  const std::string text = format_value(*field);
  return text.empty() ? "-" : text;
}

std::string format_range_suffix(const Json& object) {
  return object.contains("range") ? " " + format_field(object, "range") : "";
}

std::string format_lockspace_suffix(const Json& object) {
  const std::string lockspace = object.value("lockspace", std::string(kDefaultLockspaceName));
  return lockspace != kDefaultLockspaceName ? " in lockspace " + lockspace : "";
}

std::string format_table(const Json& rows, std::span<const Column> columns) {
  std::vector<std::string> lines(rows.size() + 1);
  std::vector<Column> shown_columns;
  std::ranges::copy_if(columns, std::back_inserter(shown_columns), [&rows](const Column& column) {
    return !column.is_optional || std::any_of(rows.begin(), rows.end(), [&](const Json& row) {
      return row.contains(column.key);
    });
  });
  for (const Column& column : shown_columns) {
    std::vector<std::string> cells{column.title};
    std::size_t width = cells.front().size();
    for (const Json& row : rows) {
      cells.push_back(format_field(row, column.key));
      width = std::max(width, std::min(cells.back().size(), kMaxPaddedWidth));
    }
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += &column == &shown_columns.back()
                          ? cells[index]
                          : fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace interlock::admin
