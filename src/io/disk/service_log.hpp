// The log of the block-file service, in the format of a node's log. Thread-safe.
#pragma once

#include <string>
#include <string_view>

namespace interlock::disk {

// Replaces `stderr`, to which nbdkit logs, with a stream that adds the time and the peer. The
// threads that serve the nodes must not block on a full pipe, so the stream then drops lines.
// It limits the rate of all other threads, whose errors a client without a key can cause.
void start_log();

// Returns the address of the client whose connection the calling thread serves.
std::string read_peer_address();
// The address that the calling thread's lines name. Empty for none.
std::string& get_log_peer();
// States that the calling thread serves `address`, which has a cluster key.
void set_authenticated_log_peer(const std::string& address);

// Each does nothing if INTERLOCK_LOG_LEVEL is above its level, and has no rate limit.
void log_information(std::string_view text);
void log_error(std::string_view text);

}  // namespace interlock::disk
