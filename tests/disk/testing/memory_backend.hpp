// A back end in memory, with the simulator's arbiter and a separate data fence. It can have a
// defect.
#pragma once

#include <array>
#include <map>

#include "../conformance_checks.hpp"
#include "membership/testing/memory_control_disk.hpp"
#include "persistent/log_format.hpp"

namespace interlock::shared_storage {

enum class Defect : std::uint8_t {
  none,
  unconditional_swap,
  dropped_heartbeat,
  volatile_arbiter,
  unformatted_log,
  overlapping_areas,
  unchecked_range,
  ignored_durability,
  ignored_flush,
  ignored_data_fence,
  unfenced_log,
  volatile_data_fence,
  fence_of_one_incarnation,
};

// Each operation completes inside its call. A restart is a power loss. Not thread-safe.
class MemoryDeployment final : public Deployment {
 public:
  explicit MemoryDeployment(Defect defect = Defect::none) : defect_(defect) {
    if (defect != Defect::unformatted_log) {
      get_area(Area::log).store_bytes(
          0, std::as_bytes(std::span<const char>(encode_empty_log_headers())));
      get_area(Area::log).flush_pages();
    }
  }

  std::unique_ptr<StorageBackend> connect_node() override {
    return std::make_unique<Backend>(*this);
  }

  void restart_servers() override {
    arbiter_.restart();
    if (defect_ == Defect::volatile_arbiter) {
      arbiter_ = {};
    } else if (defect_ == Defect::volatile_data_fence) {
      data_fences_ = {};
    }
    for (MemoryArea& area : areas_) {
      area.drop_unflushed_pages();
    }
  }

  std::uint64_t get_data_size() const override { return 64 << 20; }

 private:
  class MemoryArea {
   public:
    void load_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
      for (std::byte& byte : buffer) {
        byte = get_byte(offset++);
      }
    }
    void store_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
      for (const std::byte byte : bytes) {
        durable_pages_.try_emplace(offset / sizeof(Page), pages_[offset / sizeof(Page)]);
        get_byte(offset++) = byte;
      }
    }
    void flush_pages() { durable_pages_.clear(); }
    void drop_unflushed_pages() {
      for (const auto& [index, page] : std::exchange(durable_pages_, {})) {
        pages_[index] = page;
      }
    }

   private:
    using Page = std::array<std::byte, 1 << 16>;

    std::byte& get_byte(std::uint64_t offset) {
      return pages_[offset / sizeof(Page)][offset % sizeof(Page)];
    }

    std::map<std::uint64_t, Page> pages_;
    std::map<std::uint64_t, Page> durable_pages_;  // Of those that have changed since the flush.
  };

  class Device final : public DataDevice {
   public:
    Device(MemoryDeployment& storage, Area area, MemberId member)
        : storage_(storage), area_(area), member_(member) {}

    Status read(std::uint64_t offset, std::span<std::byte> buffer,
                CompletionCallback callback) override {
      return run_operation(is_in_range(offset, buffer.size()), callback,
                           [&](MemoryArea& area) { area.load_bytes(offset, buffer); });
    }
    Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
                 CompletionCallback callback) override {
      const bool is_valid = is_in_range(offset, bytes.size()) && member_ != MemberId::none;
      return run_operation(is_valid, callback, [&](MemoryArea& area) {
        area.store_bytes(offset, bytes);
        if (is_durable && storage_.defect_ != Defect::ignored_durability) {
          area.flush_pages();
        }
      });
    }
    Status flush(CompletionCallback callback) override {
      return run_operation(true, callback, [&](MemoryArea& area) {
        if (storage_.defect_ != Defect::ignored_flush) {
          area.flush_pages();
        }
      });
    }
    bool is_stalled() const override { return false; }
    Duration get_oldest_operation_age() const override { return {}; }

   private:
    bool is_in_range(std::uint64_t offset, std::uint64_t size) const {
      const std::uint64_t limit = area_ == Area::log ? kLogAreaSize : storage_.get_data_size();
      return storage_.defect_ == Defect::unchecked_range ||
             (offset <= limit && size <= limit - offset);
    }

    Status run_operation(bool is_valid, const CompletionCallback& callback,
                         const std::function<void(MemoryArea&)>& operation) {
      if (!is_valid) {
        return {StatusCode::invalid_argument, "invalid operation"};
      }
      if (storage_.is_writer_fenced(area_, member_)) {
        callback({StatusCode::fenced, "fenced"});
      } else {
        operation(storage_.get_area(area_));
        callback({});
      }
      return {};
    }

    MemoryDeployment& storage_;
    const Area area_;
    const MemberId member_;
  };

  class Backend final : public StorageBackend, private Arbiter, private DataFence {
   public:
    explicit Backend(MemoryDeployment& storage) : storage_(storage) {}

    Arbiter& get_arbiter() override { return *this; }
    DataFence& get_data_fence() override { return *this; }
    std::unique_ptr<DataDevice> open_device(Area area, MemberId member) override {
      return std::make_unique<Device>(storage_, area, member);
    }

   private:
    void submit_request(ControlRequest request, ReplyCallback callback) override {
      if (storage_.defect_ == Defect::unconditional_swap) {
        request.revision = storage_.arbiter_.get_revision();
      } else if (storage_.defect_ == Defect::dropped_heartbeat &&
                 request.operation == ControlOperation::write_heartbeat) {
        request.operation = ControlOperation::read_heartbeats;
      }
      callback(storage_.arbiter_.execute(request));
    }

    void fence_writer(MemberId target, CompletionCallback callback) override {
      if (storage_.defect_ != Defect::ignored_data_fence) {
        std::uint32_t& number = storage_.data_fences_[get_node(target)];
        number = std::max(number, get_incarnation_number(target));
      }
      callback({});
    }

    MemoryDeployment& storage_;
  };

  MemoryArea& get_area(Area area) {
    return areas_[defect_ == Defect::overlapping_areas ? 0 : static_cast<std::size_t>(area)];
  }

  bool is_writer_fenced(Area area, MemberId member) const {
    const std::uint32_t number = get_incarnation_number(member);
    const std::uint32_t fenced_number = data_fences_[get_node(member)];
    if (number == 0 || (defect_ == Defect::unfenced_log && area == Area::log)) {
      return false;
    }
    return defect_ == Defect::fence_of_one_incarnation ? number == fenced_number
                                                       : number <= fenced_number;
  }

  const Defect defect_;
  MemoryControlDisk arbiter_;
  std::array<std::uint32_t, kMaxNodeCount> data_fences_{};
  std::array<MemoryArea, 2> areas_;
};

}  // namespace interlock::shared_storage
