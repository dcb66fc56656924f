// `interlock adopt-prepared`: runs a command while this process holds a prepared transaction.
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <interlock/interlock.hpp>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/operator_support.hpp"
#include "cluster/child_process.hpp"
#include "posix/file_descriptor.hpp"
#include "posix/files.hpp"
#include "posix/signals.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kAdopterPollInterval = std::chrono::milliseconds(10);
// The command is killed this long before the lease expires.
constexpr Duration kAdopterLeaseMargin = std::chrono::milliseconds(5);

struct AdoptPreparedOptions {
  std::filesystem::path socket_file;
  std::string global_id;
  std::string lockspace{kDefaultLockspaceName};
  std::vector<std::string> arguments;
  bool ends_on_success = false;
};

// Returns an anonymous file with the transaction and its locks, and names it in the environment.
// The locks can exceed the size limit of an environment variable.
Result<posix::FileDescriptor> publish_adopted_locks(Node& node, const AdoptedTransaction& adopted,
                                                    std::string_view global_id) {
  Json locks = Json::array();
  for (const AdoptedLock& lock : adopted.locks) {
    Json token;
    if (lock.mode == Mode::PW || lock.mode == Mode::EX) {
      const Result<FencingToken> result = node.get_fencing_token(lock.lock);
      INTERLOCK_RETURN_IF_ERROR(result.get_status());
      token = std::to_string(*result);  // A double cannot hold it.
    }
    locks.push_back(admin::add_range_json({{"name", escape_bytes(lock.name)},
                                           {"held_mode", admin::make_mode_json(lock.mode)},
                                           {"fencing_token", token}},
                                          encode_range(lock.range)->get_view()));
  }
  posix::FileDescriptor file(::memfd_create("interlock-adoption", MFD_CLOEXEC));
  if (!file.is_open()) {
    return posix::make_file_error("create", "the adoption file");
  }
  const std::string path = fmt::format("/dev/fd/{}", file.get());
  std::ofstream stream(path);
  stream << Json{{"global_id", escape_bytes(global_id)},
                 {"transaction", format_transaction_id(adopted.transaction.get_id())},
                 {"locks", locks}}
         << std::flush;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread reads the environment.
  if (!stream || ::setenv("INTERLOCK_ADOPTION_FILE", path.c_str(), 1) != 0) {
    return posix::make_file_error("write", "the adoption file");
  }
  return file;
}

// Returns the exit status of `child`, or fails if the lease of `node` ends first.
Result<int> supervise_command(const Node& node, CompletionQueue& queue, ChildProcess& child,
                              posix::TerminationSignals& signals) {
  for (bool has_forwarded_signal = false;;) {
    const Duration remaining_time = node.get_remaining_lease() - kAdopterLeaseMargin;
    if (remaining_time <= Duration::zero()) {
      return Status(StatusCode::fenced,
                    "the session or its lease has ended, so the command was killed; the "
                    "transaction stays prepared");
    }
    // This call has no effect and never blocks, but restarts idle_transaction_timeout_ms.
    static_cast<void>(queue.watch_descriptor(-1));
    if (const std::optional<int> exit_status =
            child.wait_for_exit(std::min(remaining_time, kAdopterPollInterval))) {
      return *exit_status;
    }
    if (!has_forwarded_signal && signals.wait_for_signal(Duration::zero())) {
      has_forwarded_signal = true;
      child.send_signal(SIGTERM);
      child.send_signal(SIGCONT);
    }
  }
}

// Its default action would end this process, and leave the command running without the locks.
void treat_signal_as_termination(int signal_number) {
  if (std::signal(signal_number, [](int) { ::kill(::getpid(), SIGTERM); }) == SIG_IGN) {
    static_cast<void>(std::signal(signal_number, SIG_IGN));  // As under nohup.
  }
}

// No process of the command's group outlives this call.
Result<int> run_adopter_command(Node& node, const AdoptedTransaction& adopted,
                                const AdoptPreparedOptions& options) {
  const Result<posix::FileDescriptor> file =
      publish_adopted_locks(node, adopted, options.global_id);
  INTERLOCK_RETURN_IF_ERROR(file.get_status());
  Result<CompletionQueue> queue = node.create_queue();
  INTERLOCK_RETURN_IF_ERROR(queue.get_status());
  treat_signal_as_termination(SIGHUP);
  treat_signal_as_termination(SIGQUIT);
  posix::TerminationSignals signals;
  Result<ChildProcess> child = ChildProcess::spawn({.arguments = options.arguments,
                                                    .inherited_descriptors = {file->get()},
                                                    .is_user_command = true});
  INTERLOCK_RETURN_IF_ERROR(child.get_status());
  return supervise_command(node, *queue, *child, signals);
}

Result<int> adopt_and_run_command(const AdoptPreparedOptions& options) {
  Result<Node> node = Node::attach(options.socket_file, options.lockspace);
  INTERLOCK_RETURN_IF_ERROR(node.get_status());
  Result<AdoptedTransaction> adopted = node->adopt_prepared_transaction(options.global_id);
  INTERLOCK_RETURN_IF_ERROR(adopted.get_status());
  const Result<int> exit_status = run_adopter_command(*node, *adopted, options);
  INTERLOCK_RETURN_IF_ERROR(exit_status.get_status());
  const bool ends_transaction = options.ends_on_success && *exit_status == kExitSuccess;
  INTERLOCK_RETURN_IF_ERROR(adopted->transaction.end(
      {.acknowledge = true, .invalidate_value = true, .orphan = !ends_transaction}));
  return *exit_status;
}

CommandRunner define_adopt_prepared_command(CLI::App& command) {
  auto options = std::make_shared<AdoptPreparedOptions>();
  command.add_option("--socket", options->socket_file, "The socket of a node on this host")
      ->required();
  add_lockspace_option(command, options->lockspace, "The lockspace, if it is not the default one");
  command.add_flag("--end", options->ends_on_success,
                   "End the transaction if the command exits with 0");
  command
      .add_option_function<std::string>(
          "global-id",
          [options](const std::string& text) {
            options->global_id =
                parse_escaped_text("global-id", text, "a global ID", /*may_be_empty=*/false);
          },
          R"(Its global ID, written as it is printed (\\ and \xNN))")
      ->required();
  // A vector option would split an argument such as "[a,b]".
  options->arguments.resize(1);
  command.add_option("command", options->arguments[0], "The program and its arguments, after --")
      ->required();
  command.prefix_command();
  return [options, &command] {
    const std::vector<std::string> rest = command.remaining();
    if (rest.empty() || rest.front() != "--") {
      return report_status(
          {StatusCode::invalid_argument,
           fmt::format("expected -- before the command, but found {}",
                       quote_text(escape_bytes(rest.empty() ? options->arguments[0] : rest[0])))});
    }
    options->arguments.insert(options->arguments.end(), rest.begin() + 1, rest.end());
    const Result<int> exit_status = adopt_and_run_command(*options);
    return exit_status.is_ok() ? *exit_status : report_status(exit_status.get_status());
  };
}

const CommandRegistration kAdoptPreparedCommand(
    "adopt-prepared", "Run a command while holding the locks of a prepared transaction",
    define_adopt_prepared_command);

}  // namespace
}  // namespace interlock::cli
