// The peer: one pipelined SET NX PX per request, and a checked delete per release. Commands are
// formatted in place, and hiredis parses the replies into one reused object, so nothing allocates.
#include <hiredis/hiredis.h>

#include <deque>

#include "bench/backends/socket_backend.hpp"
#include "bench/backends/valkey_server.hpp"
#include "bench/failure.hpp"
#include "bench/parsing.hpp"
#include "bench/process_usage.hpp"

namespace interlock::bench {
namespace {

struct Reply {
  int type = 0;
  std::int64_t integer = 0;
  std::string error;
};

Reply* begin_reply(const redisReadTask* task) {
  auto* reply = static_cast<Reply*>(task->privdata);
  reply->type = task->type;
  return reply;
}

redisReplyObjectFunctions reply_functions{
    .createString = [](const redisReadTask* task, char* bytes, std::size_t size) -> void* {
      if (task->type == REDIS_REPLY_ERROR) {
        begin_reply(task)->error.assign(bytes, size);
      }
      return begin_reply(task);
    },
    .createArray = [](const redisReadTask* task, auto) -> void* { return begin_reply(task); },
    .createInteger = [](const redisReadTask* task, long long value) -> void* {
      begin_reply(task)->integer = value;
      return begin_reply(task);
    },
    .createNil = [](const redisReadTask* task) -> void* { return begin_reply(task); },
    .freeObject = [](void*) {}};

enum class Command : std::uint8_t { try_lock, lock, release, count_keys };

struct PendingCommand {
  Command command = Command::release;
  LockId lock = LockId::none;
  void* context = nullptr;
  std::string_view name;
};

struct Shard {
  std::unique_ptr<redisReader, decltype(&redisReaderFree)> reader{
      redisReaderCreateWithFunctions(&reply_functions), redisReaderFree};
  std::deque<PendingCommand> pending_commands;
  std::string release_prefix;
};

void append_text(fmt::memory_buffer& output, std::string_view text) {
  output.append(text.data(), text.data() + text.size());
}

void append_bulk_string(fmt::memory_buffer& output, std::string_view text) {
  const fmt::format_int size(text.size());
  output.push_back('$');
  append_text(output, {size.data(), size.size()});
  append_text(output, "\r\n");
  append_text(output, text);
  append_text(output, "\r\n");
}

// The name of a pending request must stay valid until its event.
class ValkeyBackend final : public SocketBackend {
 public:
  ValkeyBackend(const Plan& plan, NodeId node, const std::string& host)
      : SocketBackend(plan, node), server_(plan, node, host), shards_(plan.node_count) {
    const std::string expiry = std::to_string(plan.options.valkey_expiry_ms);
    set_suffix_ = fmt::format("$2\r\nNX\r\n$2\r\nPX\r\n${}\r\n{}\r\n", expiry.size(), expiry);
  }

  std::string get_endpoint() const override { return server_.get_endpoint(); }

  void connect_endpoints(const std::vector<std::string>& endpoints) override {
    for (NodeId node = 0; node < node_count_; ++node) {
      ValkeyConnection connection = connect_valkey(endpoints[node]);
      shards_[node].reader->privdata = &reply_;
      shards_[node].reader->maxbuf = 0;  // Keeps its buffer between reads.
      shards_[node].release_prefix = connection.release_prefix;
      // The server cannot delay its reply, so the command takes the whole delay.
      connections_.add_connection(node, std::move(connection.socket),
                                  node == node_ ? Duration() : added_round_trip_);
    }
  }

  Result<LockId> request_lock(Transaction* /*transaction*/, std::string_view name, Mode /*mode*/,
                              bool no_wait, void* context) override {
    const LockId lock = allocate_lock_id();
    send_command(get_shard(name),
                 {no_wait ? Command::try_lock : Command::lock, lock, context, name});
    return lock;
  }

  Status release_lock(LockId lock, std::string_view name) override {
    send_command(get_shard(name), {Command::release, lock, nullptr, name});
    return {};
  }

  // The key count is the answer to the previous call's DBSIZE.
  BackendUsage get_usage() override {
    append_text(connections_.get_output(node_), "*1\r\n$6\r\nDBSIZE\r\n");
    shards_[node_].pending_commands.push_back({Command::count_keys});
    // Each read stands for one send of a server.
    return {.statistics = {.sent_message_count = message_count_,
                           .lock_count = key_count_,
                           .live_resource_count = key_count_,
                           .sent_packet_count =
                               connections_.get_send_count() + connections_.get_read_count()},
            .server_cpu_time = read_cpu_time(server_.get_pid()),
            .server_resident_size = read_resident_size(server_.get_pid())};
  }

 private:
  void send_command(NodeId node, const PendingCommand& pending) {
    fmt::memory_buffer& output = connections_.get_output(node);
    const bool is_release = pending.command == Command::release;
    const fmt::format_int token(static_cast<std::uint64_t>(pending.lock));
    append_text(output, is_release ? std::string_view(shards_[node].release_prefix)
                                   : "*6\r\n$3\r\nSET\r\n");
    append_bulk_string(output, pending.name);
    append_bulk_string(output, {token.data(), token.size()});
    if (!is_release) {
      append_text(output, set_suffix_);
    }
    shards_[node].pending_commands.push_back(pending);
    message_count_ += 2;  // The command and its reply.
  }

  void receive_bytes(NodeId node, std::string_view bytes) override {
    Shard& shard = shards_[node];
    if (bytes.empty()) {
      // After the last transaction, the servers stop in any order.
      if (std::any_of(shard.pending_commands.begin(), shard.pending_commands.end(),
                      [](const PendingCommand& each) { return each.context != nullptr; })) {
        throw Failure(fmt::format("the server of node {} closed its connection", node));
      }
      return;
    }
    redisReaderFeed(shard.reader.get(), bytes.data(), bytes.size());
    void* reply = nullptr;
    while (redisReaderGetReply(shard.reader.get(), &reply) == REDIS_OK) {
      if (reply == nullptr) {
        return;
      }
      if (reply_.type == REDIS_REPLY_ERROR || shard.pending_commands.empty()) {
        throw Failure(fmt::format("the server of node {} sent the unexpected reply {}", node,
                                  quote_text(reply_.error)));
      }
      const PendingCommand pending = shard.pending_commands.front();
      shard.pending_commands.pop_front();
      handle_reply(node, pending);
    }
    throw Failure(fmt::format("malformed reply from node {}: {}", node, shard.reader->errstr));
  }

  void handle_reply(NodeId node, const PendingCommand& pending) {
    if (pending.command == Command::count_keys) {
      key_count_ = reply_.integer;
    } else if (reply_.type == REDIS_REPLY_STATUS) {
      complete_request(pending.lock, pending.context, StatusCode::ok);
    } else if (pending.command == Command::try_lock) {
      complete_request(pending.lock, pending.context, StatusCode::conflict);
    } else if (pending.command == Command::lock) {
      send_command(node, pending);  // There is no queue, so a waiter repeats its command.
    }
  }

  ValkeyServer server_;
  std::vector<Shard> shards_;
  std::string set_suffix_;
  Reply reply_;
  std::uint64_t key_count_ = 0;
};

}  // namespace

std::unique_ptr<Backend> make_valkey_backend(const Plan& plan, NodeId node,
                                             const std::string& host) {
  return std::make_unique<ValkeyBackend>(plan, node, host);
}

}  // namespace interlock::bench
