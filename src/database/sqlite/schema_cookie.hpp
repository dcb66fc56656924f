// The schema cookie as one connection reads it.
#pragma once

#include <cstdint>
#include <utility>

namespace interlock::sqlite {

// SQLite keeps its parsed schema while the cookie is unchanged. After the disk was restored from a
// backup, the stored cookie can reach the same value with another schema. So from then on the
// connection sees it with an offset, which puts it above the value that SQLite knows.
//
// The *schema ID* tells a restore from other commits. It is the ID of the commit that last changed
// the cookie, or of a later one.
class SchemaCookie {
 public:
  void record_reattachment() { is_unverified_ = schema_id_ != 0; }
  // Call it before a transaction's first read.
  void force_schema_reload() { ++offset_; }

  std::uint32_t translate_read(std::uint32_t stored_value, std::uint64_t schema_id) {
    if (std::exchange(is_unverified_, false) && schema_id != schema_id_ &&
        stored_value + offset_ <= visible_value_) {
      offset_ = visible_value_ + 1 - stored_value;
    }
    schema_id_ = schema_id;
    visible_value_ = stored_value + offset_;
    return visible_value_;
  }

  // Returns the value to store.
  std::uint32_t translate_write(std::uint32_t visible_value, bool is_new_database) {
    if (is_new_database) {
      *this = {};
    }
    written_value_ = visible_value;
    return visible_value - offset_;
  }

  // `header_commit_id` identifies the committed page 1.
  void record_commit(std::uint64_t header_commit_id) {
    if (written_value_ != visible_value_ || schema_id_ == 0) {
      schema_id_ = header_commit_id;
      visible_value_ = written_value_;
    }
  }

 private:
  std::uint64_t schema_id_ = 0;
  bool is_unverified_ = false;  // Until the first read after a reattachment.
  std::uint32_t visible_value_ = 0;
  std::uint32_t written_value_ = 0;
  std::uint32_t offset_ = 0;
};

}  // namespace interlock::sqlite
