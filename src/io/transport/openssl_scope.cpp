#include "transport/openssl_scope.hpp"

#include <openssl/ssl.h>
#include <pthread.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "base/time.hpp"
#include "posix/thread_group.hpp"

namespace interlock::transport {
namespace {

// A handshake reads the key file, whose volume may hang.
constexpr Duration kScopeTimeout = std::chrono::seconds(2);

std::atomic<bool> is_process_exiting = false;
std::atomic<int> scope_thread_count = 0;
thread_local int scope_depth = 0;

void deactivate_scopes() {
  is_process_exiting = true;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kScopeTimeout;
  while (scope_thread_count != 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

// Exit handlers run in reverse order, and OpenSSL registers its own when it is initialized.
int register_handlers() {
  OPENSSL_init_ssl(0, nullptr);
  pthread_atfork(nullptr, nullptr, [] { scope_thread_count = 0; });
  return std::atexit(deactivate_scopes);
}

}  // namespace

OpenSslScope::OpenSslScope() {
  [[maybe_unused]] static const int result = register_handlers();
  if (scope_depth == 0) {
    ++scope_thread_count;
    if (is_process_exiting) {
      --scope_thread_count;
      return;
    }
  }
  ++scope_depth;
  is_active_ = true;
}

OpenSslScope::~OpenSslScope() {
  if (!is_active_ || --scope_depth != 0) {
    return;
  }
  // Otherwise the end of this thread would free its part of OpenSSL's state, outside any scope.
  if (posix::ThreadGroup::is_thread_registered()) {
    OPENSSL_thread_stop();
  }
  --scope_thread_count;
}

}  // namespace interlock::transport
