#include "pages/page_service.hpp"

#include "base/status_macros.hpp"
#include "protocol/feature_gate.hpp"
#include "protocol/validation.hpp"

namespace interlock {
namespace {

// The cache may use this part of max_page_memory_mib in addition.
constexpr std::uint64_t kCacheSizeDivisor = 4;

}  // namespace

PageService::PageService(NodeContext& context, Requester& requester, const RequesterLimits& limits)
    : context_(context),
      table_(requester.get_table()),
      locks_(context, requester),
      store_(context, locks_,
             (std::uint64_t{limits.max_page_memory_mib} << 20) / kCacheSizeDivisor) {}

Status PageService::require_pages() const {
  return require_protocol_version(context_.view.protocol_version, kFirstPageProtocolVersion,
                                  "pages");
}

Result<std::string> PageService::attach_page(LockId id, const PageImage& image,
                                             EventTarget target) {
  INTERLOCK_RETURN_IF_ERROR(require_pages());
  INTERLOCK_RETURN_IF_ERROR(validate_page_size(image.bytes.size()));
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (!table_.get_range(lock).is_whole()) {
    return make_lock_error(id, "has a range, and so no page");
  }
  if (!can_write_value(table_[lock].held_mode.value_or(Mode::NL))) {
    return make_lock_error(id, "must hold PW or EX to attach a page");
  }
  std::string name(table_[lock].name.get_view());
  const PageStamp stamp{context_.self, ++last_sequence_};
  auto page = std::make_shared<const Page>(
      Page{stamp, image.version,
           std::string(reinterpret_cast<const char*>(image.bytes.data()), image.bytes.size())});
  table_.stage_value(
      lock, make_stamped_value(stamp, make_value_block(table_.get_latest_value(lock))).get_field());
  if (image.is_on_disk) {
    store_.record_write(name, image.version);
    store_.add_cached_page(name, std::move(page));
  } else {
    store_.add_unwritten_page(name, std::move(page), target);
  }
  push_page(name, locks_.take_waiter(name));
  return name;
}

void PageService::push_page(const std::string& name, MemberId waiter) {
  if (waiter != context_.self && context_.view.contains(waiter)) {
    if (SharedPage page = store_.find_unsent_page(name, get_node(waiter))) {
      sender_.send_page(waiter, 0, name, std::move(page));
    }
  }
}

Status PageService::read_page(LockId id, MonotonicTime deadline, PageCallback callback) {
  INTERLOCK_RETURN_IF_ERROR(require_pages());
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  const Mode mode = table_[lock].held_mode.value_or(Mode::NL);
  if (mode <= Mode::CR) {
    return make_lock_error(id, "must hold a mode above CR to read its page");
  }
  const std::string name(table_[lock].name.get_view());
  table_.record_page_read(lock);
  // A writer's guard follows the read, whose probe it would fail.
  auto finish_read = [this, name, mode, callback = std::move(callback)](const PageResult& result) {
    if (can_write_value(mode)) {
      locks_.prefetch_locks(name);
    }
    callback(result);
  };
  reader_.start_read(name, find_page_stamp(table_.get_latest_value(lock)),
                     std::min(deadline, context_.now + kReadTimeout), std::move(finish_read));
  return {};
}

Status PageService::confirm_page_written(std::string_view name, std::uint64_t version) {
  INTERLOCK_RETURN_IF_ERROR(require_pages());
  context_.outbox.broadcast(context_.view.nodes, PageWrittenMessage{name, version});
  return {};
}

void PageService::handle_message(MemberId sender, const PageRequestMessage& message) {
  const std::string name(message.name);
  SharedPage page = store_.find_page(name, message.stamp);
  sender_.send_page(sender, message.query, name,
                    page ? std::move(page) : store_.find_unwritten_page(name));
}

void PageService::handle_message(MemberId sender, const PageMessage& message) {
  SharedPage page;
  if (message.page) {
    if (const Status status = validate_page_size(message.page->bytes.size()); !status.is_ok()) {
      throw ProtocolError(status.get_message());
    }
    page = std::make_shared<const Page>(
        Page{message.page->stamp, message.page->version, std::string(message.page->bytes)});
  }
  sender_.record_receipt(sender, message);
  reader_.handle_page(sender, message.query, std::string(message.name), page);
}

void PageService::handle_message(MemberId /*sender*/, const PageWrittenMessage& message) {
  store_.record_write(std::string(message.name), message.version);
}

void PageService::handle_message(MemberId /*sender*/, const PageWaiterMessage& message) {
  if (!is_valid_qualified_name(message.name)) {
    throw ProtocolError(fmt::format("a page has a name of {} bytes", message.name.size()));
  }
  const std::string name(message.name);
  message.is_writer ? locks_.set_waiter(name, message.waiter) : push_page(name, message.waiter);
}

void PageService::install_view(const View& previous_view) {
  sender_.install_view(previous_view);
  reader_.install_view(previous_view);
}

void PageService::run_timers() {
  locks_.handle_lock_events();
  locks_.run_timers();
  reader_.run_timers();
}

}  // namespace interlock
