#include "disk/service_launcher.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdlib>

#include "config/key_file.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/files.hpp"
#include "transport/socket.hpp"

namespace interlock::disk {
namespace {

// Accepted sockets inherit the options. Keepalive, which nbdkit does not set, frees the threads of
// a client whose host lost power.
void enable_keepalive(int socket) {
  const auto set_option = [socket](int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
}

// Passes `listener` to the next program as a blocking socket.
void activate_socket(const posix::FileDescriptor& listener) {
  ::dup2(listener.get(), kActivationDescriptor);
  ::fcntl(kActivationDescriptor, F_SETFD, 0);
  ::fcntl(kActivationDescriptor, F_SETFL, 0);
  ::setenv("LISTEN_FDS", "1", 1);
  ::setenv("LISTEN_PID", std::to_string(::getpid()).c_str(), 1);
}

// This is a run of the image. Unless it ends with close(), the next one changes the cache ID.
Status verify_image(const ImageOptions& options) {
  const Result<std::unique_ptr<DiskImage>> image = DiskImage::open(options);
  const int error = image.is_ok() ? (*image)->close() : 0;
  return error == 0 ? image.get_status() : posix::make_file_error("flush", options.file, error);
}

Status execute_nbdkit(const ClusterConfig& config, const ImageOptions& image,
                      const posix::FileDescriptor& listener,
                      const posix::FileDescriptor& metrics_listener) {
  const std::filesystem::path plugin =
      posix::get_executable_directory().parent_path() / "lib/interlock/nbdkit-interlock-plugin.so";
  // nbdkit uses three descriptors per connection, which 64 joining nodes take past 1024.
  posix::raise_descriptor_limit();
  enable_keepalive(listener.get());
  // The copy survives the exec. It is -1 without a listener.
  const int metrics_descriptor =
      ::fcntl(metrics_listener.get(), F_DUPFD, kActivationDescriptor + 1);
  activate_socket(listener);
  // See tls_overrides.cpp. LD_PRELOAD cannot hold a path with a space or a colon.
  const posix::FileDescriptor plugin_file(::open(plugin.c_str(), O_RDONLY));
  if (!plugin_file.is_open()) {
    return posix::make_file_error("read the nbdkit plugin", plugin);
  }
  const char* preloaded = std::getenv("LD_PRELOAD");
  ::setenv(
      "LD_PRELOAD",
      fmt::format("/proc/self/fd/{} {}", plugin_file.get(), preloaded != nullptr ? preloaded : "")
          .c_str(),
      1);
  ::setenv(kKeyFileVariable, config.key_file.c_str(), 1);
  // See restore_parent_death_signal() in the plugin.
  int parent_death_signal = 0;
  ::prctl(PR_GET_PDEATHSIG, &parent_death_signal);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ::execlp("nbdkit", "nbdkit", "--foreground", "--log=stderr", "--tls=require",
           fmt::format("--tls-psk={}", config.key_file.native()).c_str(),
           fmt::format("--threads={}", kWorkerCount).c_str(), plugin.c_str(),
           fmt::format("image={}", config.disk.image_file.native()).c_str(),
           fmt::format("cluster-id={}", config.cluster_id).c_str(),
           fmt::format("size={}", config.disk.size).c_str(),
           fmt::format("address={}", image.address).c_str(),
           fmt::format("config-file={}", image.config_file.native()).c_str(),
           fmt::format("metrics-descriptor={}", metrics_descriptor).c_str(),
           fmt::format("parent={}", ::getppid()).c_str(),
           fmt::format("parent-death-signal={}", parent_death_signal).c_str(),
           fmt::format("pid-file={}", config.disk.pid_file.native()).c_str(), nullptr);
  return posix::make_file_error("execute", "nbdkit");
}

}  // namespace

ImageOptions make_image_options(const ClusterConfig& config,
                                const std::filesystem::path& config_file) {
  return {config.disk.image_file,
          config.cluster_id,
          config.disk.size,
          get_state_file(config.disk.pid_file),
          format_address(config.disk.address),
          std::filesystem::absolute(config_file)};
}

Status execute_service(const ClusterConfig& config, const std::filesystem::path& config_file) {
  if (Status status = verify_key_file(config.key_file); !status.is_ok()) {
    return status;
  }
  // The plugin opens the image again. Opening it here gives a refusal the right exit status.
  const ImageOptions options = make_image_options(config, config_file);
  if (Status status = verify_image(options); !status.is_ok()) {
    return status;
  }
  const Result<posix::FileDescriptor> listener = transport::open_listener(config.disk.address);
  if (!listener.is_ok()) {
    return {StatusCode::io_error, "disk.address: " + listener.get_status().get_message()};
  }
  const Result<posix::FileDescriptor> metrics_listener =
      config.disk.metrics_address.port != 0 ? transport::open_listener(config.disk.metrics_address)
                                            : posix::FileDescriptor();
  if (!metrics_listener.is_ok()) {
    return {StatusCode::io_error,
            "disk.metrics_address: " + metrics_listener.get_status().get_message()};
  }
  return execute_nbdkit(config, options, *listener, *metrics_listener);
}

}  // namespace interlock::disk
