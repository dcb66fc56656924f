#include "simulator/checks/checker.hpp"

namespace interlock::simulator {
namespace {

class TokenChecker : public Checker {
 public:
  using Checker::Checker;

  void handle_token(const Lock& lock, const Request& request, FencingToken token) override {
    FencingToken& lock_token = get_or_create(lock_tokens_, lock.index);
    FencingToken& resource_token = get_or_create(resource_tokens_, lock.resource->index);
    if (!is_writer_mode(request.mode) || request.kind == RequestKind::down_conversion) {
      const FencingToken expected = is_writer_mode(request.mode) ? lock_token : 0;
      if (token != expected) {
        throw Violation("token", "{} got fencing_token={:#x}, expected {:#x}", format_lock(lock),
                        token, expected);
      }
      return;
    }
    if (token <= resource_token || token > INT64_MAX) {
      throw Violation("token", "{} got fencing_token={:#x} after {:#x}", format_lock(lock), token,
                      resource_token);
    }
    lock_token = resource_token = token;
  }

 private:
  // The latest ones, by index.
  std::vector<FencingToken> lock_tokens_;
  std::vector<FencingToken> resource_tokens_;
};

}  // namespace

std::unique_ptr<Checker> make_token_checker(const Model& model) {
  return std::make_unique<TokenChecker>(model);
}

}  // namespace interlock::simulator
