// Records the address from which each incarnation writes, and fences by blocklisting it.
#pragma once

#include "base/member_id.hpp"
#include "rbd/ceph_connection.hpp"

namespace interlock::rbd {

// One object per node has its highest fenced incarnation and its addresses, and changes only by
// compare-and-swap. An incarnation does no I/O before its registration. So a fence either finds its
// address, or makes its registration fail. Methods block, and throw as Module does.
class WriterRegistry {
 public:
  WriterRegistry(const CephConnection& connection, std::string image_id)
      : connection_(connection), image_id_(std::move(image_id)) {}

  // Returns false if `member` is fenced. Otherwise the connection's later operations follow every
  // earlier fence.
  bool try_register_writer(MemberId member) const;
  // As DataFence::fence_writer(), for the operations of this connection.
  void fence_writer(MemberId target) const;

  std::string get_object_name(NodeId node) const;
  // Returns the registered incarnations of `node` that are not known to be blocklisted.
  std::vector<MemberId> list_writers(NodeId node) const;
  // Returns the fenced number, at least `epoch`, and then that of each writer above `epoch`. So the
  // result changes for good when such an incarnation registers.
  std::vector<std::uint32_t> list_later_incarnations(NodeId node, std::uint32_t epoch) const;

 private:
  struct Writer {
    std::uint32_t incarnation_number = 0;
    std::string address;
  };
  struct NodeWriters {
    std::uint64_t version = 0;  // Each change raises it.
    std::uint32_t fenced_number = 0;
    std::vector<Writer> writers;  // It omits those that are known to be blocklisted.
  };

  NodeWriters read_writers(NodeId node) const;
  // Stores the result of `change` unless that returns false. Returns the object's new content.
  NodeWriters update_writers(NodeId node, const std::function<bool(NodeWriters&)>& change) const;

  const CephConnection& connection_;
  const std::string image_id_;
};

}  // namespace interlock::rbd
