#include "dispatch/grant_data_table.hpp"

namespace interlock::detail {
namespace {

DataSlot& map_slot(ClientState& client, std::uint32_t index) {
  if (index < kDataSlotsPerBlock) {
    throw SessionError("an operation names no data slot");
  }
  return client.channel->map_block<DataSlotBlock>(index /
                                                  kDataSlotsPerBlock)[index % kDataSlotsPerBlock];
}

}  // namespace

MappedDataSlot::MappedDataSlot(ClientState& client, const Operation& operation)
    : slot(map_slot(client, std::bit_cast<DataSlotAddress>(operation.transaction).slot_index)) {
  const std::uint32_t block = std::bit_cast<DataSlotAddress>(operation.transaction).page_block;
  if (operation.size > (block != 0 ? kMaxPageSize : 0)) {
    throw SessionError("the page of an operation is not inside a block");
  }
  page = {&client.channel->map_block<std::byte>(block), operation.size};
}

GrantDataTable::GrantDataTable(Engine& engine, PortTable& ports, const MonotonicTime& now)
    : engine_(engine), ports_(ports), now_(now) {
  ports.set_event_filter(std::bind_front(&GrantDataTable::try_hold_event, this));
}

GrantDataTable::Requests::iterator GrantDataTable::insert_request(ClientState& client,
                                                                  const Operation& operation) {
  const MappedDataSlot output(client, operation);
  output.slot.value = {};
  remove_request(operation);
  ++ports_.find_port(operation.port)->filtered_request_count;
  const Request request{client, operation.lock, output,
                        std::bit_cast<MonotonicTime>(operation.argument), ++last_number_};
  return requests_.emplace(Key{operation.port, operation.context}, request).first;
}

void GrantDataTable::add_request(ClientState& client, const Operation& operation) {
  insert_request(client, operation);
}

Status GrantDataTable::read_page(ClientState& client, const Operation& operation, LockId lock) {
  const auto entry = insert_request(client, operation);
  entry->second.events.push_back(
      {.type = EventType::page_read, .context = decode_context(operation.context)});
  Status status = start_read(entry, lock);
  if (!status.is_ok()) {
    entry->second.events.clear();
    finish_request(entry, {});
  }
  return status;
}

void GrantDataTable::remove_request(const Operation& operation) {
  if (const auto entry = requests_.find({operation.port, operation.context});
      entry != requests_.end()) {
    finish_request(entry, {});
  }
}

bool GrantDataTable::try_hold_event(Port& port, const Event& event) {
  if (event.type == EventType::blocking) {
    const auto held = held_grants_.find(get_lock_key(port.owner, static_cast<Handle>(event.lock)));
    const bool is_held = held != held_grants_.end() && held->second->first.first == port.id;
    if (is_held) {
      held->second->second.events.push_back(event);
    }
    return is_held;
  }
  const auto entry = event.type == EventType::granted || event.type == EventType::failed
                         ? requests_.find({port.id, encode_context(event.context)})
                         : requests_.end();
  if (entry == requests_.end() || !entry->second.events.empty()) {
    return false;
  }
  Request& request = entry->second;
  void* const lock_key = get_lock_key(request.client, request.lock);
  deliver_grant_without_page(BindingKey::decode(lock_key));
  if (event.type == EventType::failed ||
      request.client.find_binding(request.lock, BindingType::lock) == nullptr) {
    finish_request(entry, {});
    return false;
  }
  request.events.push_back(event);
  held_grants_.emplace(lock_key, entry);
  new_grants_.push_back(lock_key);
  return true;
}

void GrantDataTable::process_new_grants() {
  for (void* const lock_key : std::exchange(new_grants_, {})) {
    const auto held = held_grants_.find(lock_key);
    if (held == held_grants_.end()) {
      continue;
    }
    const auto entry = held->second;
    Request& request = entry->second;
    const HandleBinding* const binding =
        request.client.find_binding(request.lock, BindingType::lock);
    if (!start_read(entry, binding != nullptr ? binding->get_lock(engine_) : LockId::none)
             .is_ok()) {
      finish_request(entry, {});
    }
  }
}

Status GrantDataTable::start_read(Requests::iterator entry, LockId lock) {
  const Request& request = entry->second;
  const Result<ValueBlock> value = engine_.get_value(lock);
  if (!value.is_ok()) {
    return value.get_status();
  }
  request.output.slot.value = *value;
  if (request.output.page.empty()) {
    finish_request(entry, {});
    return {};
  }
  return engine_.read_page(
      lock, std::max(request.deadline, now_ + kMinReadTimeout),
      [this, key = entry->first, number = request.number](const PageResult& result) {
        handle_read({key, number, result});
      });
}

void GrantDataTable::handle_read(FinishedRead read) {
  if (read.result.page && (copied_size_ >= kMaxCopiedSizePerRound || !deferred_copies_.empty())) {
    deferred_copies_.push_back(std::move(read));
  } else {
    finish_read(read);
  }
}

void GrantDataTable::finish_read(const FinishedRead& read) {
  copied_size_ += read.result.page ? get_page_memory_size(read.result.page->bytes.size()) : 0;
  if (const auto entry = requests_.find(read.key);
      entry != requests_.end() && entry->second.number == read.number) {
    finish_request(entry, read.result);
  }
}

bool GrantDataTable::run_deferred_copies() {
  for (; !deferred_copies_.empty() && copied_size_ < kMaxCopiedSizePerRound;
       deferred_copies_.pop_front()) {
    finish_read(deferred_copies_.front());
  }
  return true;
}

void GrantDataTable::deliver_grant_without_page(BindingKey lock) {
  if (const auto held = held_grants_.find(lock.encode()); held != held_grants_.end()) {
    finish_request(held->second, {});
  }
}

void GrantDataTable::finish_request(Requests::iterator entry, const PageResult& result) {
  const PortId port = entry->first.first;
  if (const auto held = held_grants_.find(get_lock_key(entry->second.client, entry->second.lock));
      held != held_grants_.end() && held->second == entry) {
    held_grants_.erase(held);
  }
  const Request request = std::move(requests_.extract(entry).mapped());
  const auto [slot, buffer] = request.output;
  const std::string_view bytes = result.page ? result.page->bytes : std::string_view();
  const bool does_page_fit = bytes.size() <= buffer.size();
  if (does_page_fit) {
    std::ranges::copy(std::as_bytes(std::span(bytes)), buffer.begin());
  }
  slot.page_state = does_page_fit ? result.state : PageState::unknown;
  slot.page_size = bytes.size();
  slot.page_version = result.page ? result.page->version : 0;
  slot.is_done = 1;
  --ports_.find_port(port)->filtered_request_count;
  for (const Event& event : request.events) {
    ports_.push_completion(port, {event});
  }
}

void GrantDataTable::remove_port(PortId port) {
  for (auto entry = requests_.lower_bound({port, 0});
       entry != requests_.end() && entry->first.first == port;) {
    finish_request(entry++, {});
  }
}

}  // namespace interlock::detail
