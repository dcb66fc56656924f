#include "recorder.hpp"

#include <cstdio>
#include <cstdlib>

namespace audit {

Recorder::Recorder()
    : writer_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          std::this_thread::sleep_for(std::chrono::milliseconds(10));
          flush_buffer();
        }
        flush_buffer();
      }) {}

void Recorder::flush_buffer() {
  std::string text;
  {
    const std::lock_guard guard(mutex_);
    text.swap(buffer_);
  }
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    std::perror("cannot write the history to standard output");
    std::_Exit(1);
  }
}

}  // namespace audit
