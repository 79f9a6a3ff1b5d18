#pragma once

#include <array>
#include <string>

#include "base/result.h"
#include "etcd/transaction.h"

// etcd's database has no checksums, so EtcdClient stores one in each record, as a last field of its JSON object.
// Callers of the client never see that field.
namespace sparsefs::etcd {

// True for a JSON object under "sparsefs/".
bool needs_record_checksum(std::string_view key, std::string_view value);
// The format version from which such a record at `key` is written with its checksum.
uint64_t get_checksum_format_version(std::string_view key);
// Returns the stored form of `value`. The checksum also covers `key`.
std::string add_record_checksum(std::string_view key, std::string value);
// Returns `stored_value` without its checksum, or unchanged if it has none. Fails with kCorrupt on a mismatch.
Result<std::string> verify_record_checksum(std::string_view key, std::string stored_value);
// Whether `stored_value` ends with a checksum that does not match. `key` may be corrupt in its prefix too.
bool has_wrong_record_checksum(std::string_view key, std::string_view stored_value);

// Conditions that `key` has the fields of the JSON object `value`, with or without a checksum after them.
std::array<Compare, 2> require_record(const std::string& key, std::string_view value);
// The condition that `key`, which has the fields of `value`, has a checksum after them.
Compare require_checksum(const std::string& key, std::string_view value);

}  // namespace sparsefs::etcd
