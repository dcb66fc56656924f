// Fixes the bytes of every peer message, operator query and report, and of the membership record.
// With INTERLOCK_UPDATE_TRANSCRIPTS set, rewrites expected_bytes.txt. docs/internals/wire-format.md
// says which differences keep versions compatible.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/mp11/algorithm.hpp>
#include <boost/type_index.hpp>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "message_types.hpp"
#include "transport/hello.hpp"

namespace interlock {
namespace {

using namespace admin;
using namespace deadlock;
using codec_detail::kIsInstance;
using Messages = boost::mp11::mp_list<INTERLOCK_MESSAGE_TYPES>;

std::string read_text(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

std::string read_production_headers() {
  std::set<std::filesystem::path> paths;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(INTERLOCK_SOURCE_DIRECTORY "/src")) {
    if (entry.path().extension() == ".hpp" && entry.path().parent_path().filename() != "testing") {
      paths.insert(entry.path());
    }
  }
  std::string text = read_text(INTERLOCK_SOURCE_DIRECTORY "/include/interlock/types.hpp");
  for (const std::filesystem::path& path : paths) {
    // Other components reuse some names, and the first declaration counts.
    text.insert(path.native().ends_with("messages.hpp") ? 0 : text.size(), read_text(path));
  }
  return text;
}

template <typename Type>
std::string get_type_name() {
  return boost::typeindex::type_id<Type>().pretty_name().substr(sizeof("interlock::") - 1);
}

// The bytes alone would not show that two fields of one type have changed places.
std::string list_field_names(const std::string& headers, const std::string& type_name) {
  const std::size_t name_index = type_name.rfind(':') + 1;
  const std::string scope = name_index == 0 ? "" : "::" + type_name.substr(0, name_index - 2);
  const std::size_t start =
      name_index == 0 ? 0 : headers.find("namespace interlock" + scope + " {");
  const std::size_t index = headers.find("\nstruct " + type_name.substr(name_index) + " {", start);
  std::istringstream lines(headers.substr(index, headers.find("\n};", index) - index));
  std::string names;
  for (std::string line; std::getline(lines, line);) {
    line = line.substr(0, std::min(line.find_first_of("{;"), line.find(" =")));
    if (line.find_first_not_of(' ') == 2 && line.find_first_of("(/}") == line.npos &&
        !line.starts_with("  static") && !line.starts_with("  using")) {
      names += line.substr(line.rfind(' '));
    }
  }
  return names;
}

// Numbers the fields of a value in order, and gives each list one element.
class SampleBuilder {
 public:
  template <typename Type>
  Type make_sample() {
    last_number_ = 0;
    Type value{};
    fill_value(value);
    return value;
  }

  const std::set<std::string>& get_aggregate_names() const { return aggregate_names_; }

 private:
  template <typename Type>
  void fill_value(Type& value) {
    if constexpr (std::is_same_v<Type, Mode>) {
      value = static_cast<Mode>(++last_number_ % 6);
    } else if constexpr (kIsInstance<Type, std::chrono::time_point>) {
      value = Type(Duration(++last_number_));
    } else if constexpr (codec_detail::Scalar<Type>) {
      value = static_cast<Type>(++last_number_);
    } else if constexpr (codec_detail::Text<Type>) {
      value = "ab";
    } else if constexpr (kIsInstance<Type, std::optional>) {
      fill_value(value.emplace());
    } else if constexpr (kIsInstance<Type, std::vector>) {
      fill_value(value.emplace_back());
    } else if constexpr (!std::is_same_v<Type, UnknownFields>) {
      aggregate_names_.insert(get_type_name<Type>());
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill_value(field); });
    }
  }

  std::uint32_t last_number_ = 0;
  std::set<std::string> aggregate_names_;
};

std::string format_line(std::string_view name, std::string_view bytes) {
  std::string line = fmt::format("{}: 0x", name);
  for (const char byte : bytes) {
    line += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  }
  return line + "\n";
}

template <typename Type>
std::string format_sample(SampleBuilder& builder, std::string_view name) {
  const std::string bytes = encode(builder.make_sample<Type>());
  EXPECT_EQ(encode(decode<Type>(bytes)), bytes) << name;
  if constexpr (codec_detail::Message<Type>) {
    EXPECT_EQ(encode(decode<Type>(bytes + "appended field")), bytes) << name;
  }
  return format_line(name, bytes);
}

std::string format_encodings() {
  SampleBuilder builder;
  std::string text =
      fmt::format("protocol versions {} to {}, operator protocol version {}\n\n",
                  kMinProtocolVersion, kMaxProtocolVersion, kOperatorProtocolVersion);
  text += format_line("stored record", encode_record(builder.make_sample<MembershipRecord>()));
  text += format_sample<HeartbeatSlot>(builder, "heartbeat slot");
  text += format_sample<transport::Hello>(builder, "hello");
  text += format_sample<QueryHeader>(builder, "query header");
  boost::mp11::mp_for_each<Messages>([&]<typename Message>(const Message&) {
    const std::string name =
        fmt::format("{} {}", static_cast<int>(Message::kType), get_type_name<Message>());
    text += format_sample<Message>(builder, name);
    if constexpr (requires { typename Message::Report; }) {
      text += format_sample<typename Message::Report>(builder, name + "::Report");
    }
  });
  text += "\n";
  const std::string headers = read_production_headers();
  for (const std::string& name : builder.get_aggregate_names()) {
    text += fmt::format("{}:{}\n", name, list_field_names(headers, name));
  }
  return text;
}

TEST(WireFormatTest, EncodesEveryMessageAsRecorded) {
  const char* const path = INTERLOCK_SOURCE_DIRECTORY "/tests/wire_format/expected_bytes.txt";
  const std::string text = format_encodings();
  if (std::getenv("INTERLOCK_UPDATE_TRANSCRIPTS") != nullptr) {
    std::ofstream(path) << text;
  }
  EXPECT_EQ(text, read_text(path))
      << "if the change is intended, run this test with INTERLOCK_UPDATE_TRANSCRIPTS=1";
}

TEST(WireFormatTest, CoversEveryDeclaredMessageType) {
  std::istringstream lines(read_production_headers());
  std::size_t declaration_count = 0;
  for (std::string line; std::getline(lines, line);) {
    declaration_count += line.find(" MessageType kType =") != line.npos ||
                         line.find(" QueryType kType =") != line.npos;
  }
  EXPECT_EQ(boost::mp11::mp_size<Messages>::value, declaration_count)
      << "declare each message in a *messages.hpp header, with kType as its first member";
}

TEST(WireFormatTest, GivesEachPeerMessageItsOwnType) {
  std::set<MessageType> types;
  boost::mp11::mp_for_each<Messages>([&]<typename Message>(const Message&) {
    if constexpr (std::is_same_v<decltype(Message::kType), const MessageType>) {
      EXPECT_TRUE(types.insert(Message::kType).second) << get_type_name<Message>();
    }
  });
}

}  // namespace
}  // namespace interlock
