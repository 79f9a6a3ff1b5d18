#include "metadata_server/database_scan.h"

#include <endian.h>
#include <fcntl.h>

#include <cstring>
#include <functional>
#include <set>

#include "base/file.h"
#include "etcd/protobuf.h"
#include "etcd/record_checksum.h"

namespace sparsefs::metadata_server {
namespace {

// The structures of a bbolt file, version 2.
struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};
struct BucketHeader {
  uint64_t root_page_id;  // If 0, the only page follows this header.
  uint64_t sequence;
};
struct FileHeader {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeader root;
  uint64_t free_list_page_id;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;
};
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page_id;
};
struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From the start of this element. The value follows the key.
  uint32_t key_size;
  uint32_t value_size;
};

constexpr uint32_t kFileVersion = 2;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
constexpr uint64_t kMaxNodeSize = 64 * kMiB;  // Far above the size of etcd's largest request.
constexpr size_t kMaxTreeDepth = 32;
constexpr size_t kMaxCorruptKeyCount = 1024;
// The fields of mvccpb.KeyValue.
constexpr uint64_t kKeyField = 1;
constexpr uint64_t kValueField = 5;

using Visitor = std::function<void(std::string_view key, std::string_view value)>;

std::unexpected<Error> make_structure_error() { return make_error(ErrorCode::kCorrupt, "malformed bbolt file"); }

template <typename Structure>
Result<Structure> decode_structure(std::string_view bytes, size_t offset) {
  if (offset + sizeof(Structure) > bytes.size()) return make_structure_error();
  Structure structure{};
  std::memcpy(&structure, bytes.data() + offset, sizeof structure);
  return structure;
}

Result<std::string> read_bytes(const File& file, uint64_t offset, uint64_t size) {
  if (size > kMaxNodeSize) return make_structure_error();
  std::string bytes(size, 0);
  TRY(file.read_at(offset, {reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()}));
  return bytes;
}

Result<FileHeader> read_file_header(const File& file, uint64_t page_offset) {
  const std::string bytes = TRY(read_bytes(file, page_offset + sizeof(PageHeader), sizeof(FileHeader)));
  const FileHeader header = TRY(decode_structure<FileHeader>(bytes, 0));
  uint64_t checksum = 0xcbf29ce484222325;  // FNV-1a.
  for (const unsigned char byte : bytes.substr(0, offsetof(FileHeader, checksum)))
    checksum = (checksum ^ byte) * 0x100000001b3;
  if (checksum != header.checksum || header.version != kFileVersion) return make_structure_error();
  return header;
}

// Transactions write the two header pages in turn, and a power loss may tear either.
Result<FileHeader> read_newest_file_header(const File& file) {
  constexpr uint64_t kDefaultPageSize = 4 * kKiB;
  Result<FileHeader> first = read_file_header(file, 0);
  Result<FileHeader> second = read_file_header(file, first ? first->page_size : kDefaultPageSize);
  return !second || (first && first->transaction_id > second->transaction_id) ? first : second;
}

// Visits the entries of buckets in the order of their keys.
class TreeReader {
 public:
  TreeReader(const File& file, const FileHeader& header)
      : file_(file), page_size_(header.page_size), remaining_page_count_(header.page_count) {}

  Status visit_page(uint64_t page_id, const Visitor& visit, size_t depth = 0) {
    if (depth == kMaxTreeDepth || remaining_page_count_-- == 0) return make_structure_error();
    std::string node = TRY(read_bytes(file_, page_id * page_size_, page_size_));
    if (const uint64_t overflow_count = TRY(decode_structure<PageHeader>(node, 0)).overflow_page_count)
      node += TRY(read_bytes(file_, (page_id + 1) * page_size_, overflow_count * page_size_));
    return visit_node(node, visit, depth);
  }

  // `bucket` is the value of the bucket's entry in its parent.
  Status visit_bucket(std::string_view bucket, const Visitor& visit) {
    const uint64_t root_page_id = TRY(decode_structure<BucketHeader>(bucket, 0)).root_page_id;
    return root_page_id == 0 ? visit_node(bucket.substr(sizeof(BucketHeader)), visit, 0)
                             : visit_page(root_page_id, visit);
  }

 private:
  Status visit_node(std::string_view node, const Visitor& visit, size_t depth) {
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    const PageHeader header = TRY(decode_structure<PageHeader>(node, 0));
    if (header.flags != kBranchPage && header.flags != kLeafPage) return make_structure_error();
    for (size_t index = 0; index < header.element_count; ++index) {
      const size_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
      if (header.flags == kBranchPage) {
        TRY(visit_page(TRY(decode_structure<BranchElement>(node, offset)).page_id, visit, depth + 1));
        continue;
      }
      const LeafElement element = TRY(decode_structure<LeafElement>(node, offset));
      const size_t key_offset = offset + element.key_offset;
      const size_t value_offset = key_offset + element.key_size;
      if (value_offset + element.value_size > node.size()) return make_structure_error();
      visit(node.substr(key_offset, element.key_size), node.substr(value_offset, element.value_size));
    }
    return {};
  }

  const File& file_;
  const uint64_t page_size_;
  uint64_t remaining_page_count_;  // Ends a cycle.
};

Status visit_named_bucket(const std::filesystem::path& etcd_directory, std::string_view bucket_name,
                          const Visitor& visit) {
  const File file = TRY(File::open(get_database_path(etcd_directory), O_RDONLY));
  const FileHeader header = TRY(read_newest_file_header(file));
  std::ignore = ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_WILLNEED);
  TreeReader reader(file, header);
  std::string bucket;
  TRY(reader.visit_page(header.root.root_page_id, [&](std::string_view name, std::string_view value) {
    if (name == bucket_name) bucket = value;
  }));
  return reader.visit_bucket(bucket, visit);
}

}  // namespace

std::optional<uint64_t> read_applied_index(const std::filesystem::path& etcd_directory) {
  std::optional<uint64_t> index;
  std::ignore = visit_named_bucket(etcd_directory, "meta", [&](std::string_view key, std::string_view value) {
    const auto big_endian_index = decode_structure<uint64_t>(value, 0);
    if (key == "consistent_index" && big_endian_index) index = be64toh(*big_endian_index);
  });
  return index;
}

std::optional<std::string> find_corrupt_record(const std::filesystem::path& etcd_directory) {
  std::set<std::string, std::less<>> corrupt_keys;
  const auto check_revision = [&](std::string_view /*revision*/, std::string_view encoded_record) {
    const auto record = etcd::ProtobufMessage::parse(encoded_record);
    if (!record) return;
    const std::string_view key = record->get_bytes(kKeyField);
    if (etcd::has_wrong_record_checksum(key, record->get_bytes(kValueField))) {
      if (corrupt_keys.size() < kMaxCorruptKeyCount) corrupt_keys.emplace(key);
    } else if (const auto replaced = corrupt_keys.find(key); replaced != corrupt_keys.end()) {
      corrupt_keys.erase(replaced);
    }
  };
  // This bucket maps each revision to a record, or to only its key after a deletion.
  if (!visit_named_bucket(etcd_directory, "key", check_revision) || corrupt_keys.empty()) return std::nullopt;
  return *corrupt_keys.begin();
}

}  // namespace sparsefs::metadata_server
