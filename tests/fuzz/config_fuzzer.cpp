// The configuration file and the key file. Each is accepted, or refused with a printable message.
#include <fstream>

#include "config/cluster_config.hpp"
#include "fuzzer.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::fuzz {

void run_input(Input& input) {
  static const posix::TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "input";
  // Truncating instead would make ext4 flush the file.
  std::filesystem::remove(file);
  std::ofstream(file) << input.take_rest();
  std::filesystem::permissions(file, std::filesystem::perms::owner_read);

  if (const auto keys = load_keys(file); !keys.is_ok()) {
    verify_message(keys.get_status().get_message());
  }
  const Result<ClusterConfig> config = load_config(file);
  if (!config.is_ok()) {
    verify_message(config.get_status().get_message());
    return;
  }
  // Peers learn an address from its text form.
  for (const NodeConfig& node : config->nodes) {
    const std::string text = format_address(node.address);
    INTERLOCK_CHECK(node.id < kMaxNodeCount && get_or_abort(parse_address(text)) == node.address,
                    "id={} address={}", node.id, text);
  }
}

}  // namespace interlock::fuzz
