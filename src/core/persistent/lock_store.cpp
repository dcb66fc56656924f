#include "persistent/lock_store.hpp"

#include "protocol/codec.hpp"
#include "protocol/lockspace_table.hpp"

namespace interlock {
namespace {

// A record is a sequence of operations, each after its code. These structs and those that they
// contain are a stored format.
struct EncodedLockState {
  MemberId holder;
  MemberId predecessor;
  Mode mode;
  bool is_orphan;
  // Bit 0 is is_unconfirmed, bits 1 and 2 are release_effect, and bit 3 is is_on_page.
  std::uint8_t adoption_bits;
  MemberId overlapping_member;
};
struct PutGroupOperation {
  static constexpr std::uint8_t kCode = 1;
  StoredGroup group;
};
// During a replay, the group can have locks of a later life. It then stays.
struct EraseGroupOperation {
  static constexpr std::uint8_t kCode = 2;
  StoredId group;
};
// For the later operations of the record.
struct SelectGroupOperation {
  static constexpr std::uint8_t kCode = 3;
  StoredId group;
};
struct PutLockOperation {
  static constexpr std::uint8_t kCode = 4;
  StoredId lock;
  EncodedLockState state;
  std::string_view name;
};
// The same for a range lock, which only protocol 8 has.
struct PutRangeLockOperation {
  static constexpr std::uint8_t kCode = 9;
  PutLockOperation lock;
  RangeView range;
};
// The next three ignore an unknown lock, which has ended before the checkpoint reached it.
struct SetStateOperation {
  static constexpr std::uint8_t kCode = 5;
  StoredId lock;
  EncodedLockState state;
};
struct SetGroupOperation {
  static constexpr std::uint8_t kCode = 6;
  StoredId lock;
};
struct EraseLockOperation {
  static constexpr std::uint8_t kCode = 7;
  StoredId lock;
};
struct SetRequestOperation {
  static constexpr std::uint8_t kCode = 8;
  StoredId request;
};

constexpr std::uint64_t kMaxStoredNumber = (std::uint64_t{1} << 56) - 1;
// Upper bounds of the bytes in a checkpoint, without texts. They include a record's size prefix.
constexpr std::uint64_t kStoredLockSize = 47;
constexpr std::uint64_t kStoredGroupSize = 37;
constexpr std::uint64_t kStoredRequestsSize = kLogRecordOverhead + kMaxNodeCount * 13;
// A checkpoint's record has the items of so many pool slots, and a slice at most so many records.
constexpr std::uint32_t kSlotsPerCheckpointRecord = 64;
constexpr int kMaxRecordsPerCheckpointSlice = 64;

template <typename Operation>
Operation read_operation(Decoder& decoder) {
  Operation operation;
  decoder.read(operation);
  return operation;
}

constexpr int kIsOnPageBit = 8;

EncodedLockState encode_state(const StoredLockState& state) {
  const int adoption_bits = (static_cast<int>(state.release_effect) << 1) |
                            (state.is_unconfirmed ? 1 : 0) | (state.is_on_page ? kIsOnPageBit : 0);
  return {state.holder,
          state.predecessor,
          state.mode,
          state.is_orphan,
          static_cast<std::uint8_t>(adoption_bits),
          state.overlapping_member};
}

StoredLockState decode_state(const EncodedLockState& state) {
  const int release_effect = (state.adoption_bits & ~kIsOnPageBit) >> 1;
  if (release_effect > static_cast<int>(ReleaseEffect::keeps_orphan)) {
    throw ProtocolError("a lock's state has an unknown release effect");
  }
  return {state.holder,
          state.predecessor,
          state.mode,
          state.is_orphan,
          (state.adoption_bits & 1) != 0,
          state.overlapping_member,
          static_cast<ReleaseEffect>(release_effect),
          (state.adoption_bits & kIsOnPageBit) != 0};
}

std::uint64_t compute_stored_size(std::uint64_t lock_count, std::uint64_t group_count,
                                  std::uint64_t text_size) {
  return lock_count * kStoredLockSize + group_count * kStoredGroupSize + text_size;
}

bool is_valid_group(const StoredGroup& group) {
  return group.label.size() <= kMaxLabelSize && group.global_id.size() <= kMaxQualifiedNameSize;
}

bool is_valid_lock(StoredId id, std::string_view name) {
  return id.number <= kMaxStoredNumber && is_valid_qualified_name(name);
}

}  // namespace

void LockStore::RecordEncoder::add_operation(const auto& operation) {
  // The largest is a lock with a name and a range.
  std::array<char, kStoredLockSize + kMaxQualifiedNameSize + 2 + kMaxEncodedRangeSize> buffer;
  buffer[0] = static_cast<char>(operation.kCode);
  std::size_t size = 1;
  encode_value(operation, [&](const void* bytes, std::size_t piece_size) {
    std::memcpy(buffer.data() + size, bytes, piece_size);
    size += piece_size;
  });
  bytes_.append(buffer.data(), size);
}

void LockStore::RecordEncoder::select_group(StoredId group) {
  if (std::exchange(selected_group_, group) != group) {
    add_operation(SelectGroupOperation{group});
  }
}

void LockStore::RecordEncoder::add_lock(const StoredLock& lock, StoredId group) {
  select_group(group);
  const PutLockOperation operation{lock.id, encode_state(lock.state), lock.name};
  lock.range.is_whole() ? add_operation(operation)
                        : add_operation(PutRangeLockOperation{operation, lock.range});
}

void LockStore::RecordEncoder::clear() {
  bytes_.clear();
  selected_group_.reset();
}

LockStore::LockStore(const LogLayout& layout, LogOutbox& outbox) : outbox_(outbox) {
  reader_.emplace(layout, 0, outbox, [this](std::string_view record) { replay_record(record); });
}

void LockStore::handle_reply(MonotonicTime now, LogReply& reply) {
  if (writer_) {
    writer_->handle_reply(now, reply);
  } else {
    reader_->handle_reply(now, reply);
  }
}

void LockStore::run_slice(MonotonicTime now) {
  INTERLOCK_CHECK(unit_.get_bytes().empty(), "{} bytes of changes are not committed",
                  unit_.get_bytes().size());
  if (writer_) {
    if (has_changes()) {
      writer_->run_slice(now);
    }
    return;
  }
  reader_->run_slice(now);
  if (reader_->get_state() == LogReader::State::loaded) {
    finish_loading();
  } else if (reader_->get_status().get_code() == StatusCode::io_error) {
    damage_ = reader_->get_status();
  }
}

MonotonicTime LockStore::get_next_deadline() const {
  if (!writer_) {
    return reader_->get_next_deadline();
  }
  return has_changes() ? writer_->get_next_deadline() : kNever;
}

std::string_view LockStore::get_storage_error() const {
  return writer_ ? writer_->get_storage_error() : reader_->get_storage_error();
}

void LockStore::finish_loading() {
  if (has_empty_or_undefined_group()) {
    damage_ = make_log_damage_error(0, 0, "a group has no lock, or a lock has no group");
    return;
  }
  CheckpointSource& source = *this;
  writer_.emplace(reader_->take_loaded_log(), outbox_, source);
  reader_.reset();
}

bool LockStore::reserve_space(std::size_t lock_count, std::size_t group_count,
                              std::size_t text_size) {
  has_reserved_space_ = true;
  return writer_->reserve_space(compute_stored_size(lock_count, group_count, text_size));
}

Status LockStore::check_capacity(std::size_t lock_count, std::size_t group_count,
                                 std::size_t text_size) const {
  return writer_->check_capacity(compute_stored_size(lock_count, group_count, text_size));
}

std::uint64_t LockStore::get_checkpoint_size() const {
  return compute_stored_size(get_lock_count(), get_group_count(), get_text_size()) +
         kStoredRequestsSize;
}

PoolIndex LockStore::put_group(const StoredGroup& group) {
  INTERLOCK_CHECK(is_valid_group(group), "label_size={} global_id_size={}", group.label.size(),
                  group.global_id.size());
  unit_.add_operation(PutGroupOperation{group});
  const PoolIndex index = find_or_insert_group(group.id);
  define_group(index, group);
  return index;
}

PoolIndex LockStore::create_lock(const StoredLock& lock) {
  INTERLOCK_CHECK(is_valid_lock(lock.id, lock.name) && find_lock(lock.id) == 0,
                  "number={} name_size={}", lock.id.number, lock.name.size());
  unit_.add_lock(lock, get_group(lock.group).id);
  return insert_lock(lock);
}

void LockStore::set_state(PoolIndex lock, const StoredLockState& state) {
  unit_.add_operation(SetStateOperation{get_lock(lock).id, encode_state(state)});
  assign_state(lock, state);
}

void LockStore::set_group(PoolIndex lock, PoolIndex group) {
  const StoredLock previous = get_lock(lock);
  unit_.select_group(get_group(group).id);
  unit_.add_operation(SetGroupOperation{previous.id});
  assign_group(lock, group);
  end_group_if_empty(previous.group);
}

void LockStore::erase_lock(PoolIndex lock) {
  const StoredLock previous = get_lock(lock);
  unit_.add_operation(EraseLockOperation{previous.id});
  remove_lock(lock);
  end_group_if_empty(previous.group);
}

void LockStore::end_group_if_empty(PoolIndex group) {
  if (get_lock_count(group) == 0) {
    unit_.add_operation(EraseGroupOperation{get_group(group).id});
    remove_group(group);
  }
}

std::uint64_t LockStore::get_request_number(MemberId sender) const {
  const StoredId& request = last_requests_[get_node(sender)];
  return request.origin == sender ? request.number : 0;
}

void LockStore::set_request_number(MemberId sender, std::uint64_t number) {
  unit_.add_operation(SetRequestOperation{{sender, number}});
  store_request_number({sender, number});
}

void LockStore::store_request_number(StoredId request) {
  StoredId& last_request = last_requests_[get_node(request.origin)];
  if (request.origin >= last_request.origin) {
    last_request = request;
  }
}

void LockStore::commit_changes() {
  INTERLOCK_CHECK(!has_empty_or_undefined_group(), "a new group has no lock");
  if (!unit_.get_bytes().empty()) {
    writer_->append_record(unit_.get_bytes());
    unit_.clear();
  }
}

void LockStore::begin_checkpoint() {
  group_cursor_ = 0;
  lock_cursor_ = 0;
}

bool LockStore::write_checkpoint_slice(CheckpointSink& sink) {
  RecordEncoder record;
  for (int count = 0; count < kMaxRecordsPerCheckpointSlice && !sink.is_full(); ++count) {
    const bool is_last = !lock_cursor_;
    if (group_cursor_) {
      group_cursor_ = scan_groups(*group_cursor_, kSlotsPerCheckpointRecord, [&](PoolIndex group) {
        record.add_operation(PutGroupOperation{get_group(group)});
      });
    } else if (lock_cursor_) {
      lock_cursor_ = scan_locks(*lock_cursor_, kSlotsPerCheckpointRecord, [&](PoolIndex index) {
        const StoredLock lock = get_lock(index);
        record.add_lock(lock, get_group(lock.group).id);
      });
    } else {
      for (const StoredId& request : last_requests_) {
        record.add_operation(SetRequestOperation{request});
      }
    }
    if (!record.get_bytes().empty()) {
      sink.add_record(record.get_bytes());
      record.clear();
    }
    if (is_last) {
      return true;
    }
  }
  return false;
}

void LockStore::replay_record(std::string_view record) {
  std::optional<StoredId> selected_group;
  const auto get_selected_group = [&] {
    if (!selected_group) {
      throw ProtocolError("a lock precedes the selection of its group");
    }
    return find_or_insert_group(*selected_group);
  };
  for (Decoder decoder(record); !decoder.is_exhausted();) {
    switch (const auto code = read_operation<std::uint8_t>(decoder)) {
      case PutGroupOperation::kCode: {
        const StoredGroup group = read_operation<PutGroupOperation>(decoder).group;
        if (!is_valid_group(group)) {
          throw ProtocolError("a label or a global ID is too long");
        }
        define_group(find_or_insert_group(group.id), group);
        break;
      }
      case EraseGroupOperation::kCode: {
        const PoolIndex group = find_group(read_operation<EraseGroupOperation>(decoder).group);
        if (group != 0 && get_lock_count(group) == 0) {
          remove_group(group);
        }
        break;
      }
      case SelectGroupOperation::kCode:
        selected_group = read_operation<SelectGroupOperation>(decoder).group;
        break;
      case PutLockOperation::kCode:
      case PutRangeLockOperation::kCode: {
        const auto [id, state, name] = read_operation<PutLockOperation>(decoder);
        const RangeView range =
            code == PutLockOperation::kCode ? RangeView() : read_operation<RangeView>(decoder);
        if (!is_valid_lock(id, name)) {
          throw ProtocolError("the ID or the name of a lock is out of range");
        }
        prefetch_slots(id, name, state.mode);
        if (const PoolIndex lock = find_lock(id); lock != 0) {
          remove_lock(lock);
        }
        insert_lock({id, name, get_selected_group(), decode_state(state), range});
        break;
      }
      case SetStateOperation::kCode: {
        const auto [id, state] = read_operation<SetStateOperation>(decoder);
        if (const PoolIndex lock = find_lock(id); lock != 0) {
          assign_state(lock, decode_state(state));
        }
        break;
      }
      case SetGroupOperation::kCode:
        if (const PoolIndex lock = find_lock(read_operation<SetGroupOperation>(decoder).lock)) {
          assign_group(lock, get_selected_group());
        }
        break;
      case EraseLockOperation::kCode:
        if (const PoolIndex lock = find_lock(read_operation<EraseLockOperation>(decoder).lock)) {
          remove_lock(lock);
        }
        break;
      case SetRequestOperation::kCode:
        store_request_number(read_operation<SetRequestOperation>(decoder).request);
        break;
      default:
        throw ProtocolError("an operation has an unknown code");
    }
  }
}

}  // namespace interlock
