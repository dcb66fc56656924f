// The bounds of one connection to the node socket. docs/reference/socket-protocol.md lists them.
#pragma once

#include <cstddef>

namespace interlock::server {

inline constexpr std::size_t kMaxArgumentCount = 256;
// The longest argument, and the longest DISK.READ.
inline constexpr std::size_t kMaxArgumentSize = std::size_t{16} << 20;
inline constexpr std::size_t kMaxInlineCommandSize = std::size_t{64} << 10;
inline constexpr std::size_t kMaxCommandSize = kMaxArgumentSize + kMaxInlineCommandSize;
// The commands between MULTI and EXEC.
inline constexpr std::size_t kMaxCommandBlockSize = std::size_t{32} << 20;

// Input buffered behind a command that waits. Beyond it, the client's send() blocks.
inline constexpr std::size_t kMaxReadAheadSize = std::size_t{4} << 20;
// With this much unsent output, no further command starts.
inline constexpr std::size_t kMaxUnsentOutputSize = std::size_t{16} << 20;

// What one connection may do in one time slice, before the others get theirs.
inline constexpr std::size_t kMaxCommandsPerSlice = 256;
inline constexpr std::size_t kMaxBytesPerSlice = std::size_t{128} << 10;  // Of input, or of output.
inline constexpr std::size_t kMaxLocksPerSlice = 512;
// While several lockspaces are in use, these replace the sizes of a slice and of a round.
inline constexpr std::size_t kMaxCommandsPerReducedSlice = 16;
inline constexpr std::size_t kMaxConnectionsPerReducedTurn = 4;
inline constexpr std::size_t kMaxAttachmentsPerSlice = 32;
// With this many unacknowledged releases, UNLOCKALL or a close starts no further slice.
inline constexpr std::size_t kMaxUnacknowledgedReleaseCount = 2048;
// Commands behind a pending one whose round trips are made in advance.
inline constexpr std::size_t kMaxPrefetchedCommandCount = 256;
inline constexpr std::size_t kMaxLocksPerConnection = 4'000'000;

}  // namespace interlock::server
