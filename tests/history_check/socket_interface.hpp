// One transaction's calls through the node socket.
#pragma once

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "lock_interface.hpp"

namespace history::recording {

using Command = std::vector<std::string>;

struct Frame {
  char type = '-';
  std::string text = "FENCED the connection is closed";
  std::vector<Frame> elements;

  // A fencing token from 2^53 on is a string of decimal digits.
  uint64_t get_integer() const { return std::stoull(text); }
};

inline Status parse_error(const std::string& text) {
  if (text.starts_with("UNACKNOWLEDGED")) {
    return {StatusCode::unacknowledged, text};
  }
  constexpr std::string_view kCodes[] = {"OK",       "CONFLICT", "TIMEOUT", "CANCELLED",
                                         "DEADLOCK", "TRYAGAIN", "FENCED",  "ERR"};
  const auto code = std::ranges::find_if(
      kCodes, [&](std::string_view prefix) { return text.starts_with(prefix); });
  int cause = int(RetryCause::not_member);
  while (cause > 0 &&
         !text.starts_with("TRYAGAIN " + std::string(get_retry_cause_name(RetryCause(cause))))) {
    --cause;
  }
  return {StatusCode(code - std::begin(kCodes)), text, RetryCause(cause)};
}

inline Status get_reply_status(const Frame& reply) {
  return reply.type == '-' ? parse_error(reply.text) : Status();
}
inline std::string format_lock(LockId lock) { return std::to_string(uint64_t(lock)); }

inline Command make_request(const char* verb, const std::string& target, Mode mode,
                            const RequestOptions& request_options, bool is_async) {
  Command command{verb, target, std::string(get_mode_name(mode))};
  for (const auto& [is_set, option] : {std::pair{request_options.no_wait, "NOWAIT"},
                                       {request_options.notify_blockers, "NOTIFY"},
                                       {request_options.persistent, "PERSISTENT"},
                                       {request_options.fail_if_retained, "FAILRETAINED"},
                                       {request_options.adopt_orphan, "ADOPT"},
                                       {is_async, "ASYNC"}}) {
    if (is_set) {
      command.push_back(option);
    }
  }
  if (request_options.timeout) {
    command.insert(command.end(), {"TIMEOUT", std::to_string(*request_options.timeout / 1ms)});
  }
  return command;
}

// A closed connection answers every command with FENCED.
class SocketInterface : public LockInterface {
 public:
  // The attached handle of `session` proves to which incarnation the connection belongs.
  explicit SocketInterface(Session& session)
      : recorder_(session.recorder), socket_(socket(AF_UNIX, SOCK_STREAM, 0)) {
    sockaddr_un address{AF_UNIX};
    options.path.copy(address.sun_path, sizeof address.sun_path - 1);
    is_open_ = connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
    execute_command({"HELLO", "3"});
    execute_command({"CLIENT", "CAUSES"});
    execute_command({"SESSION.BEGIN", "DEDICATED"});
    if (execute_command({"TXN.ID"}).type == '-' || !session.node.create_queue().is_ok()) {
      is_open_ = false;
    }
  }
  ~SocketInterface() override { close(socket_); }

  // A node that leaves refuses new connections while it still serves the open ones.
  bool is_fenced() const override { return !is_open_ || has_fenced_reply_; }

  void send_commands(const std::vector<Command>& commands) {
    std::string bytes;
    for (const Command& command : commands) {
      bytes += "*" + std::to_string(command.size()) + "\r\n";
      for (const std::string& argument : command) {
        bytes += "$" + std::to_string(argument.size()) + "\r\n" + argument + "\r\n";
      }
    }
    is_open_ = is_open_ &&
               send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL) == ssize_t(bytes.size());
  }
  Frame read_reply() {
    for (;;) {
      Frame frame = read_frame();
      if (frame.type != '>') {
        if (has_incarnation_ended()) {
          close_connection();
          return {};
        }
        has_fenced_reply_ |= get_reply_status(frame).get_code() == StatusCode::fenced;
        return frame;
      }
      store_push(frame);
    }
  }
  Frame execute_command(const Command& command) {
    send_commands({command});
    return read_reply();
  }

