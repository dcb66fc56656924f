// The C API's pages and commit numbers.
#include <algorithm>

#include "c_api/conversions.hpp"

using namespace interlock;
using namespace interlock::c_api;

namespace {

// A grant fills the caller's struct long after the call, so both APIs have one layout for it.
constexpr std::size_t kGrantDataOffset = offsetof(interlock_grant_data, page_buffer);
constexpr std::size_t kValueOffset = kGrantDataOffset + offsetof(GrantData, value);
static_assert(sizeof(interlock_grant_data) == kGrantDataOffset + sizeof(GrantData));
static_assert(offsetof(interlock_grant_data, is_value_valid) == kValueOffset);
static_assert(offsetof(interlock_grant_data, value_size) ==
              kValueOffset + offsetof(ValueBlock, size));
static_assert(offsetof(interlock_grant_data, value) == kValueOffset + offsetof(ValueBlock, bytes));
static_assert(offsetof(interlock_grant_data, page_state) ==
              kGrantDataOffset + offsetof(GrantData, page_state));
static_assert(offsetof(interlock_grant_data, page_version) ==
              kGrantDataOffset + offsetof(GrantData, page_version));
static_assert(static_cast<int>(PageState::awaits_recovery) == INTERLOCK_PAGE_AWAITS_RECOVERY);
static_assert(static_cast<int>(EventType::page_written) == INTERLOCK_EVENT_PAGE_WRITTEN);
static_assert(kMaxPageSize == INTERLOCK_MAX_PAGE_SIZE);

}  // namespace

namespace interlock::c_api {

GrantData* convert_grant_data(interlock_grant_data* data) {
  if (data == nullptr) {
    return nullptr;
  }
  check_struct_size(data->size);
  if (data->size < sizeof(*data)) {
    throw std::invalid_argument("grant_data->size is below sizeof(interlock_grant_data)");
  }
  const std::span<std::byte> buffer = make_buffer(data->page_buffer, data->page_buffer_size);
  // Only a grant changes the outputs. They may be uninitialized, so they are copied as bytes.
  constexpr std::size_t kOutputSize = sizeof(interlock_grant_data) - kValueOffset;
  auto* const bytes = reinterpret_cast<std::byte*>(data);
  std::array<std::byte, kOutputSize> outputs{};
  std::copy_n(bytes + kValueOffset, kOutputSize, outputs.begin());
  auto* const grant_data = new (bytes + kGrantDataOffset) GrantData{buffer};
  std::ranges::copy(outputs, bytes + kValueOffset);
  std::fill(bytes + sizeof(*data), bytes + data->size, std::byte{0});  // A later header's outputs.
  return grant_data;
}

const ReleaseData* convert_release_data(const interlock_release_data* data, ReleaseData& storage) {
  if (data == nullptr) {
    return nullptr;
  }
  const interlock_release_data source = read_struct(data);
  if (source.value != nullptr || source.value_size != 0) {
    storage.value = make_text(source.value, source.value_size, "value");
  }
  if (source.page != nullptr || source.page_size != 0) {
    storage.page = {make_bytes(source.page, source.page_size), source.page_version,
                    source.is_page_on_disk};
  }
  return &storage;
}

}  // namespace interlock::c_api

interlock_status interlock_node_read_page(interlock_node* node, interlock_lock_id lock,
                                          interlock_grant_data* data) {
  return run_call([&] {
    return unwrap(node).read_page(LockId{lock}, require_pointer(convert_grant_data(data), "data"));
  });
}

interlock_status interlock_queue_read_page(interlock_queue* queue, interlock_lock_id lock,
                                           interlock_grant_data* data, void* context) {
  return run_call([&] {
    return unwrap(queue).read_page(LockId{lock}, require_pointer(convert_grant_data(data), "data"),
                                   context);
  });
}

interlock_status interlock_node_confirm_page_written(interlock_node* node, const char* name,
                                                     size_t name_size, uint64_t version) {
  return run_call([&] {
    return unwrap(node).confirm_page_written(make_text(name, name_size, "name"), version);
  });
}

interlock_status interlock_node_list_unwritten_pages(interlock_node* node,
                                                     interlock_page_visitor visit, void* context) {
  return run_call([&] {
    require_pointer(visit, "visit");
    return store_result(unwrap(node).list_unwritten_pages(),
                        [&](const std::vector<UnwrittenPage>& pages) {
                          for (const UnwrittenPage& page : pages) {
                            visit(page.name.data(), page.name.size(), page.version, context);
                          }
                        });
  });
}

interlock_status interlock_node_get_commit_number(const interlock_node* node, uint64_t* number) {
  return run_call([&] { require_pointer(number, "number") = unwrap(node).get_commit_number(); });
}

interlock_status interlock_node_issue_commit_number(interlock_node* node, uint64_t* number) {
  return run_call([&] {
    uint64_t& output = require_pointer(number, "number");
    return store_result(unwrap(node).issue_commit_number(),
                        [&](CommitNumber value) { output = value; });
  });
}
