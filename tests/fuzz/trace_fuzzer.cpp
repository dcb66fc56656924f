// Trace files. Each is refused with a printable message, or yields scripts that are safe to run.
#include <sstream>

#include "bench/trace/trace_parser.hpp"
#include "fuzzer.hpp"

namespace interlock::fuzz {
namespace {

constexpr std::size_t kMaxLineSize = 1024;

void verify_script(NodeId node, const bench::Script& script) {
  using bench::StepKind;
  INTERLOCK_CHECK(node < kMaxNodeCount, "node={}", node);
  for (std::size_t index = 0; index < script.steps.size(); ++index) {
    const bench::Step& step = script.steps[index];
    INTERLOCK_CHECK(step.argument >= 0, "step {} has argument={}", index, step.argument);
    if (step.kind != StepKind::think) {
      INTERLOCK_CHECK(step.name_size > 0 && step.name_size <= kMaxNameSize &&
                          std::size_t(step.argument) + step.name_size <= script.names.size(),
                      "step {} has name_size={}", index, step.name_size);
    }
    if (step.kind == StepKind::convert || step.kind == StepKind::release) {
      INTERLOCK_CHECK(step.lock_step_index < index, "step {} has lock_step_index={}", index,
                      step.lock_step_index);
    }
  }
}

}  // namespace

void run_input(Input& input) {
  std::istringstream stream{std::string(input.take_rest())};
  const Result<bench::TraceSummary> summary =
      bench::parse_trace(stream, verify_script, kMaxLineSize);
  if (!summary.is_ok()) {
    verify_message(summary.get_status().get_message());
  }
}

}  // namespace interlock::fuzz
