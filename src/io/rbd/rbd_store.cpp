#include "rbd/rbd_store.hpp"

#include <fmt/core.h>

#include <condition_variable>
#include <future>

#include "base/check.hpp"
#include "base/status_macros.hpp"
#include "posix/signals.hpp"
#include "rbd/client_list.hpp"
#include "rbd/io_queue.hpp"
#include "rbd/rbd_image.hpp"
#include "rbd/snapshot_participant.hpp"
#include "rbd/writer_registry.hpp"
#include "shared_storage/log_allocation.hpp"

namespace interlock::rbd {
namespace {

using shared_storage::Area;

constexpr Duration kOpenTimeout = kMonitorTimeout + std::chrono::seconds(2);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

class RbdDevice final : public shared_storage::DataDevice {
 public:
  RbdDevice(IoQueue& queue, Area area, std::uint64_t area_size, MemberId member)
      : queue_(queue),
        area_(area),
        area_size_(area_size),
        is_observer_(get_incarnation_number(member) == 0) {}
  ~RbdDevice() override {
    is_closing_ = true;
    queue_.abandon_operations(operations_);
  }

  Status read(std::uint64_t offset, std::span<std::byte> buffer,
              CompletionCallback callback) override {
    return submit_operation({.offset = offset,
                             .read_buffer = buffer,
                             .needs_registration = area_ != Area::stamps,
                             .callback = std::move(callback)},
                            /*changes_area=*/false);
  }
  // Ceph completes a write only once it is durable.
  Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool /*is_durable*/,
               CompletionCallback callback) override {
    if (area_ == Area::log &&
        shared_storage::validate_operation(offset, bytes.size(), area_size_, is_observer_)
            .is_ok()) {
      if (const auto chunk = log_allocation_.find_missing_chunk(offset, bytes.size())) {
        return write_after_allocation(*chunk, offset, bytes, std::move(callback));
      }
    }
    return submit_write(offset, bytes, std::move(callback));
  }
  Status flush(CompletionCallback callback) override {
    return submit_operation({.callback = std::move(callback)}, /*changes_area=*/true);
  }

  // The client cannot tell an unreachable OSD from a failed one that Ceph is about to replace.
  bool is_stalled() const override { return false; }
  Duration get_oldest_operation_age() const override { return queue_.get_oldest_age(operations_); }

 private:
  Status submit_write(std::uint64_t offset, std::span<const std::byte> bytes,
                      CompletionCallback callback) {
    const bool is_data = area_ == Area::data;
    return submit_operation({.offset = is_data ? offset & ~kDiskOwnerFlag : offset,
                             .bytes = {reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                             .needs_owner_check = is_data && (offset & kDiskOwnerFlag) == 0,
                             .callback = std::move(callback)},
                            /*changes_area=*/true);
  }

  // A full pool refuses only writes that create or extend an object.
  Status write_after_allocation(shared_storage::LogAllocation::Chunk chunk, std::uint64_t offset,
                                std::span<const std::byte> bytes, CompletionCallback callback) {
    static_assert(kObjectSize % kLogAllocationSize == 0);
    auto continue_write = [this, chunk, offset, bytes,
                           finish = std::move(callback)](Status status) {
      if (status.is_ok()) {
        log_allocation_.add_chunk(chunk);
        status = write(offset, bytes, /*is_durable=*/true, finish);
      } else if (status.get_code() == StatusCode::io_error &&
                 !shared_storage::LogAllocation::is_reservation(bytes)) {
        status = submit_write(offset, bytes, finish);
      }
      if (!status.is_ok()) {
        finish(status);
      }
    };
    return submit_operation({.offset = chunk.offset + chunk.size - kLogSectorSize,
                             .bytes = std::string(kLogSectorSize, '\0'),
                             .is_allocation = true,
                             .callback = std::move(continue_write)},
                            /*changes_area=*/true);
  }

  Status submit_operation(IoQueue::Operation operation, bool changes_area) {
    const std::uint64_t size = operation.bytes.size() + operation.read_buffer.size();
    INTERLOCK_RETURN_IF_ERROR(shared_storage::validate_operation(operation.offset, size, area_size_,
                                                                 changes_area && is_observer_));
    if (is_closing_) {  // Only a callback can submit during the destructor.
      return {StatusCode::fenced, "fenced"};
    }
    if (size == 0) {
      operation.callback(queue_.get_failure());
      return {};
    }
    operation.offset += get_area_offset(area_);
    return queue_.submit_operation(operations_, std::move(operation));
  }

  IoQueue& queue_;
  const Area area_;
  const std::uint64_t area_size_;
  const bool is_observer_;
  std::atomic<bool> is_closing_ = false;
  shared_storage::LogAllocation log_allocation_;
  IoQueue::OperationList operations_;
};

// `reopened` was opened after the node's join, and `image` before it. Returns false if a restore
// has given the name to another image meanwhile. Throws while writes to `image` would go into a
// snapshot.
bool is_image_current(const RbdImage& image, const RbdImage& reopened) {
  if (reopened.get_id() != image.get_id()) {
    return false;
  }
  if (image.find_newest_snapshot() < reopened.find_newest_snapshot()) {
    throw std::runtime_error("this client has not seen the newest snapshot");
  }
  return true;
}

// Runs every call of Ceph that can block. The thread shares it with the store, since such a call
// may never return.
class ControlThread {
 public:
  using Task = std::function<void(const WriterRegistry&)>;

