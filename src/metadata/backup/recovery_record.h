#pragma once

#include "metadata/backup/image_roots.h"

// Each store node copies a RecoveryRecord from etcd to its disk, and confirms that under keys::kBackupCopies. If etcd
// loses its data, the node writes the record back under keys::kRecoveryOffers. While an import is pending,
// it leaves the record unchanged and writes it under keys::kBackupReports.
namespace sparsefs::metadata {

struct RecoveryRecord {
  etcd::Sequence sequence = 0;  // The other fields were read at this sequence.
  std::string placement_map;
  std::vector<ImageRoot> backups;  // Finished ones, oldest first. The list stops changing once `has_log`.
  bool has_log = false;            // The cluster has a metadata log.

  // The value of the node's key under keys::kBackupCopies: the sequence of the newest backup.
  std::string format_confirmation() const { return std::to_string(backups.empty() ? 0 : backups.back().sequence); }
};

std::string encode_recovery_record(const RecoveryRecord& record);
// `description` names the source of `text` in errors.
Result<RecoveryRecord> decode_recovery_record(std::string_view text, std::string_view description,
                                              bool verifies_checksum = true);

}  // namespace sparsefs::metadata
