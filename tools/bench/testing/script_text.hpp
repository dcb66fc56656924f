// For tests: a script's steps in the syntax of a trace.
#pragma once

#include "bench/script.hpp"

namespace interlock::bench {

inline std::string format_steps(const Script& script) {
  std::vector<std::string> texts;
  for (const Step& step : script.steps) {
    const char letter = "LTCUWWP"[static_cast<std::size_t>(step.kind)];
    if (letter == 'W') {
      texts.push_back(fmt::format("W:{}", step.argument / 1000));
    } else if (step.kind == StepKind::release) {
      texts.push_back(fmt::format("U:{}", script.get_name(step)));
    } else {
      texts.push_back(
          fmt::format("{}:{}:{}", letter, get_mode_name(step.mode), script.get_name(step)));
    }
  }
  return fmt::format("{}", fmt::join(texts, " "));
}

}  // namespace interlock::bench