  IoQueue& get_queue() { return queue_; }
  std::future<void> get_opening() { return opening_.get_future(); }

  // Returns once the thread has ended. That includes the destructors of its thread-specific data,
  // which use OpenSSL's global state and so must not run while exit() frees it.
  void run_thread(const ClusterConfig& config) try {
    std::packaged_task<void()> task([&] { run_client(config); });
    std::future<void> result = task.get_future();
    posix::start_thread_without_signals(std::move(task)).join();
    result.get();
  } catch (const std::exception&) {
    opening_.set_exception(std::current_exception());
  }

  void post_task(Task task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    state_changed_.notify_one();
  }

  // No callback runs after it.
  void request_stop() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    state_changed_.notify_one();
  }

  // As CephConnection::abort_client().
  void abort_client() {
    queue_.finish_registration({StatusCode::fenced, "fenced"});
    const std::lock_guard lock(connection_mutex_);
    if (connection_ != nullptr) {
      connection_->abort_client();
    }
  }

  void register_writer(MemberId member) try {
    const bool is_accepted = get_incarnation_number(member) == 0 || try_register_(member);
    queue_.finish_registration(is_accepted ? Status() : Status(StatusCode::fenced, "fenced"));
  } catch (const BlocklistedError&) {
    queue_.finish_registration({StatusCode::fenced, "fenced"});
  } catch (const std::invalid_argument& error) {
    queue_.finish_registration({StatusCode::io_error, error.what()});
  } catch (const std::exception&) {
    std::this_thread::sleep_for(kRetryDelay);
    post_task([this, member](const WriterRegistry& /*registry*/) { register_writer(member); });
  }

  void fence_writer(const WriterRegistry& registry, MemberId target,
                    const shared_storage::DataFence::CompletionCallback& callback) {
    Status status;
    try {
      if (MemberId& fenced = fenced_members_.at(get_node(target)); target > fenced) {
        registry.fence_writer(target);
        fenced = target;
      }
    } catch (const std::exception& error) {
      status = {StatusCode::io_error, error.what()};
    }
    if (const std::lock_guard lock(mutex_); !is_stopping_) {
      callback(status);
    }
  }

 private:
  void run_client(const ClusterConfig& config) {
    ClientList::register_exit_handler();
    CephConnection connection(config.disk);
    const auto forget_connection = [this](CephConnection* /*connection*/) {
      set_connection(nullptr);
    };
    const std::unique_ptr<CephConnection, decltype(forget_connection)> guard(&connection,
                                                                             forget_connection);
    set_connection(&connection);
    connection.verify_pool();
    const RbdImage image(connection, config.disk.rbd_image);
    image.verify_settings(config);
    image.verify_watcher(connection.get_address());
    const WriterRegistry registry(connection, image.get_id());
    std::optional<SnapshotParticipant> participant;
    try_register_ = [&](MemberId member) {
      if (!is_image_current(image, RbdImage(connection, config.disk.rbd_image)) ||
          !registry.try_register_writer(member)) {
        return false;
      }
      connection.write_object(get_image_id_object_name(config.disk), image.get_id());
      image.allocate_stamp_area();  // Version 0.5.0 did not do that at the image's creation.
      participant.emplace(connection, image, queue_, registry.get_object_name(get_node(member)),
                          member);
      ClientList::register_exit_handler();
      return true;
    };
    queue_.attach_image(image.get_handle());
    ClientList::register_exit_handler();
    opening_.set_value();
    while (const Task task = take_task()) {
      task(registry);
    }
    queue_.detach_image();
  }

