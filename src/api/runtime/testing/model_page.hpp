// One page of a write-back cache, and what a grant may say about it.
#pragma once

#include <fmt/core.h>

#include "runtime/testing/attachment.hpp"

namespace interlock {

struct PageFrame {
  explicit PageFrame(std::size_t size = kMaxPageSize) : buffer(size, '?') {}
  PageFrame(const PageFrame&) = delete;
  PageFrame& operator=(const PageFrame&) = delete;

  std::string get_page() const { return buffer.substr(0, data.page_size); }

  std::string buffer;
  GrantData data{std::as_writable_bytes(std::span(buffer))};
};

inline ReleaseData make_page_data(std::string_view bytes, std::uint64_t version,
                                  bool is_on_disk = false) {
  return {.page = PageImage{std::as_bytes(std::span(bytes)), version, is_on_disk}};
}

// Its versions are commit numbers, and its bytes are a function of its name and its version.
class ModelPage {
 public:
  explicit ModelPage(std::string name) : name_(std::move(name)) {}

  // `lock` has just been granted with `frame`.
  void verify_grant(Node& client, LockId lock, PageFrame& frame) const {
    EXPECT_GE(client.get_commit_number(), get_latest_version()) << name_;
    EXPECT_EQ(read_base_version(client, lock, frame), get_latest_version()) << name_;
    EXPECT_NE(frame.data.page_state, PageState::awaits_recovery) << name_;
  }

  // Needs EX on the node of `issuer`. The result refers to this object.
  ReleaseData change_page(Node& issuer, bool is_on_disk) {
    CommitNumber& version = versions_by_node_.at(issuer.get_incarnation().node);
    // The numbers that a node passes on also rise with its own grants, but more slowly.
    for (int count = 0; count < 1000; ++count) {
      version = get_value(issuer.issue_commit_number());
    }
    disk_version_ = is_on_disk ? version : disk_version_;
    bytes_ = format_page(version);
    return make_page_data(bytes_, version, is_on_disk);
  }

  void write_page(Node& client) {
    disk_version_ = get_latest_version();
    EXPECT_OK(client.confirm_page_written(name_, disk_version_));
  }

  // Follows the manual's steps. Only the logs of `failed_nodes` are available.
  void recover_page(Node& handler, const std::vector<NodeId>& failed_nodes) {
    CompletionQueue queue = get_value(handler.create_queue());
    LockId lock = LockId::none;
    StatusCode status = StatusCode::conflict;
    std::ignore = wait_until([&] {
      EXPECT_OK(handler.confirm_page_written(name_, disk_version_));
      lock = get_value(queue.adopt_lock(nullptr, name_, Mode::EX, nullptr));
      status = take_event(queue).status;
      return status != StatusCode::conflict;
    });
    ASSERT_EQ(status, StatusCode::ok) << name_;
    PageFrame frame;
    CommitNumber version = read_base_version(handler, lock, frame);
    for (const NodeId node : failed_nodes) {
      version = std::max(version, versions_by_node_.at(node));
    }
    EXPECT_EQ(version, get_latest_version()) << name_;
    write_page(handler);
    bytes_ = format_page(version);
    const ReleaseData data = make_page_data(bytes_, version, /*is_on_disk=*/true);
    EXPECT_OK(handler.release(lock, {.acknowledge = true, .release_data = &data}));
  }

 private:
  CommitNumber get_latest_version() const { return std::ranges::max(versions_by_node_); }
  std::string format_page(CommitNumber version) const {
    return fmt::format("{} of {}", version, name_);
  }

  // Returns the version with which an application that follows the manual continues.
  CommitNumber read_base_version(Node& client, LockId lock, PageFrame& frame) const {
    const GrantData& data = frame.data;
    EXPECT_TRUE(wait_until([&] {
      return data.page_state != PageState::unknown ||
             (client.read_page(lock, frame.data).is_ok() && data.page_state != PageState::unknown);
    }));
    if (data.page_state == PageState::on_disk || data.page_size == 0) {
      return disk_version_;
    }
    EXPECT_EQ(frame.get_page(), format_page(data.page_version));
    return data.page_state == PageState::current ? data.page_version
                                                 : std::max(data.page_version, disk_version_);
  }

  std::string name_;
  std::array<CommitNumber, kMaxNodeCount> versions_by_node_{};
  CommitNumber disk_version_ = 0;
  std::string bytes_;
};

}  // namespace interlock
