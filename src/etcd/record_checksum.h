#pragma once

#include <string>

#include "base/result.h"

// etcd's database has no checksums, so EtcdClient stores one in each record, as a last field of its JSON object.
// Callers of the client never see that field.
namespace sparsefs::etcd {

inline constexpr uint64_t kChecksumFormatVersion = 3;

// True for a JSON object under "sparsefs/", unless it is a directory entry. Transactions compare entries by value, and
// the random inode ID in a corrupt one names no inode.
bool needs_record_checksum(std::string_view key, std::string_view value);
// Returns the stored form of `value`. The checksum also covers `key`.
std::string add_record_checksum(std::string_view key, std::string value);
// Returns `stored_value` without its checksum, or unchanged if it has none. Fails with kCorrupt on a mismatch.
Result<std::string> verify_record_checksum(std::string_view key, std::string stored_value);

}  // namespace sparsefs::etcd
