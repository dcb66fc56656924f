// A test fixture that runs the real block-file service, with blocking forms of both clients.
#pragma once

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <map>

#include "cluster/local_cluster.hpp"
#include "disk/disk_client.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::disk {

inline constexpr MemberId kObserver = MemberId::none;
inline constexpr MemberId kSurvivor = make_member_id(0, 1);
inline constexpr MemberId kVictim = make_member_id(1, 5);

template <typename Value>
Value wait_for_value(std::future<Value> future) {
  if (future.wait_for(std::chrono::seconds(60)) != std::future_status::ready) {
    throw std::runtime_error("the operation did not complete within 60 s");
  }
  return future.get();
}

class TestControlClient {
 public:
  explicit TestControlClient(const ClusterConfig& config) : client_(config) {}

  std::future<ControlReply> start_request(ControlOperation operation, ControlRequest request) {
    const auto promise = std::make_shared<std::promise<ControlReply>>();
    std::future<ControlReply> future = promise->get_future();
    request.operation = operation;
    client_.submit_request(std::move(request),
                           [promise](ControlReply reply) { promise->set_value(std::move(reply)); });
    return future;
  }

  ControlReply run_request(ControlOperation operation, const ControlRequest& request = {}) {
    return wait_for_value(start_request(operation, request));
  }

  // For idempotent requests, which a busy machine or a restart may leave `unavailable`.
  ControlReply retry_request(ControlOperation operation, const ControlRequest& request = {}) {
    ControlReply reply = run_request(operation, request);
    for (int count = 0; count < 100 && reply.outcome == ControlOutcome::unavailable; ++count) {
      reply = run_request(operation, request);
    }
    return reply;
  }

  ControlOutcome fence_member(MemberId target) {
    return retry_request(ControlOperation::fence, {.issuer = kSurvivor, .target = target}).outcome;
  }

  ControlOutcome write_heartbeat(MemberId issuer, const std::string& bytes = "slot") {
    return retry_request(ControlOperation::write_heartbeat, {.issuer = issuer, .bytes = bytes})
        .outcome;
  }

 private:
  DiskControlClient client_;
};

class TestDataClient {
 public:
  explicit TestDataClient(std::unique_ptr<shared_storage::DataDevice> device)
      : device_(std::move(device)) {}
  TestDataClient(const ClusterConfig& config, MemberId member,
                 shared_storage::Area area = shared_storage::Area::data)
      : device_(std::make_unique<DiskDataClient>(config, member, area)) {}

  shared_storage::DataDevice& get_device() { return *device_; }

  std::future<Status> start_write(std::uint64_t offset, std::string text, bool is_durable = true) {
    const auto bytes = std::make_shared<std::string>(std::move(text));
    return start_operation(bytes, [&](auto callback) {
      return device_->write(offset, std::as_bytes(std::span(*bytes)), is_durable,
                            std::move(callback));
    });
  }

  StatusCode write_text(std::uint64_t offset, std::string text, bool is_durable = true) {
    return wait_for_value(start_write(offset, std::move(text), is_durable)).get_code();
  }

  // Returns the bytes, or the name of the status code of a failure.
  std::string read_text(std::uint64_t offset, std::size_t size) {
    const auto buffer = std::make_shared<std::string>(size, '?');
    const Status status = wait_for_value(start_operation(buffer, [&](auto callback) {
      return device_->read(offset, std::as_writable_bytes(std::span(*buffer)), std::move(callback));
    }));
    return status.is_ok() ? *buffer : std::string(get_status_code_name(status.get_code()));
  }

  StatusCode flush_writes() {
    const auto submit = [&](auto callback) { return device_->flush(std::move(callback)); };
    return wait_for_value(start_operation(nullptr, submit)).get_code();
  }

 private:
  // The callback keeps `buffer` alive.
  static std::future<Status> start_operation(
      const std::shared_ptr<std::string>& buffer,
      const std::function<Status(DiskDataClient::CompletionCallback)>& submit) {
    const auto promise = std::make_shared<std::promise<Status>>();
    std::future<Status> future = promise->get_future();
    const Status status =
        submit([promise, buffer](Status result) { promise->set_value(std::move(result)); });
    if (!status.is_ok()) {
      promise->set_value(status);
    }
    return future;
  }

  std::unique_ptr<shared_storage::DataDevice> device_;
};

class ServiceFixture : public testing::Test {
 protected:
  ServiceFixture() : config_(*prepare_local_cluster(directory_.get_path(), 2)) {
    // A slow test machine must not turn a swap into `unavailable`.
    config_.timing.suspicion_timeout = std::chrono::seconds(60);
    start_service();
  }

  void start_service() {
    service_ =
        *start_disk(get_config_file(directory_.get_path()), directory_.get_path() / "disk.log");
  }

  void kill_service() { service_.reset(); }
  // The next start is a first start.
  void remove_service_files() const {
    std::filesystem::remove(config_.disk.image_file);
    std::filesystem::remove(get_state_file(config_.disk.pid_file));
  }
  ChildProcess& get_service() { return service_.value(); }

  // Returns when every thread of the service has stopped.
  void pause_service() {
    get_service().send_signal(SIGSTOP);
    siginfo_t state{};
    ASSERT_EQ(::waitid(P_PID, get_service().get_pid(), &state, WSTOPPED), 0);
  }

  // Writes an owner-only file in the fixture's directory.
  std::filesystem::path write_key_file(const std::string& name, const std::string& content) {
    std::filesystem::path path = directory_.get_path() / name;
    std::ofstream(path) << content;
    using std::filesystem::perms;
    std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
    return path;
  }

  posix::TemporaryDirectory directory_;
  ClusterConfig config_;
  std::optional<ChildProcess> service_;
};

}  // namespace interlock::disk
