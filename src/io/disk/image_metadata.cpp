#include "disk/image_metadata.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include "protocol/codec.hpp"

namespace interlock::disk {
namespace {

constexpr std::string_view kMagic = "INTERLCK";
constexpr std::uint32_t kFormatVersion = 3;

// Follows kMagic in every format version.
struct Envelope {
  std::uint32_t version = 0;
  std::uint64_t checksum = 0;
  std::string_view payload;
};

std::uint64_t compute_checksum(std::uint32_t version, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), version);
}

}  // namespace

std::string encode_stamp(const FlushStamp& stamp) {
  const std::string payload = encode(stamp);
  return payload + encode(compute_checksum(0, payload));
}

FlushStamp decode_stamp(std::string_view bytes) {
  FlushStamp stamp;
  Decoder(bytes).read(stamp);
  return encode_stamp(stamp) == bytes ? stamp : FlushStamp{};
}

std::string encode_metadata(const ImageMetadata& metadata) {
  const std::string payload = encode(metadata);
  return std::string(kMagic) +
         encode(Envelope{kFormatVersion, compute_checksum(kFormatVersion, payload), payload});
}

Result<ImageMetadata> decode_metadata(std::string_view bytes) {
  if (!bytes.starts_with(kMagic)) {
    return Status(StatusCode::io_error, "the signature of an Interlock image is missing");
  }
  try {
    Envelope envelope;
    Decoder(bytes.substr(kMagic.size())).read(envelope);
    if (envelope.checksum != compute_checksum(envelope.version, envelope.payload)) {
      return Status(StatusCode::io_error, "the checksum does not match");
    }
    if (envelope.version > kFormatVersion) {
      return Status(
          StatusCode::invalid_argument,
          fmt::format("its format version is {}, and this program reads versions up to {}",
                      envelope.version, kFormatVersion));
    }
    std::string payload(envelope.payload);
    if (envelope.version == 1) {
      const ImageMetadata defaults;
      payload += encode(defaults.history) + encode(defaults.cache_id) +
                 encode(defaults.relocation_run_id) + encode(defaults.is_flushed);
    }
    if (envelope.version < 3) {
      payload += encode(LogPlacement{}) + encode(false);
    }
    auto metadata = decode<ImageMetadata>(payload);
    if (metadata.fences.size() != kMaxNodeCount) {
      return Status(StatusCode::io_error, "the fence table has the wrong size");
    }
    return metadata;
  } catch (const ProtocolError& error) {
    return Status(StatusCode::io_error, error.what());
  }
}

}  // namespace interlock::disk
