// Adapts DiskService to nbdkit's plugin interface. `interlock disk` passes the parameters.
#define NBDKIT_API_VERSION 2
#define THREAD_MODEL NBDKIT_THREAD_MODEL_PARALLEL
#include <fmt/core.h>
#include <nbdkit-plugin.h>
#include <nbdkit-version.h>
#include <sys/prctl.h>

#include <csignal>
#include <system_error>
#include <thread>

#include "base/text.hpp"
#include "disk/disk_service.hpp"
#include "disk/override_check.hpp"
#include "disk/service_log.hpp"
#include "disk/service_metrics.hpp"
#include "disk/write_counter.hpp"
#include "metrics/metrics_server.hpp"
#include "posix/files.hpp"
#include "posix/scheduling.hpp"

namespace interlock::disk {
namespace {

constexpr std::chrono::seconds kWriteStartTimeout(5);

ImageOptions image_options;
std::filesystem::path pid_file;
int parent_death_signal = 0;
pid_t original_parent = 0;
int metrics_descriptor = -1;
ServiceMetrics service_metrics;
// These live until the process ends.
DiskService* service = nullptr;
metrics::MetricsServer* metrics_server = nullptr;

// NBD has no way to explain a refused handshake. So a refused connection opens an export of size 0,
// whose description gives the cause.
struct Connection {
  std::optional<ExportName> name;  // Empty if refused.
  std::string description;
  std::shared_ptr<ImageSnapshot> snapshot;  // Of a snapshot export.
  mutable WriteCounter writes;
};

// Operator commands and joining nodes connect too often to be logged.
void log_connection(const ExportName& name, std::string_view event) {
  if (name.kind == ExportKind::snapshot) {
    log_information(fmt::format("a backup {} its snapshot", event));
  } else if (!is_observer(name.member)) {
    log_information(fmt::format("node {} (incarnation {}) {} a {} connection",
                                get_node(name.member), get_incarnation_number(name.member), event,
                                get_export_kind_name(name.kind)));
  }
}

const Connection& get_connection(void* handle) { return *static_cast<Connection*>(handle); }

int report_status(const Status& status) {
  if (!status.is_ok()) {
    nbdkit_error("%s", status.get_message().c_str());
  }
  return status.is_ok() ? 0 : -1;
}

int set_parameter(const char* key, const char* value) {
  const std::string_view name = key;
  if (name == "size") {
    return nbdkit_parse_uint64_t(key, value, &image_options.data_size);
  }
  if (name == "parent-death-signal") {
    return nbdkit_parse_int(key, value, &parent_death_signal);
  }
  if (name == "parent") {
    return nbdkit_parse_int(key, value, &original_parent);
  }
  if (name == "metrics-descriptor") {
    return nbdkit_parse_int(key, value, &metrics_descriptor);
  }
  if (name == "image") {
    image_options.file = value;
  } else if (name == "cluster-id") {
    image_options.cluster_id = value;
  } else if (name == "pid-file") {
    pid_file = value;
    image_options.state_file = get_state_file(pid_file);
  } else if (name == "address") {
    image_options.address = value;
  } else if (name == "config-file") {
    image_options.config_file = value;
  } else {
    return report_status({StatusCode::invalid_argument, "unknown parameter " + escape_bytes(name)});
  }
  return 0;
}

// nbdkit 1.32 asks for SIGTERM at its parent's exit even without --exit-with-parent. The launcher
// blocked SIGTERM, so one that the parent's exit raised meanwhile is still pending, and is dropped.
void restore_parent_death_signal() {
  ::prctl(PR_SET_PDEATHSIG, parent_death_signal);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  if (parent_death_signal == 0 && ::getppid() != original_parent) {
    const timespec no_wait{};
    ::sigtimedwait(&signals, nullptr, &no_wait);
  }
}

int open_image() {
  start_log();
  restore_parent_death_signal();
  Result<std::unique_ptr<DiskImage>> image = DiskImage::open(image_options);
  if (!image.is_ok()) {
    return report_status(image.get_status());
  }
  service = new DiskService(*std::move(image));
  return 0;
}

void close_on_signal(const sigset_t& signals) {
  int signal_number = 0;
  ::sigwait(&signals, &signal_number);
  const int error = service->close_image();
  if (error != 0) {
    report_status(posix::make_file_error("flush", image_options.file, error));
  }
  log_information(fmt::format("stopped by signal {}", signal_number));
  ::_exit(error == 0 ? 0 : 1);
}

// nbdkit's own handlers wait until every client disconnects, which an idle node never does. Its
// threads inherit the signal mask of this one.
int start_serving() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGQUIT, SIGHUP}) {
    ::sigaddset(&signals, signal_number);
  }
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread(close_on_signal, signals).detach();
  std::signal(SIGXFSZ, SIG_IGN);
  if (metrics_descriptor >= 0) {
    metrics_server = new metrics::MetricsServer(posix::FileDescriptor(metrics_descriptor), [] {
      return service_metrics.format_metrics(image_options);
    });
  }
  log_information(fmt::format("serving {} at {}; size={}",
                              escape_bytes(image_options.file.native()),
                              escape_bytes(image_options.address), image_options.data_size));
  return report_status(posix::write_pid_file(pid_file, ::getpid()));
}

