#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

class TokenChecker : public Checker {
 public:
  using Checker::Checker;

  void handle_token(const Lock& lock, const Request& request, FencingToken token) override {
    FencingToken& lock_token = get_or_create(lock_tokens_, lock.index);
    if (!is_writer_mode(request.mode) || request.kind == RequestKind::down_conversion) {
      const FencingToken expected = is_writer_mode(request.mode) ? lock_token : 0;
      if (token != expected) {
        throw Violation("token", "{} got fencing_token={:#x}, expected {:#x}", format_lock(lock),
                        token, expected);
      }
      return;
    }
    auto& range_tokens = get_or_create(resource_tokens_, lock.resource->index);
    FencingToken resource_token = 0;
    for (const auto& [range, range_token] : range_tokens) {
      resource_token =
          std::max(resource_token, have_common_key(range, lock.range) ? range_token : 0);
    }
    if (token <= resource_token || token > INT64_MAX) {
      throw Violation("token", "{} got fencing_token={:#x} after {:#x}", format_lock(lock), token,
                      resource_token);
    }
    lock_token = range_tokens[lock.range] = token;
  }

 private:
  // The latest ones, by index.
  std::vector<FencingToken> lock_tokens_;
  std::vector<std::map<KeyRange, FencingToken>> resource_tokens_;
};

}  // namespace

std::unique_ptr<Checker> make_token_checker(const Model& model) {
  return std::make_unique<TokenChecker>(model);
}

}  // namespace interlock::simulator
