// Finds virtual tables in the stored sqlite_schema, since no query can run inside xLock.
#pragma once

#include "storage/shared_file.hpp"

namespace interlock::sqlite {

// The keywords also match in a name or a literal, which only makes the caller lock or reload more.
class SchemaScan {
 public:
  // Reads the schema again if it has changed. Call it in a transaction, before its first write.
  void update_result(storage::SharedFile& file);

  bool has_virtual_table() const { return has_virtual_table_; }
  // Whether the constructor of an R*Tree may read sqlite_stat1.
  bool has_analyzed_rtree() const { return has_analyzed_rtree_; }

 private:
  std::uint64_t schema_id_ = 0;
  bool has_virtual_table_ = false;
  bool has_analyzed_rtree_ = false;
};

}  // namespace interlock::sqlite
