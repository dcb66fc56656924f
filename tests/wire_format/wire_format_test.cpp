// Fixes the bytes of every peer message, operator query and report, and of the membership record,
// in versions/. Fixes those of the voters' and the disk service's protocols in services/.
// With INTERLOCK_UPDATE_TRANSCRIPTS set, rewrites the files that are not released.
// docs/internals/wire-format.md says which differences keep versions compatible.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <xxhash.h>

#include <boost/algorithm/hex.hpp>
#include <boost/mp11/algorithm.hpp>
#include <boost/type_index.hpp>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "disk/disk_protocol.hpp"
#include "message_types.hpp"
#include "transport/hello.hpp"
#include "voter/frames.hpp"
#include "voter/voter_status.hpp"

namespace interlock {
namespace {

using namespace admin;
using namespace deadlock;
using codec_detail::kIsInstance;
using Messages = boost::mp11::mp_list<INTERLOCK_MESSAGE_TYPES>;

constexpr std::string_view kVersionDirectory =
    INTERLOCK_SOURCE_DIRECTORY "/tests/wire_format/versions";
constexpr std::string_view kServiceDirectory =
    INTERLOCK_SOURCE_DIRECTORY "/tests/wire_format/services";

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
std::string list_field_names(const std::string& headers, const std::string& type_name,
                             std::uint32_t version) {
  const std::size_t name_index = type_name.rfind(':') + 1;
  const std::string scope = name_index == 0 ? "" : "::" + type_name.substr(0, name_index - 2);
  const std::size_t start =
      name_index == 0 ? 0 : headers.find("namespace interlock" + scope + " {");
  const std::size_t index = headers.find("\nstruct " + type_name.substr(name_index) + " {", start);
  std::istringstream lines(headers.substr(index, headers.find("\n};", index) - index));
  std::string names;
  for (std::string line; std::getline(lines, line);) {
    line = line.substr(0, std::min(line.find_first_of("{;"), line.find(" =")));
    constexpr std::string_view kAddedPrefix = "  AddedField<";
    if ((line.starts_with(kAddedPrefix) &&
         std::stoul(line.substr(kAddedPrefix.size())) > version) ||
        (line.starts_with("  KeyRange ") && kRangeProtocolVersion > version)) {
      continue;
    }
    if (line.find_first_not_of(' ') == 2 && line.find_first_of("(/}") == line.npos &&
        !line.starts_with("  static") && !line.starts_with("  using")) {
      names += line.substr(line.rfind(' '));
    }
  }
  return names;
}

// Numbers the fields that a value has at one version in order, and gives each list one element.
class SampleBuilder {
 public:
  explicit SampleBuilder(std::uint32_t version) : version_(version) {}

  std::uint32_t get_version() const { return version_; }

  template <typename Type>
  Type make_sample() {
    last_number_ = last_added_version_ = 0;
    is_message_ = codec_detail::Message<Type>;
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
    } else if constexpr (std::is_same_v<Type, RangeView> || std::is_same_v<Type, EncodedRange>) {
      value = Type(RangeView("\1ab"));
    } else if constexpr (std::is_same_v<Type, KeyRange>) {
      value = is_message_ && kRangeProtocolVersion <= version_ ? KeyRange{"a", "b"} : KeyRange();
    } else if constexpr (kIsInstance<Type, std::optional>) {
      fill_value(value.emplace());
    } else if constexpr (kIsInstance<Type, std::vector>) {
      fill_value(value.emplace_back());
      EXPECT_LE(last_added_version_, enclosing_version_)
          << "an element with an AddedField has no size";
    } else if constexpr (codec_detail::Added<Type>) {
      if (Type::kAddedInVersion <= version_) {
        const std::uint32_t outer_version =
            std::exchange(enclosing_version_, Type::kAddedInVersion);
        fill_value(value.value);
        enclosing_version_ = outer_version;
      }
      last_added_version_ = Type::kAddedInVersion;
    } else if constexpr (!std::is_same_v<Type, UnknownFields>) {
      fill_aggregate(value);
    }
  }

  // A decoder finds that an AddedField is absent by the end of the enclosing size.
  template <typename Type>
  void fill_aggregate(Type& value) {
    aggregate_names_.insert(get_type_name<Type>());
    last_added_version_ = 0;
    boost::pfr::for_each_field(value, [this]<typename Field>(Field& field) {
      if constexpr (codec_detail::Added<Field>) {
        EXPECT_LE(last_added_version_, Field::kAddedInVersion) << get_type_name<Type>();
      } else if constexpr (!std::is_same_v<Field, UnknownFields>) {
        EXPECT_EQ(last_added_version_, 0U)
            << "a field of " << get_type_name<Type>() << " follows an AddedField";
      }
      this->fill_value(field);
    });
    if (is_message_ || codec_detail::Extensible<Type>) {
      last_added_version_ = 0;
    }
  }

