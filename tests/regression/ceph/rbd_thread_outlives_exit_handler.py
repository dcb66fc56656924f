# case: RBD-7
# case: RBD-7 --close
"""exit() frees OpenSSL's state while the thread of the Ceph client still destroys its own part.

That crashes about one exit in 500. Here that thread has one more thread-specific value, whose
destructor takes 300 ms. Expected: it has ended before the exit handlers that were registered
before the node was opened, as OpenSSL's is, unless the client's close has reached its timeout.

--close: the program closes the node before it exits.
--control: the destructor returns at once, and the program waits for it.
"""

import subprocess
import sys

from ceph_fixture import create_rbd_cluster, start_ceph_cluster
from harness import compile_program, run_reproduction
from support.cluster import TOLERANT_TIMING

APPLICATION_SOURCE = r"""
#include <dlfcn.h>
#include <interlock/interlock.h>
#include <pthread.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>

using namespace std::chrono_literals;

static pthread_key_t key;
static std::atomic<int> client_count, ended_thread_count;
static std::chrono::steady_clock::time_point exit_time;
static std::string_view option;

extern "C" int rados_create(void** cluster, const char* user) {
  ++client_count;
  pthread_setspecific(key, &key);
  void* const library = dlopen("librados.so.2", RTLD_NOW | RTLD_NOLOAD);
  return reinterpret_cast<decltype(&rados_create)>(dlsym(library, "rados_create"))(cluster, user);
}

int main(int argument_count, char** arguments) {
  option = argument_count > 2 ? arguments[2] : "";
  pthread_key_create(&key, [](void*) {
    std::this_thread::sleep_for(option == "--control" ? 0ms : 300ms);
    ++ended_thread_count;
  });
  std::atexit([] {
    while (option == "--control" && ended_thread_count != client_count) std::this_thread::yield();
    std::printf("%d %d %d\n", client_count.load(), ended_thread_count.load(),
                std::chrono::steady_clock::now() - exit_time >= 2s);
  });
  interlock_node* node;
  if (interlock_node_open(arguments[1], 0, nullptr, &node)) std::_Exit(2);
  if (option == "--close") interlock_node_destroy(node);
  exit_time = std::chrono::steady_clock::now();
}
"""


def exit_with_slow_thread():
    with (start_ceph_cluster() as ceph,
          create_rbd_cluster(ceph, 1, settings=TOLERANT_TIMING) as cluster):
        cluster.start_disk()
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE,
                                  "-rdynamic")
        output = subprocess.check_output([program, cluster.config_file, *sys.argv[1:]], timeout=60)
    client_count, ended_thread_count, has_timed_out = map(int, output.split())
    assert client_count > 0
    return (ended_thread_count != client_count and not has_timed_out,
            f"expected: {client_count} ended threads; actual: {ended_thread_count}, "
            f"with has_timed_out={has_timed_out}")


run_reproduction(exit_with_slow_thread)
