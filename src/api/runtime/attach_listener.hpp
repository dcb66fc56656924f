// The socket of an embedded node, which serves nothing but ATTACH.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <thread>

#include "posix/event_descriptor.hpp"
#include "runtime/socket_listener.hpp"

namespace interlock::detail {

// Reads each connection's request on a thread of its own.
class AttachListener {
 public:
  using Attacher = std::function<void(posix::FileDescriptor socket, std::string_view lockspace)>;

  // `listener` has published its socket. Throws std::system_error.
  AttachListener(std::unique_ptr<SocketListener> listener, Attacher attach);
  AttachListener(const AttachListener&) = delete;
  AttachListener& operator=(const AttachListener&) = delete;
  ~AttachListener();

 private:
  struct Handshake {
    posix::FileDescriptor socket;
    MonotonicTime deadline;
    std::string request;
  };

  void run_thread();
  // Returns false on an error, such as a lack of descriptors.
  bool accept_connection();
  // Returns whether the handshake has ended.
  bool read_request(Handshake& handshake);

  const std::unique_ptr<SocketListener> listener_;
  const Attacher attach_;
  posix::EventDescriptor stop_request_;
  std::list<Handshake> handshakes_;
  std::thread thread_;
};

}  // namespace interlock::detail
