#pragma once

#include <string>
#include <vector>

#include "etcd/restore_generation.h"

// The cluster's format version covers everything that is stored, in etcd and in the chunk store. Each registered
// process announces the newest version that it supports, and the cluster's version rises once all of them support a
// higher one. From then on, every etcd request of an older process fails. A process reads every version up to its own,
// and writes a structure only if the cluster's version has it.
//
// To add a version, increment etcd::kSupportedFormatVersion and check KeyValueStore::get_format_version() before each
// new write.
namespace sparsefs::metadata {

// This process writes the structures of this version unconditionally, so no process that supports less may run beside
// it.
inline constexpr uint64_t kMinWritableFormatVersion = 2;

std::string encode_format_version(uint64_t version);
// Decodes the value of keys::kFormat. Fails with kUnsupported if this process does not support that version.
Result<uint64_t> decode_format_version(std::string_view value);
// Returns the newest version that the process of a host record or a store announcement supports.
Result<uint64_t> decode_announced_version(const etcd::KeyValue& key);
// Fails with kNotFound until the first mount has created the filesystem. Only a metadata restore lowers the version.
Result<uint64_t> read_format_version(etcd::KeyValueStore& etcd, const CallContext& context);

// A store node calls this before it joins the placement map. The first node of a new cluster thereby sets the
// cluster's version. Hosts announce their version in their registration.
Status announce_store_version(etcd::KeyValueStore& etcd, const std::string& node_name, const CallContext& context);

struct FormatState {
  uint64_t version = 0;
  // The registered processes that support less than this process does, such as "host gpu-7" or "store node store-2".
  std::vector<std::string> outdated_processes;
  bool needs_anchor = false;  // The chunk store is not ready for the anchor of the metadata log yet.
};

Result<FormatState> read_format_state(etcd::KeyValueStore& etcd, const CallContext& context);
// Raises the version to that of this process, or to kMinWritableFormatVersion if a registered process is outdated. It
// also gives the filesystem an ID if it has none, so that no running client accepts an empty or a foreign etcd cluster
// in its place. Returns the state afterwards, which `etcd.get_format_version()` then reflects.
Result<FormatState> raise_format_version(etcd::KeyValueStore& etcd, const CallContext& context);

}  // namespace sparsefs::metadata
