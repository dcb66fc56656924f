// The subcommands that are programs of their own, so that a node links none of their code.
#include "cli/command.hpp"

namespace interlock::cli {
namespace {

const CommandRegistration kBenchRegistration("bench", kBenchDescription, nullptr);
const CommandRegistration kCheckRegistration("check", kCheckDescription, nullptr);
const CommandRegistration kDemoRegistration("demo", kDemoDescription, nullptr);

}  // namespace
}  // namespace interlock::cli
