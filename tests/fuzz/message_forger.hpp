// Builds well-formed peer messages from a fuzzer's input.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <vector>

#include "engine/testing/engine_messages.hpp"
#include "fuzzer.hpp"
#include "stepped_cluster.hpp"

namespace interlock::fuzz {

// With `@N/`, node N is the directory node. The last three are of invalid or maximal size.
inline std::string_view take_name(Input& input) {
  static const auto kNames = std::to_array<std::string>(
      {"@0/row", "@1/row", "@2/row", "@0/table", "@1/table", "@2/table", "@0/new", "@1/new",
       "@2/new", "plain", "", std::string(kMaxNameSize, 'n'), std::string(kMaxNameSize + 1, 'n')});
  return kNames[input.take_index(kNames.size())];
}

// Most fields get a value that is live at the receiver (its epoch, a member, a lock, a name) or a
// small number, so that a message passes the first checks of its handler.
class MessageForger {
 public:
  static constexpr std::size_t kTypeCount = boost::mp11::mp_size<EngineMessages>::value;

  MessageForger(Input& input, const View& view, const std::vector<LockId>& locks)
      : input_(input), view_(view), locks_(locks) {}

  std::string forge_message() {
    return boost::mp11::mp_with_index<kTypeCount>(input_.take_index(kTypeCount), [&](auto index) {
      boost::mp11::mp_at<EngineMessages, decltype(index)> message;
      this->fill_field(message);
      return frame_message(message);
    });
  }

  // If `bytes` is a message of the type at `type_index`, replaces some fields and returns true.
  bool alter_message(std::size_t type_index, std::string& bytes) {
    return boost::mp11::mp_with_index<kTypeCount>(type_index, [&](auto index) {
      using Message = boost::mp11::mp_at<EngineMessages, decltype(index)>;
      if (bytes.empty() || static_cast<MessageType>(bytes[0]) != Message::kType) {
        return false;
      }
      try {
        auto message = decode<Message>(std::string_view(bytes).substr(kMessageHeaderSize));
        this->alter_field(message);
        bytes = frame_message(message);
      } catch (const ProtocolError&) {
        // An earlier action has damaged it already.
      }
      return true;
    });
  }

 private:
  std::uint64_t take_number() {
    const std::uint32_t choice = input_.take_index(64);
    if (choice >= 62) {
      return choice == 62 ? UINT64_MAX : input_.take_integer<std::uint64_t>();
    }
    return choice < 24 ? view_.epoch : choice - 24;
  }

  template <typename Type>
  void fill_field(Type& value) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_same_v<Type, bool>) {
      value = input_.take_flag();
    } else if constexpr (std::is_same_v<Type, Mode>) {
      value = input_.take_mode();
    } else if constexpr (std::is_same_v<Type, MemberId>) {
      value = view_.members[input_.take_index(SteppedCluster::kNodeCount + 1)];
    } else if constexpr (std::is_same_v<Type, LockId>) {
      value = locks_[input_.take_index(locks_.size())];
    } else if constexpr (codec_detail::Text<Type>) {
      value = take_name(input_);
    } else if constexpr (std::is_same_v<Type, RangeView> || std::is_same_v<Type, EncodedRange>) {
      constexpr std::array<std::string_view, 6> kRanges{"", "", "\1ac", "\1b", "\1cd", "\1ba"};
      value = Type(RangeView(kRanges[input_.take_index(kRanges.size())]));
    } else if constexpr (std::is_same_v<Type, KeyRange>) {
      value = input_.take_flag() ? KeyRange{"a", "c"} : KeyRange();
    } else if constexpr (std::is_same_v<Type, WallTime> || std::is_same_v<Type, Duration>) {
      value = Type(Duration(take_number()));
    } else if constexpr (std::is_integral_v<Type> || std::is_same_v<Type, TransactionHandle>) {
      value = static_cast<Type>(take_number());
    } else if constexpr (std::is_enum_v<Type>) {
      value = static_cast<Type>(input_.take_index(12));  // Some are out of range.
    } else if constexpr (kIsInstance<Type, std::optional>) {
      if (input_.take_flag()) {
        fill_field(value.emplace());
      }
    } else if constexpr (kIsInstance<Type, std::vector>) {
      value.resize(input_.take_index(5));
      for (auto& element : value) {
        fill_field(element);
      }
      // A long list finds answers that would exceed kMaxPayloadSize.
      if (value.size() == 1 && input_.take_index(8) == 7) {
        const auto element = value.front();
        value.resize(kMaxPayloadSize / 2 / encode(element).size() >> input_.take_index(8), element);
      }
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill_field(field); });
    }
  }

  template <typename Type>
  void alter_field(Type& value) {
    if constexpr (codec_detail::kIsInstance<Type, std::vector>) {
      if (!value.empty()) {
        if (input_.take_flag()) {
          value.push_back(value.front());
        }
        alter_field(value[input_.take_index(std::min<std::size_t>(value.size(), 256))]);
      }
    }
    if constexpr (std::is_aggregate_v<Type> && !std::is_same_v<Type, KeyRange>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->alter_field(field); });
    } else if (input_.take_index(6) == 5) {
      value = {};
      fill_field(value);
    }
  }

  Input& input_;
  const View& view_;
  const std::vector<LockId>& locks_;  // From 1 to 256 elements.
};

}  // namespace interlock::fuzz
