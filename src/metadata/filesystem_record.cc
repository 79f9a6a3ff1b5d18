#include "metadata/filesystem_record.h"

#include "base/file.h"

namespace sparsefs::metadata {
namespace {

constexpr const char* kRecordName = "filesystem.json";

}  // namespace

Status check_filesystem_record(etcd::KeyValueStore& etcd, const std::filesystem::path& data_directory,
                               const CallContext& context) {
  const std::filesystem::path path = data_directory / kRecordName;
  const auto recorded = read_file(path).and_then(etcd::decode_restore_generation);
  if (has_error_code(recorded, ErrorCode::kNotFound)) return {};
  if (!recorded)
    return make_error(recorded.error().code, "cannot read {}: {}", path.string(), recorded.error().message);
  const etcd::RestoreGeneration current = TRY(etcd::read_restore_generation(etcd, context));
  // Each restore draws a new ID, and only an operator's command makes one.
  if (current.sequence_offset != 0 || current.may_follow(*recorded)) return {};
  return make_error(ErrorCode::kConflict,
                    "etcd is empty, or holds another filesystem than this mount served before. If etcd has lost its "
                    "data, start its members with their disks, or run `sparsefs metadata restore --from-store`. To "
                    "mount a different filesystem, remove {}",
                    path.string());
}

Status write_filesystem_record(const etcd::RestoreGeneration& current, const std::filesystem::path& data_directory) {
  const std::string record =
      etcd::encode_restore_generation({.sequence_offset = current.sequence_offset, .random_id = current.random_id});
  const std::filesystem::path path = data_directory / kRecordName;
  return read_file(path).value_or("") == record ? Status() : write_file(path, record);
}

}  // namespace sparsefs::metadata
