// The hello and the byte stream of a peer session, without the cost of TLS handshakes. Whatever the
// peer acknowledges, a session must end, or send whole messages and finish sending.
#include "fuzzer.hpp"
#include "protocol/codec.hpp"
#include "transport/hello.hpp"
#include "transport/session.hpp"

namespace interlock::fuzz {
namespace {

using namespace transport;

constexpr MemberId kSelf = make_member_id(0, 1);
constexpr int kMaxActionCount = 32;

void verify_hello(Input& input) {
  std::string payload = encode(Hello{.cluster_id = "fuzzer", .receiver = kSelf});
  for (std::uint32_t count = input.take_index(4); count != 0; --count) {
    input.edit_bytes(payload);
  }
  const Result<Hello> hello = parse_hello(payload, "fuzzer", kSelf);
  if (!hello.is_ok()) {
    verify_message(hello.get_status().get_message());
  }
}

void send_output(Session& session, MonotonicTime now) {
  for (int empty_count = 0; session.has_output(now);) {
    const Segment segment = session.take_segment();
    verify_framing(segment.payload);
    empty_count += segment.payload.empty() ? 1 : 0;
    INTERLOCK_CHECK(empty_count <= 1, "empty_count={}", empty_count);
  }
}

}  // namespace

void run_input(Input& input) {
  verify_hello(input);
  const TransportTiming timing;
  Session session(timing);
  MonotonicTime now;
  std::uint64_t offset = 0;
  Status status;
  for (int count = 0; count < kMaxActionCount && status.is_ok() && !input.is_exhausted(); ++count) {
    now += std::chrono::milliseconds(input.take_index(256));
    offset += input.take_flag() ? input.take_integer<std::int16_t>() : 0;
    switch (input.take_index(4)) {
      case 0:
        session.append(now, take_message(input));
        break;
      case 1:
        status = session.receive_segment(now, {offset, input.take_bytes(input.take_index(32))});
        break;
      case 2:
        status = session.resume(now, offset);
        break;
      default:
        send_output(session, now);
    }
  }
}

}  // namespace interlock::fuzz
