#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace interlock::bench {

// Rewrites `config_file` with each TABLE.KEY=VALUE of the benchmark, and then of the user. A VALUE
// that is not TOML is a string. Throws Failure unless the result is a valid configuration.
void apply_config_settings(const std::filesystem::path& config_file,
                           const std::vector<std::string>& own_settings,
                           const std::vector<std::string>& user_settings);

}  // namespace interlock::bench