  Result<TransactionId> begin_transaction(std::optional<TransactionId>,
                                          uint32_t victim_cost) override {
    const int64_t call_ns = get_time_ns();
    send_commands({{"LEASE"}, {"TXN.COST", std::to_string(victim_cost)}, {"TXN.BEGIN"}});
    if (const Frame lease = read_reply(); lease.type == ':' && lease.get_integer() > 0) {
      const int64_t lease_end_ns = call_ns + lease.get_integer() * kMillisecondNs;
      for (int64_t end_ns = recorder_.header->lease_end_ns;
           end_ns < lease_end_ns &&
           !recorder_.header->lease_end_ns.compare_exchange_weak(end_ns, lease_end_ns);) {
      }
    }
    read_reply();
    const Frame reply = read_reply();
    return reply.type == '-' ? Result<TransactionId>(get_reply_status(reply))
                             : *parse_transaction_id(reply.text);
  }
  Result<LockId> request_lock(const std::string& name, Mode mode,
                              const RequestOptions& request_options, void* context) override {
    return get_integer<LockId>(make_request("LOCK", name, mode, request_options, context));
  }
  Result<HoldResult> request_at_least(const std::string& name, Mode mode,
                                      const RequestOptions& request_options,
                                      void* context) override {
    const Frame reply =
        execute_command(make_request("LOCK.ATLEAST", name, mode, request_options, context));
    if (reply.type == '-') {
      return get_reply_status(reply);
    }
    return HoldResult{LockId(reply.elements.at(0).get_integer()),
                      parse_mode(reply.elements.at(1).text)};
  }
  Status request_conversion(LockId lock, Mode mode, const RequestOptions& request_options,
                            void* context) override {
    return get_reply_status(execute_command(
        make_request("CONVERT", format_lock(lock), mode, request_options, context)));
  }
  size_t poll_events(std::span<Event> events, std::chrono::microseconds timeout) override {
    for (pollfd descriptor{socket_, POLLIN}; is_open_;) {
      const timespec interval{0, events_.empty() ? timeout.count() * 1000 : 0};
      if (input_.empty() && ppoll(&descriptor, 1, &interval, nullptr) != 1) {
        break;
      }
      const Frame frame = read_frame();
      if (is_open_) {
        recorder_.record_model_check(kEventOrder, frame.type == '>', 0, 0);
      }
      if (frame.type == '>') {
        store_push(frame);
      }
    }
    if (has_incarnation_ended()) {
      close_connection();
    }
    if (!is_open_) {
      events_.push_back({.type = EventType::fenced});
    }
    size_t count = 0;
    for (; count < events.size() && !events_.empty(); events_.pop_front()) {
      events[count++] = events_.front();
    }
    return count;
  }
  Result<bool> cancel_request(LockId lock) override {
    return get_integer<bool>({"CANCEL", format_lock(lock)});
  }
  Status release_lock(LockId lock, const ReleaseOptions& release_options) override {
    return get_reply_status(execute_release({"UNLOCK", format_lock(lock)}, release_options));
  }
  Status end_transaction(const ReleaseOptions& release_options) override {
    return get_reply_status(
        execute_release({get_time_ns() / 1000 % 2 ? "TXN.END" : "UNLOCKALL"}, release_options));
  }
  Result<Savepoint> create_savepoint() override {
    return get_integer<Savepoint>({"TXN.SAVEPOINT"});
  }
  Status roll_back_to(Savepoint savepoint, const ReleaseOptions& release_options) override {
    rollback_reply =
        execute_release({"TXN.ROLLBACK", std::to_string(uint64_t(savepoint))}, release_options);
    return get_reply_status(rollback_reply);
  }
  Result<ValueBlock> get_value(LockId lock) override {
    const Frame reply = execute_command({"VALUE.GET", format_lock(lock)});
    if (reply.type == '-') {
      return get_reply_status(reply);
    }
    ValueBlock value{.is_valid = reply.type == '$'};
    value.size = reply.text.copy(value.bytes.data(), value.bytes.size());
    return value;
  }
  Status set_value(LockId lock, std::string_view bytes) override {
    return get_reply_status(execute_command({"VALUE.SET", format_lock(lock), std::string(bytes)}));
  }
  Result<FencingToken> get_token(LockId lock) override {
    return get_integer<FencingToken>({"LOCK.TOKEN", format_lock(lock)});
  }
  Result<std::vector<LockDetails>> query_resource(const std::string& name) override {
    const Frame reply = execute_command({"LOCK.QUERY", name});
    if (reply.type == '-') {
      return get_reply_status(reply);
    }
    std::vector<LockDetails> locks;
    for (const Frame& map : reply.elements) {
      LockDetails& details = locks.emplace_back();
      for (size_t index = 0; index < map.elements.size(); index += 2) {
        const std::string &key = map.elements[index].text, &text = map.elements[index + 1].text;
        if (key == "transaction") {
          details.transaction = parse_transaction_id(text).value_or(TransactionId());
        }
        if (key == "node") {
          details.owner.node = std::stoi(text);
        }
        if (key == "held_mode") {
          details.held_mode = parse_mode(text);
        }
        if (key == "requested_mode") {
          details.requested_mode = parse_mode(text);
        }
        if (key == "is_orphan") {
          details.is_orphan = text == "1" || text == "t";
        }
        if (key == "is_persistent") {
          details.is_persistent = text == "1" || text == "t";
        }
      }
    }
    return locks;
  }

