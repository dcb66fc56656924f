#include "rbd/writer_registry.hpp"

#include <fmt/core.h>

#include "protocol/codec.hpp"

namespace interlock::rbd {
namespace {

constexpr std::size_t kMaxObjectSize = 256 * 1024;
// A failed comparison returns this, less the offset of the mismatch.
constexpr int kFirstMismatchResult = -4095;

using WriteOperation = std::unique_ptr<void, decltype(&rados_release_write_op)>;

}  // namespace

std::string WriterRegistry::get_object_name(NodeId node) const {
  return fmt::format("interlock_writers.{}.{}", image_id_, node);
}

WriterRegistry::NodeWriters WriterRegistry::read_writers(NodeId node) const {
  return update_writers(node, [](NodeWriters& /*content*/) { return false; });
}

std::vector<MemberId> WriterRegistry::list_writers(NodeId node) const {
  std::vector<MemberId> members;
  for (const Writer& writer : read_writers(node).writers) {
    members.push_back(make_member_id(node, writer.incarnation_number));
  }
  return members;
}

std::vector<std::uint32_t> WriterRegistry::list_later_incarnations(NodeId node,
                                                                   std::uint32_t epoch) const {
  const NodeWriters content = read_writers(node);
  std::vector<std::uint32_t> numbers{std::max(content.fenced_number, epoch)};
  for (const Writer& writer : content.writers) {
    if (writer.incarnation_number > epoch) {
      numbers.push_back(writer.incarnation_number);
    }
  }
  return numbers;
}

WriterRegistry::NodeWriters WriterRegistry::update_writers(
    NodeId node, const std::function<bool(NodeWriters&)>& change) const {
  const std::string name = get_object_name(node);
  while (true) {
    std::string bytes(kMaxObjectSize, '\0');
    const int size =
        rados_read(connection_.get_pool(), name.c_str(), bytes.data(), bytes.size(), 0);
    const bool is_new = size == -ENOENT;
    bytes.resize(is_new ? 0 : require_success(size, "read the writers' addresses"));
    NodeWriters content = is_new ? NodeWriters() : decode<NodeWriters>(bytes);
    if (!change(content)) {
      return content;
    }
    const WriteOperation operation(rados_create_write_op(), rados_release_write_op);
    if (is_new) {
      rados_write_op_create(operation.get(), LIBRADOS_CREATE_EXCLUSIVE, nullptr);
    } else {
      rados_write_op_cmpext(operation.get(), bytes.data(), bytes.size(), 0, nullptr);
    }
    ++content.version;
    const std::string new_bytes = encode(content);
    rados_write_op_write_full(operation.get(), new_bytes.data(), new_bytes.size());
    // A fence must succeed on a full pool too, and the objects of an image are few and small.
    const int result = rados_write_op_operate(operation.get(), connection_.get_pool(), name.c_str(),
                                              nullptr, LIBRADOS_OPERATION_FULL_FORCE);
    if (result != -EEXIST && result > kFirstMismatchResult) {
      require_success(result, "write the writers' addresses");
      return content;
    }
  }
}

bool WriterRegistry::try_register_writer(MemberId member) const {
  const std::uint32_t number = get_incarnation_number(member);
  const NodeWriters result = update_writers(get_node(member), [&](NodeWriters& content) {
    content.writers.push_back({number, connection_.get_address()});
    return number > content.fenced_number;
  });
  connection_.run_map_barrier();
  return number > result.fenced_number;
}

void WriterRegistry::fence_writer(MemberId target) const {
  const std::uint32_t number = get_incarnation_number(target);
  const auto is_target = [number](const Writer& writer) {
    return writer.incarnation_number <= number;
  };
  const NodeWriters fenced = update_writers(get_node(target), [number](NodeWriters& content) {
    return number > std::exchange(content.fenced_number, std::max(content.fenced_number, number));
  });
  for (const Writer& writer : fenced.writers) {
    if (is_target(writer)) {
      connection_.add_to_blocklist(writer.address);
    }
  }
  if (std::ranges::any_of(fenced.writers, is_target)) {
    update_writers(get_node(target), [&](NodeWriters& content) {
      return std::erase_if(content.writers, is_target) != 0;
    });
  }
  // Also if another member has added the addresses.
  connection_.run_map_barrier();
}

}  // namespace interlock::rbd
