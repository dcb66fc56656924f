// A long result, such as the locks of a failed node, outside the C library's heap.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/byte_queue.hpp"
#include "protocol/codec.hpp"

namespace interlock {

// Its memory returns to the kernel when it is freed. It consists of chunks of whole elements, so it
// grows without a long copy. A copy of it shares them, and must not be appended to. Not
// thread-safe.
template <typename Element>
class EncodedList {
 public:
  EncodedList() = default;
  // `bytes` are all that take_bytes() has returned for another list.
  explicit EncodedList(ByteQueue bytes) : chunks_{std::make_shared<ByteQueue>(std::move(bytes))} {}

  void append_element(const Element& element) {
    if (chunks_.empty() || chunks_.back()->get_size() >= kMinChunkSize) {
      chunks_.push_back(std::make_shared<ByteQueue>());
    }
    append_to_chunk(*chunks_.back(), element);
  }

  // A list is transferred as its bytes. Moves the next ones to `output`, and returns their number.
  // Without `has_ranges` they are for a reader from before range locks, and cannot be decoded here.
  std::size_t take_bytes(std::span<char> output, bool has_ranges = true) {
    if (chunks_.empty()) {
      return 0;
    }
    if (!has_ranges && taken_size_ == 0) {
      chunks_.front() = copy_without_ranges(*chunks_.front());
    }
    const std::string_view chunk = chunks_.front()->get_bytes();
    const std::size_t size = chunk.copy(output.data(), output.size(), taken_size_);
    taken_size_ += size;
    if (taken_size_ == chunk.size()) {
      chunks_.pop_front();
      taken_size_ = 0;
    }
    return size;
  }
  // Precedes each take_bytes(). Before that takes an element, update(element) may change it, and
  // returns whether it stays.
  void filter_next_chunk(auto&& update) {
    if (chunks_.empty() || taken_size_ != 0) {
      return;
    }
    auto copy = std::make_shared<ByteQueue>();
    Element element;
    for (Decoder decoder(chunks_.front()->get_bytes()); !decoder.is_exhausted();) {
      read_element(decoder, element);
      if (update(element)) {
        append_to_chunk(*copy, element);
      }
    }
    chunks_.front() = std::move(copy);
  }
  bool is_empty() const { return chunks_.empty(); }

  // These two throw ProtocolError if the bytes end inside an element.
  std::size_t count_elements() const {
    std::size_t count = 0;
    Element element;
    for (const auto& chunk : chunks_) {
      for (Decoder decoder(chunk->get_bytes()); !decoder.is_exhausted(); ++count) {
        read_element(decoder, element);
      }
    }
    return count;
  }
  std::vector<Element> decode_elements() const {
    const std::size_t count = count_elements();
    std::vector<Element> elements;
    if (count * sizeof(Element) > kMaxHeapVectorSize) {
      elements.reserve(std::max(count, kMaxMappingThreshold / sizeof(Element) + 1));
    }
    elements.resize(count);
    auto element = elements.begin();
    for (const auto& chunk : chunks_) {
      for (Decoder decoder(chunk->get_bytes()); !decoder.is_exhausted(); ++element) {
        read_element(decoder, *element);
      }
    }
    return elements;
  }

 private:
  // After glibc frees a mapped block of up to kMaxMappingThreshold, every arena keeps up to twice
  // its size for good: see M_MMAP_THRESHOLD in mallopt(3). Unused capacity is never resident.
  static constexpr std::size_t kMaxHeapVectorSize = 256 * 1024;
  static constexpr std::size_t kMaxMappingThreshold = std::size_t{32} << 20;

  static constexpr std::size_t kMinChunkSize = 256 * 1024;

  static void append_value(ByteQueue& chunk, const auto& value) {
    encode_value(value, [&chunk](const void* data, std::size_t size) {
      chunk.append({static_cast<const char*>(data), size});
    });
  }
  static void append_to_chunk(ByteQueue& chunk, const Element& element) {
    append_value(chunk, element);
    append_value(chunk, *encode_range(element.range));
  }
  static void read_element(Decoder& decoder, Element& element) {
    RangeView range;
    decoder.read(element);
    decoder.read(range);
    element.range = decode_range(range);
  }
  static std::shared_ptr<ByteQueue> copy_without_ranges(const ByteQueue& chunk) {
    auto copy = std::make_shared<ByteQueue>();
    Element element;
    for (Decoder decoder(chunk.get_bytes()); !decoder.is_exhausted();) {
      read_element(decoder, element);
      append_value(*copy, element);
    }
    return copy;
  }

  std::deque<std::shared_ptr<ByteQueue>> chunks_;
  std::size_t taken_size_ = 0;  // Of the first chunk.
};

}  // namespace interlock