  std::uint32_t version_;
  bool is_message_ = false;
  std::uint32_t last_added_version_ = 0;
  std::uint32_t enclosing_version_ = 0;  // Of the AddedField that is being filled.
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
  const std::string bytes = encode(builder.make_sample<Type>(), builder.get_version());
  EXPECT_EQ(encode(decode<Type>(bytes), builder.get_version()), bytes) << name;
  if constexpr (codec_detail::Message<Type>) {
    const std::string all_bytes = encode(decode<Type>(bytes));
    EXPECT_EQ(encode(decode<Type>(all_bytes + "appended field")), all_bytes) << name;
  }
  return format_line(name, bytes);
}

std::string format_field_names(const SampleBuilder& builder) {
  std::string text = "\n";
  const std::string headers = read_production_headers();
  for (const std::string& name : builder.get_aggregate_names()) {
    text += fmt::format("{}:{}\n", name, list_field_names(headers, name, builder.get_version()));
  }
  return text;
}

std::string format_encodings(std::uint32_t version) {
  SampleBuilder builder(version);
  std::string text =
      format_line("stored record", encode_record(builder.make_sample<MembershipRecord>()));
  text += format_sample<HeartbeatSlot>(builder, "heartbeat slot");
  text += format_sample<transport::Hello>(builder, "hello");
  text += format_sample<QueryHeader>(builder, "query header");
  boost::mp11::mp_for_each<Messages>([&]<typename Message>(const Message&) {
    if (get_first_version<Message>() > version) {
      return;
    }
    const std::string name =
        fmt::format("{} {}", static_cast<int>(Message::kType), get_type_name<Message>());
    text += format_sample<Message>(builder, name);
    if constexpr (requires { typename Message::Report; }) {
      text += format_sample<typename Message::Report>(builder, name + "::Report");
    }
  });
  return text + format_field_names(builder);
}

std::filesystem::path get_version_file(std::uint32_t version,
                                       std::string_view directory = kVersionDirectory) {
  return fmt::format("{}/{}.txt", directory, version);
}

// Returns the checksum of each released version's file.
std::map<std::uint32_t, std::uint64_t> read_released_versions(
    std::string_view directory = kVersionDirectory) {
  std::map<std::uint32_t, std::uint64_t> checksums;
  std::ifstream file(fmt::format("{}/released.txt", directory));
  EXPECT_TRUE(file.is_open());
  for (std::string line; std::getline(file, line);) {
    if (std::uint32_t version = 0; !line.starts_with('#')) {
      std::uint64_t checksum = 0;
      EXPECT_TRUE(std::istringstream(line) >> version >> std::hex >> checksum) << line;
      checksums[version] = checksum;
    }
  }
  return checksums;
}

TEST(WireFormatTest, EncodesEachSupportedVersionAsRecorded) {
  const std::map<std::uint32_t, std::uint64_t> released_versions = read_released_versions();
  for (std::uint32_t version = kMinProtocolVersion; version <= kMaxProtocolVersion; ++version) {
    const std::string text = format_encodings(version);
    const bool is_released = released_versions.contains(version);
    if (!is_released && std::getenv("INTERLOCK_UPDATE_TRANSCRIPTS") != nullptr) {
      std::ofstream(get_version_file(version)) << text;
    }
    EXPECT_EQ(text, read_text(get_version_file(version)))
        << "version=" << version
        << (is_released ? " is released: use an AddedField or a kFirstVersion of a later version"
                        : ": if the change is intended, set INTERLOCK_UPDATE_TRANSCRIPTS=1");
  }
}

TEST(WireFormatTest, SupportsLatestReleasedVersionUnchanged) {
  const std::map<std::uint32_t, std::uint64_t> released_versions = read_released_versions();
  for (const auto& [version, checksum] : released_versions) {
    const std::string text = read_text(get_version_file(version));
    EXPECT_EQ(XXH3_64bits(text.data(), text.size()), checksum) << "version=" << version;
  }
  EXPECT_LE(kMaxProtocolVersion, released_versions.rbegin()->first + 1);
  for (std::uint32_t version = kMinProtocolVersion; version < kMaxProtocolVersion; ++version) {
    EXPECT_TRUE(released_versions.contains(version)) << "version=" << version;
  }
  if (!released_versions.empty()) {
    EXPECT_LE(kMinProtocolVersion, released_versions.rbegin()->first);
  }
}

// Every release decodes these with no regard to trailing bytes, so they may gain optional fields.
using GrowingServiceTypes =
    boost::mp11::mp_list<voter::VoterHello, voter::VoterStatus, arbiter::Request, arbiter::Reply,
                         disk::ServiceVersion>;
using FixedServiceTypes =
    boost::mp11::mp_list<disk::Record, disk::HeartbeatTable, disk::FlushReply, disk::BatchedWrite>;

std::string format_service_encodings() {
  using namespace disk;
  SampleBuilder builder(kMaxProtocolVersion);
  std::string text =
      fmt::format("lowest versions: voter {} disk {}\nexport name: {}\nidentity: {}\noffsets: {}\n",
                  voter::kMinVoterProtocolVersion, kMinDiskProtocolVersion,
                  format_export_name({ExportKind::log, "ab", make_member_id(1, 2), 3,
                                      builder.make_sample<ImagePosition>()}),
                  format_identity(builder.make_sample<ServiceIdentity>()),
                  fmt::join(std::array{kRecordOffset, kHeartbeatOffset, kFenceOffset,
                                       kDiscardOffset, kWitnessOffset, kFlushOffset,
                                       kAcknowledgementOffset, kBatchOffset, kVersionOffset},
                            " "));
  boost::mp11::mp_for_each<boost::mp11::mp_append<GrowingServiceTypes, FixedServiceTypes>>(
      [&]<typename Type>(const Type&) {
        text += format_sample<Type>(builder, "sample " + get_type_name<Type>());
      });
  return text + format_field_names(builder);
}

// Each line is NAME: VALUE.
std::map<std::string, std::string> parse_lines(const std::string& text) {
  std::map<std::string, std::string> values;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (const std::size_t index = line.find(": "); index != line.npos) {
      values[line.substr(0, index)] = line.substr(index + 2);
    }
  }
  return values;
}