  Frame rollback_reply;

 private:
  template <typename Value>
  Result<Value> get_integer(const Command& command) {
    const Frame reply = execute_command(command);
    return reply.type == '-' ? Result<Value>(get_reply_status(reply))
                             : Result<Value>(Value(reply.get_integer()));
  }
  Frame execute_release(Command command, const ReleaseOptions& release_options) {
    if (release_options.invalidate_value) {
      command.push_back("INVALIDATE");
    }
    if (release_options.orphan) {
      command.push_back("ORPHAN");
    }
    return execute_command(command);
  }
  // A connection without a lock continues in the next incarnation, which has another history.
  bool has_incarnation_ended() const {
    return !recorder_.node.is_lease_valid() &&
           recorder_.node.get_status().state != NodeState::member;
  }
  void close_connection() {
    shutdown(socket_, SHUT_RDWR);
    is_open_ = false;
    input_.clear();
    events_.clear();
  }
  bool receive_bytes() {
    char buffer[4096];
    const ssize_t size = is_open_ ? recv(socket_, buffer, sizeof buffer, 0) : 0;
    if (size > 0) {
      input_.append(buffer, size);
    }
    return is_open_ = size > 0 || (size < 0 && errno == EINTR);
  }
  Frame read_frame() {
    size_t end;
    while ((end = input_.find("\r\n")) == std::string::npos) {
      if (!receive_bytes()) {
        return {};
      }
    }
    Frame frame{input_[0], input_.substr(1, end - 1)};
    input_.erase(0, end + 2);
    if (frame.type == '$' || frame.type == '=') {
      const size_t size = frame.get_integer();
      while (input_.size() < size + 2) {
        if (!receive_bytes()) {
          return {};
        }
      }
      frame.text = input_.substr(0, size);
      input_.erase(0, size + 2);
    } else if (frame.type == '*' || frame.type == '>' || frame.type == '%') {
      for (size_t count = frame.get_integer() * (frame.type == '%' ? 2 : 1); count > 0; --count) {
        frame.elements.push_back(read_frame());
      }
      if (!is_open_) {
        return {};
      }
    }
    return frame;
  }
  void store_push(const Frame& push) {
    const std::string& kind = push.elements.at(0).text;
    if (kind == "fenced" || kind == "terminated") {
      has_fenced_reply_ = true;
      return events_.push_back({.type = EventType::fenced});
    }
    Event event{.type = kind == "queued"     ? EventType::queued
                        : kind == "granted"  ? EventType::granted
                        : kind == "blocking" ? EventType::blocking
                                             : EventType::failed,
                .mode = parse_mode(push.elements.at(2).text).value_or(Mode::NL),
                .lock = LockId(push.elements.at(1).get_integer())};
    if (event.type == EventType::failed) {
      const Status status = parse_error(push.elements[2].text + " " + push.elements.back().text);
      event.status = status.get_code();
      event.retry_cause = status.get_retry_cause();
    }
    events_.push_back(event);
  }

  Recorder& recorder_;
  int socket_;
  bool is_open_;
  bool has_fenced_reply_ = false;
  std::string input_;
  std::deque<Event> events_;
};

}  // namespace history::recording
