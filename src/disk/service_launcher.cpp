#include "disk/service_launcher.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdlib>

#include "disk/disk_image.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

// The first descriptor of the socket activation protocol.
constexpr int kActivationDescriptor = 3;

// Accepted sockets inherit the options. Keepalive, which nbdkit does not set, frees the threads of
// a client whose host lost power.
void set_listener_options(int socket) {
  const auto set_option = [socket](int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
}

Result<posix::FileDescriptor> listen_on(const Address& address) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(),
                                      &hints, &found)) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("cannot resolve disk.address = {}: {}", format_address(address),
                              ::gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> resolved(found, freeaddrinfo);
  posix::FileDescriptor socket(::socket(resolved->ai_family, SOCK_STREAM, 0));
  set_listener_options(socket.get());
  if (::bind(socket.get(), resolved->ai_addr, resolved->ai_addrlen) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return Status(
        StatusCode::invalid_argument,
        posix::make_file_error("listen on disk.address =", format_address(address)).get_message());
  }
  return socket;
}

Status execute_nbdkit(const ClusterConfig& config, const posix::FileDescriptor& listener) {
  const std::filesystem::path plugin =
      posix::get_executable_directory().parent_path() / "lib/interlock/nbdkit-interlock-plugin.so";
  if (::access(plugin.c_str(), R_OK) != 0) {
    return posix::make_file_error("read the nbdkit plugin", plugin);
  }
  // nbdkit uses three descriptors per connection, which 64 joining nodes take past 1024.
  rlimit descriptor_limit{};
  ::getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  ::dup2(listener.get(), kActivationDescriptor);
  ::setenv("LISTEN_FDS", "1", 1);
  ::setenv("LISTEN_PID", std::to_string(::getpid()).c_str(), 1);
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
           fmt::format("parent={}", ::getppid()).c_str(),
           fmt::format("parent-death-signal={}", parent_death_signal).c_str(),
           fmt::format("pid-file={}", config.disk.pid_file.native()).c_str(), nullptr);
  return posix::make_file_error("execute", "nbdkit");
}

}  // namespace

Status execute_service(const ClusterConfig& config) {
  if (const auto keys = load_keys(config.key_file); !keys.is_ok()) {
    return keys.get_status();
  }
  // The plugin opens the image again. Opening it here gives a refusal the right exit status.
  if (const auto image =
          DiskImage::open({config.disk.image_file, config.cluster_id, config.disk.size});
      !image.is_ok()) {
    return image.get_status();
  }
  const Result<posix::FileDescriptor> listener = listen_on(config.disk.address);
  return listener.is_ok() ? execute_nbdkit(config, *listener) : listener.get_status();
}

}  // namespace interlock::disk
