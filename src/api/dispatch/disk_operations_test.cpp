// The release of an attached process's disk buffers.
#include "dispatch/disk_operations.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "dispatch/port_table.hpp"
#include "posix/descriptor_passing.hpp"

namespace interlock::detail {
namespace {

struct RecordingDevice final : DataDevice {
  Status submit_operation(const Operation& /*operation*/, std::span<std::byte> bytes,
                          Callback completion) override {
    buffer = bytes;
    callback = std::move(completion);
    return {};
  }

  std::span<std::byte> buffer;
  Callback callback;
};

bool is_mapped(std::span<std::byte> bytes) {
  return ::msync(bytes.data(), bytes.size(), MS_ASYNC) == 0;
}

TEST(DiskOperationsTest, JobUnmapsLargeBuffer) {
  constexpr std::size_t kBufferSize = 4 << 20;
  constexpr std::uint64_t kTag = 1;
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const posix::FileDescriptor client_socket(sockets[0]);
  PortTable ports;
  ClientState client(0, std::make_shared<ClientChannel>(ClientChannel::create_doorbell()),
                     posix::FileDescriptor(sockets[1]), {}, ports);
  ASSERT_TRUE(posix::send_descriptors(
      client_socket.get(), {reinterpret_cast<const char*>(&kTag), sizeof(kTag)},
      std::array{posix::create_memory_file("buffer", kBufferSize).get()}, 0));
  RecordingDevice device;
  DiskOperations operations(device);
  std::vector<Job> jobs;
  operations.set_job_executor([&](Job job) { jobs.push_back(std::move(job)); });
  Operation operation;
  operation.lock = kTag;
  operation.size = kBufferSize;
  ASSERT_TRUE(operations.submit_operation(client, operation, {}, [](const Status&) {}).is_ok());

  device.callback({});
  EXPECT_TRUE(operations.is_empty());
  EXPECT_TRUE(is_mapped(device.buffer));
  ASSERT_EQ(jobs.size(), 1U);
  jobs.front()();
  EXPECT_FALSE(is_mapped(device.buffer.first(1)));
  EXPECT_FALSE(is_mapped(device.buffer.last(DeferredUnmapper::kSliceSize)));
}

}  // namespace
}  // namespace interlock::detail
