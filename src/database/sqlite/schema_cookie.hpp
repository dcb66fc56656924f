// The schema cookie as one connection reads it.
#pragma once

#include <cstdint>
#include <optional>

namespace interlock::sqlite {

// SQLite keeps its parsed schema while the cookie is unchanged. After the disk was restored from a
// backup, the stored cookie can reach the same value with another schema. So from then on the
// connection sees it with an offset, which puts it above the value that SQLite knows.
class SchemaCookie {
 public:
  // `header_commit_id` identifies the page 1 that the lost attachment knew, and is 0 without one.
  void record_reattachment(std::uint64_t header_commit_id) {
    if (!prior_commit_id_ && header_commit_id != 0) {
      prior_commit_id_ = header_commit_id;
    }
  }

  // `header_commit_id` identifies the committed page 1.
  std::uint32_t translate_read(std::uint32_t stored_value, std::uint64_t header_commit_id) {
    if (prior_commit_id_.value_or(header_commit_id) != header_commit_id &&
        stored_value + offset_ <= visible_value_) {
      offset_ = visible_value_ + 1 - stored_value;
    }
    prior_commit_id_.reset();
    visible_value_ = stored_value + offset_;
    return visible_value_;
  }

  // Returns the value to store.
  std::uint32_t translate_write(std::uint32_t visible_value, bool is_new_database) {
    if (is_new_database) {
      *this = {};
    }
    visible_value_ = visible_value;
    return visible_value - offset_;
  }

 private:
  std::optional<std::uint64_t> prior_commit_id_;  // Until the first read after a reattachment.
  std::uint32_t visible_value_ = 0;
  std::uint32_t offset_ = 0;
};

}  // namespace interlock::sqlite
