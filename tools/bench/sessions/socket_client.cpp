#include <hiredis/hiredis.h>

#include <boost/container/static_vector.hpp>

#include "bench/failure.hpp"
#include "bench/parsing.hpp"
#include "bench/sessions/blocking_client.hpp"

namespace interlock::bench {
namespace {

StatusCode parse_error(std::string_view error) {
  const std::string_view word = error.substr(0, error.find(' '));
  for (const StatusCode code :
       {StatusCode::conflict, StatusCode::deadlock, StatusCode::cancelled, StatusCode::fenced}) {
    if (matches_keyword(word, get_status_code_name(code))) {
      return code;
    }
  }
  if (word == "TRYAGAIN") {
    return StatusCode::retryable;
  }
  throw Failure("the node's socket answered " + quote_text(error));
}

class SocketClient final : public BlockingClient {
 public:
  explicit SocketClient(const std::filesystem::path& socket_file)
      : context_(redisConnectUnix(socket_file.c_str()), redisFree) {
    if (run_command({"SESSION.BEGIN", "DEDICATED"}) != StatusCode::ok) {
      throw Failure("the node accepts no more connections");
    }
  }

  StatusCode begin_transaction() override {
    has_transaction_ = true;
    return StatusCode::ok;
  }
  StatusCode acquire_lock(std::string_view name, Mode mode, bool no_wait, LockId& lock) override {
    const StatusCode status =
        run_command({"LOCK", name, get_mode_name(mode), no_wait ? "NOWAIT" : "",
                     has_transaction_ ? "" : "NOTXN"});
    lock = status == StatusCode::ok ? LockId{integer_reply_} : LockId::none;
    return status;
  }
  StatusCode convert_lock(LockId lock, Mode mode) override {
    return run_command({"CONVERT", format_lock(lock), get_mode_name(mode)});
  }
  StatusCode release_lock(LockId lock) override {
    return run_command({"UNLOCK", format_lock(lock)});
  }
  StatusCode release_all() override {
    has_transaction_ = false;
    return run_command({"UNLOCKALL"});
  }

 private:
  static std::string format_lock(LockId lock) {
    return std::to_string(static_cast<std::uint64_t>(lock));
  }

  // Omits empty arguments.
  StatusCode run_command(std::initializer_list<std::string_view> arguments) {
    constexpr std::size_t kMaxArgumentCount = 5;
    boost::container::static_vector<const char*, kMaxArgumentCount> pointers;
    boost::container::static_vector<std::size_t, kMaxArgumentCount> sizes;
    for (const std::string_view argument : arguments) {
      if (!argument.empty()) {
        pointers.push_back(argument.data());
        sizes.push_back(argument.size());
      }
    }
    const std::unique_ptr<redisReply, decltype(&freeReplyObject)> reply(
        static_cast<redisReply*>(redisCommandArgv(context_.get(), static_cast<int>(sizes.size()),
                                                  pointers.data(), sizes.data())),
        freeReplyObject);
    if (!reply) {
      throw Failure(fmt::format("the connection to the node failed: {}", context_->errstr));
    }
    integer_reply_ = reply->integer;
    return reply->type == REDIS_REPLY_ERROR ? parse_error({reply->str, reply->len})
                                            : StatusCode::ok;
  }

  std::unique_ptr<redisContext, decltype(&redisFree)> context_;
  std::uint64_t integer_reply_ = 0;
  bool has_transaction_ = false;
};

}  // namespace

std::unique_ptr<BlockingClient> make_socket_client(const std::filesystem::path& socket_file) {
  return std::make_unique<SocketClient>(socket_file);
}

}  // namespace interlock::bench
