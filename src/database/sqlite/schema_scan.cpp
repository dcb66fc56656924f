#include "sqlite/schema_scan.hpp"

#include <set>

#include "sqlite/api.hpp"
#include "sqlite/big_endian.hpp"
#include "sqlite/btree_page.hpp"
#include "sqlite/database_image.hpp"

namespace interlock::sqlite {
namespace {

// Reads the rows of the table whose root is page 1.
class SchemaReader {
 public:
  explicit SchemaReader(storage::SharedFile& file) : file_(file), header_(read_header(file)) {}

  // Returns the records without their zero bytes, so that UTF-16 keywords read as ASCII.
  std::string read_text() {
    std::string text;
    const auto append_bytes = [&text](std::span<const std::byte> bytes) {
      text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    };
    for (std::vector<std::uint32_t> numbers = {1}; !numbers.empty();) {
      const std::uint32_t number = numbers.back();
      numbers.pop_back();
      const std::vector<std::byte> page = read_page(number);
      const TablePage content = parse_table_page(page, number == 1 ? kHeaderSize : 0);
      numbers.insert(numbers.end(), content.children.begin(), content.children.end());
      for (const TablePage::Row& row : content.rows) {
        append_bytes(row.local_payload);
        for (std::uint32_t next = row.first_overflow_page; next != 0;) {
          const std::vector<std::byte> overflow_page = read_page(next);
          next = load_big_endian(overflow_page, 0);
          append_bytes(std::span(overflow_page).subspan(sizeof(next)));
        }
      }
    }
    std::erase(text, '\0');
    return text;
  }

 private:
  // Returns the usable part.
  std::vector<std::byte> read_page(std::uint64_t number) {
    const std::uint64_t page_size = get_page_size(header_);
    if (number == 0 || page_size < kMinPageSize || number * page_size > file_.get_size() ||
        !visited_numbers_.insert(number).second) {
      throw MalformedPageError("sqlite_schema refers to a missing or repeated page");
    }
    std::vector<std::byte> page(get_usable_size(header_));
    file_.read_bytes((number - 1) * page_size, page);
    return page;
  }

  static constexpr std::uint64_t kMinPageSize = 512;

  storage::SharedFile& file_;
  const Header header_;
  std::set<std::uint64_t> visited_numbers_;
};

}  // namespace

void SchemaScan::update_result(storage::SharedFile& file) {
  if (file.get_size() == 0) {
    *this = {};
    return;
  }
  const std::uint64_t schema_id = get_schema_id(file, read_header(file));
  if (schema_id == schema_id_) {
    return;
  }
  try {
    const std::string text = SchemaReader(file).read_text();
    const auto has_match = [&](const char* pattern) {
      return sqlite3_strlike(pattern, text.c_str(), 0) == 0;
    };
    has_virtual_table_ = has_match("%CREATE VIRTUAL TABLE %");
    has_analyzed_rtree_ = has_virtual_table_ && has_match("%sqlite_stat1%") &&
                          (has_match("%rtree%") || has_match("%geopoly%"));
  } catch (const MalformedPageError&) {
    has_virtual_table_ = true;  // SQLite reports the damage itself, and may repair it.
  }
  schema_id_ = schema_id;
}

}  // namespace interlock::sqlite