  void set_connection(CephConnection* connection) {
    const std::lock_guard lock(connection_mutex_);
    connection_ = connection;
  }

  // Returns an empty task after request_stop().
  Task take_task() {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) {
      return {};
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  IoQueue queue_;
  std::promise<void> opening_;
  std::mutex connection_mutex_;
  CephConnection* connection_ = nullptr;
  std::function<bool(MemberId)> try_register_;
  std::array<MemberId, kMaxNodeCount> fenced_members_{};
  std::recursive_mutex mutex_;  // A callback may post a task.
  std::condition_variable_any state_changed_;
  std::deque<Task> tasks_;
  bool is_stopping_ = false;
};

class RbdStore final : public shared_storage::DataStore {
 public:
  explicit RbdStore(const ClusterConfig& config)
      : data_size_(config.disk.size),
        client_id_(ClientList::get_instance().add_client(
            {fmt::format("{}:{}/{}", config.disk.ceph_config_file.native(), config.disk.rbd_pool,
                         config.disk.rbd_image),
             std::bind_front(&ControlThread::request_stop, control_),
             std::bind_front(&ControlThread::abort_client, control_)},
            open_deadline_)) {
    try {
      std::packaged_task<void()> run_thread([control = control_, config, id = client_id_] {
        pthread_setname_np(pthread_self(), "interlock-ceph");
        control->run_thread(config);
        ClientList::get_instance().remove_client(id);
      });
      end_ = run_thread.get_future();
      posix::start_thread_without_signals(std::move(run_thread)).detach();
    } catch (...) {
      ClientList::get_instance().remove_client(client_id_);
      throw;
    }
  }
  ~RbdStore() override {
    control_->request_stop();
    end_.wait_for(kCloseTimeout);
  }

  void wait_until_open() {
    std::future<void> opening = control_->get_opening();
    if (opening.wait_until(open_deadline_) != std::future_status::ready) {
      ClientList::get_instance().abandon_client(client_id_);
      throw std::runtime_error(fmt::format("Ceph has not opened disk.rbd_image within {} s",
                                           kOpenTimeout / std::chrono::seconds(1)));
    }
    opening.get();
  }

  std::unique_ptr<shared_storage::DataDevice> open_device(Area area, MemberId member) override {
    // A node reads the stamps before it has an incarnation.
    if (area != Area::stamps || get_incarnation_number(member) != 0) {
      request_registration(member);
    }
    return std::make_unique<RbdDevice>(control_->get_queue(), area,
                                       shared_storage::get_area_size(area, data_size_), member);
  }

  void fence_writer(MemberId target, CompletionCallback callback) override {
    control_->post_task([&control = *control_, target,
                         finish = std::move(callback)](const WriterRegistry& registry) {
      control.fence_writer(registry, target, finish);
    });
  }

 private:
  void request_registration(MemberId member) {
    if (const std::lock_guard lock(mutex_); !member_) {
      member_ = member;
      control_->post_task([&control = *control_, member](const WriterRegistry& /*registry*/) {
        control.register_writer(member);
      });
    } else {
      INTERLOCK_CHECK(member_ == member, "a second incarnation opens an RBD store");
    }
  }

  const std::uint64_t data_size_;
  const std::shared_ptr<ControlThread> control_ = std::make_shared<ControlThread>();
  const MonotonicTime open_deadline_ = std::chrono::steady_clock::now() + kOpenTimeout;
  const std::uint64_t client_id_;
  std::future<void> end_;
  std::mutex mutex_;
  std::optional<MemberId> member_;
};

}  // namespace

std::unique_ptr<shared_storage::DataStore> open_rbd_store(const ClusterConfig& config) {
  auto store = std::make_unique<RbdStore>(config);
  store->wait_until_open();
  return store;
}

}  // namespace interlock::rbd