// A connection to a service outlasts changes of the active version, and a voter does not know that
// version. So each release must read the bytes of the previous one, and only append to them.
TEST(WireFormatTest, ServiceProtocolsOnlyAppendToThoseOfPreviousRelease) {
  const auto released_versions = read_released_versions(kServiceDirectory);
  const std::string text = format_service_encodings();
  const std::filesystem::path file = get_version_file(kMaxProtocolVersion, kServiceDirectory);
  if (!released_versions.contains(kMaxProtocolVersion) &&
      std::getenv("INTERLOCK_UPDATE_TRANSCRIPTS") != nullptr) {
    std::ofstream(file) << text;
  }
  EXPECT_EQ(text, read_text(file))
      << "if the change is intended, set INTERLOCK_UPDATE_TRANSCRIPTS=1";

  const std::string previous_text =
      read_text(get_version_file(kMaxProtocolVersion - 1, kServiceDirectory));
  EXPECT_EQ(XXH3_64bits(previous_text.data(), previous_text.size()),
            released_versions.at(kMaxProtocolVersion - 1));
  const auto previous_values = parse_lines(previous_text);
  auto values = parse_lines(text);
  for (const auto& [name, previous_value] : previous_values) {
    EXPECT_THAT(values[name], testing::StartsWith(previous_value)) << name;
  }
  boost::mp11::mp_for_each<GrowingServiceTypes>([&]<typename Type>(const Type&) {
    if (const auto entry = previous_values.find("sample " + get_type_name<Type>());
        entry != previous_values.end()) {
      EXPECT_NO_THROW(decode<Type>(boost::algorithm::unhex(entry->second.substr(2))))
          << "a new field of " << entry->first << " is not optional";
    }
  });
  boost::mp11::mp_for_each<FixedServiceTypes>([&]<typename Type>(const Type&) {
    const std::string name = "sample " + get_type_name<Type>();
    EXPECT_EQ(values[name], previous_values.at(name)) << name;
  });
}

template <typename... NoFields>
struct ExamplePart {
  std::uint8_t number = 0;
};
template <typename Field>
struct ExamplePart<Field> {
  std::uint8_t number = 0;
  Field new_field{};
};
template <typename... Fields>
struct ExampleMessage {
  static constexpr MessageType kType = 1;
  ExamplePart<Fields...> part;
  std::uint8_t last_number = 0;
};
template <typename... Fields>
struct ExampleReport {
  ExamplePart<Fields...> part;
  std::uint8_t last_number = 0;
};

template <typename Type>
std::string format_example(std::uint32_t version) {
  SampleBuilder builder(version);
  return format_sample<Type>(builder, "example");
}

TEST(WireFormatTest, DetectsFieldWithoutVersion) {
  using VersionedMessage = ExampleMessage<AddedField<8, bool>>;
  const std::string expected = format_example<ExampleMessage<>>(7);
  EXPECT_NE(format_example<ExampleMessage<bool>>(7), expected);
  EXPECT_NE((format_example<ExampleMessage<AddedField<7, bool>>>(7)), expected);
  EXPECT_EQ(format_example<VersionedMessage>(7), expected);
  EXPECT_NE(format_example<VersionedMessage>(8), expected);
}

TEST(WireFormatTest, DetectsAddedFieldThatOtherFieldsFollow) {
  using Report = ExampleReport<AddedField<8, bool>>;
  EXPECT_NONFATAL_FAILURE(SampleBuilder(8).make_sample<Report>(), "follows an AddedField");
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