void* open_connection(int /*is_read_only*/) {
  const char* requested_name = nbdkit_export_name();
  if (requested_name == nullptr) {
    return nullptr;
  }
  if (const std::string_view function = OverrideCheck::find_bypassed_function();
      !function.empty()) {
    const std::string cause = fmt::format(
        "the service's nbdkit does not call {}(), which Interlock must intercept; install nbdkit "
        "{}",
        function, NBDKIT_VERSION_STRING);
    report_status({StatusCode::io_error, cause});
    return new Connection{{}, cause};
  }
  const std::string_view text = requested_name;
  const std::optional<ExportName> name =
      text.empty() ? ExportName{.cluster_id = image_options.cluster_id} : parse_export_name(text);
  if (!name) {
    return new Connection{{}, kInvalidExportNameRefusal};
  }
  if (name->cluster_id != image_options.cluster_id) {
    return new Connection{{}, "the disk belongs to another cluster, " + image_options.cluster_id};
  }
  if (const Status status = service->open_connection(*name); !status.is_ok()) {
    report_status(status);
    return new Connection{{}, status.get_message()};
  }
  const Result<std::shared_ptr<ImageSnapshot>> snapshot = name->kind == ExportKind::snapshot
                                                              ? service->create_snapshot()
                                                              : std::shared_ptr<ImageSnapshot>();
  if (!snapshot.is_ok()) {
    return new Connection{{}, snapshot.get_status().get_message()};
  }
  // Boosted nodes on this host would otherwise starve the renewal of their own leases. nbdkit
  // starts the connection's workers from this thread. Data and log connections could saturate a
  // CPU.
  if (name->kind == ExportKind::control && !is_observer(name->member)) {
    posix::raise_realtime_priority();
  }
  log_connection(*name, "opened");
  return new Connection{name, format_identity(service->get_identity(*name)), *snapshot};
}

void close_connection(void* handle) {
  const std::unique_ptr<Connection> connection(static_cast<Connection*>(handle));
  if (const std::optional<ExportName>& name = connection->name) {
    log_connection(*name, "closed");
  }
}

std::int64_t get_export_size(void* handle) {
  if (const std::shared_ptr<ImageSnapshot>& snapshot = get_connection(handle).snapshot) {
    return static_cast<std::int64_t>(snapshot->get_file_size());
  }
  const std::optional<ExportName>& name = get_connection(handle).name;
  return name ? static_cast<std::int64_t>(service->get_export_size(*name)) : 0;
}

int is_writable(void* handle) {
  const std::optional<ExportName>& name = get_connection(handle).name;
  return name && (name->kind == ExportKind::control ||
                  (is_area(name->kind) && !is_observer(name->member)))
             ? 1
             : 0;
}

// Runs operation(export name), and passes its error number to nbdkit.
int run_command(void* handle, std::string_view command_name, std::uint64_t offset, auto operation) {
  const std::optional<ExportName>& name = get_connection(handle).name;
  int error = EPERM;
  if (name && !service->is_image_invalid()) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    error = operation(*name);
    service_metrics.record_latency(classify_command(name->kind, command_name == "write", offset),
                                   std::chrono::steady_clock::now() - start_time);
  }
  if (service->is_image_invalid()) {
    error = kSupersededError;  // The client reconnects, and the refusal gives it the cause.
  }
  if (error == 0) {
    return 0;
  }
  if (error != kFencedError && error != kMismatchError && error != kSupersededError) {
    service_metrics.record_error();
    report_status({StatusCode::io_error, fmt::format("{} failed: {}", command_name,
                                                     std::generic_category().message(error))});
  }
  nbdkit_set_error(error);
  return -1;
}

int read_range(void* handle, void* buffer, std::uint32_t size, std::uint64_t offset,
               std::uint32_t /*flags*/) {
  return run_command(handle, "read", offset, [=](const ExportName& name) {
    if (offset > kFlushOffset &&
        !get_connection(handle).writes.wait_for_writes(offset - kFlushOffset, kWriteStartTimeout)) {
      return kSupersededError;  // The client repeats the writes on a new connection.
    }
    const std::span bytes(static_cast<char*>(buffer), size);
    const std::shared_ptr<ImageSnapshot>& snapshot = get_connection(handle).snapshot;
    return snapshot ? service->read_snapshot(*snapshot, offset, bytes)
                    : service->read(name, offset, bytes);
  });
}

int write_range(void* handle, const void* bytes, std::uint32_t size, std::uint64_t offset,
                std::uint32_t /*flags*/) {
  WriteCounter& writes = get_connection(handle).writes;
  writes.begin_write();
  const int result = run_command(handle, "write", offset, [=](const ExportName& name) {
    return service->write(name, offset, {static_cast<const char*>(bytes), size});
  });
  writes.end_write();
  return result;
}

int flush_writes(void* handle, std::uint32_t /*flags*/) {
  return run_command(handle, "flush", kFlushOffset,
                     [](const ExportName& name) { return service->flush(name); });
}

nbdkit_plugin make_plugin() {
  nbdkit_plugin plugin{};
  plugin.name = "interlock";
  plugin.longname = "Interlock block-file service";
  plugin.config_help =
      "image=FILE cluster-id=ID size=BYTES pid-file=FILE address=HOST:PORT config-file=FILE";
  plugin.config = set_parameter;
  plugin.get_ready = open_image;
  plugin.after_fork = start_serving;
  plugin.preconnect = [](int /*is_read_only*/) {
    get_log_peer() = read_peer_address();
    return 0;
  };
  plugin.open = open_connection;
  plugin.close = close_connection;
  plugin.export_description = [](void* handle) {
    return get_connection(handle).description.c_str();
  };
  plugin.get_size = get_export_size;
  plugin.can_write = is_writable;
  plugin.pread = read_range;
  plugin.pwrite = write_range;
  plugin.flush = flush_writes;
  // NBD_CMD_CACHE is advisory. Clients send it as a liveness probe that touches no device.
  plugin.cache = [](void*, std::uint32_t, std::uint64_t, std::uint32_t) { return 0; };
  return plugin;
}

nbdkit_plugin plugin = make_plugin();

}  // namespace
}  // namespace interlock::disk

NBDKIT_REGISTER_PLUGIN(interlock::disk::plugin)
