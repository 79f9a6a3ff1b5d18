#include "vfs/flush/first_save.h"

#include <sys/stat.h>

#include "base/clock.h"
#include "metadata/namespace/policy_inheritance.h"
#include "net/retry.h"

namespace sparsefs::vfs {
namespace {

using metadata::UnsyncedCause;
using metadata::UnsyncedWrite;

constexpr etcd::Sequence kLastSequence = std::numeric_limits<etcd::Sequence>::max();
constexpr Duration kMinPollInterval{2};
constexpr Duration kMaxPollInterval{200};

}  // namespace

bool may_have_first_save(const metadata::Inode& inode) {
  if (inode.head.revision.size == 0 && inode.extended_attributes.contains(metadata::kFormerFsyncAttribute)) return true;
  return S_ISREG(inode.mode) && inode.policy.commit == metadata::CommitPolicy::kFsync &&
         (inode.head.revision.size == 0 || !inode.head.is_synced);
}

bool is_first_save(const overlay::FileState& file, const metadata::Head& head, std::span<const UnsyncedWrite> writes,
                   std::string_view mount_name) {
  if (head.revision.size == 0) {
    const auto own_write = std::ranges::find(writes, mount_name, &UnsyncedWrite::host_name);
    // Another host's truncation may have deleted it.
    const UnsyncedWrite new_write{
        .host_name = std::string(mount_name), .base_sequence = head.sequence, .creation_sequence = kLastSequence};
    return find_other_part(writes, own_write == writes.end() ? new_write : *own_write) == nullptr;
  }
  bool is_unconfirmed = false;
  bool has_other_writer = false;
  for (const UnsyncedWrite& write : writes) {
    if (write.base_sequence != head.sequence) continue;
    is_unconfirmed |= write.cause == UnsyncedCause::kUnconfirmedHead && !head.is_synced;
    has_other_writer |= write.cause != UnsyncedCause::kUnconfirmedHead && write.host_name != mount_name;
  }
  // The save is repeated or continued. An edit in place needs an fsync, unless the head has only a size.
  const bool keeps_data = !file.overwrites_committed_bytes || head.revision.data_bytes == 0;
  return is_unconfirmed && (file.was_emptied || (keeps_data && !has_other_writer));
}

bool is_edit_of_first_save(const UnsyncedWrite& write, const metadata::Head& head,
                           std::span<const UnsyncedWrite> writes) {
  const auto marks_head = [&](const UnsyncedWrite& other) {
    return other.inode_id == write.inode_id && other.cause == UnsyncedCause::kUnconfirmedHead &&
           other.base_sequence == head.sequence;
  };
  return write.cause == UnsyncedCause::kPolicy && write.base_sequence == head.sequence && write.is_closed &&
         write.publication_deadline == Timestamp() && !head.is_synced && std::ranges::any_of(writes, marks_head);
}

Result<bool> has_edit_of_first_save(etcd::KeyValueStore& etcd, const metadata::Inode& inode,
                                    const CallContext& context) {
  if (inode.head.revision.size == 0 || !may_have_first_save(inode)) return false;
  const std::vector<UnsyncedWrite> writes = TRY(metadata::list_unsynced_writes(etcd, {inode.id}, context));
  return std::ranges::any_of(writes,
                             [&](const auto& write) { return is_edit_of_first_save(write, inode.head, writes); });
}

const UnsyncedWrite* find_other_part(std::span<const UnsyncedWrite> writes, const UnsyncedWrite& own_write) {
  const auto found = std::ranges::find_if(writes, [&](const UnsyncedWrite& write) {
    // The writes of a later writer that is killed, or still running, are not yet part of the file. A metadata restore
    // makes the sequences equal.
    return write.host_name != own_write.host_name && write.cause != UnsyncedCause::kUnconfirmedHead &&
           write.base_sequence == own_write.base_sequence &&
           (write.creation_sequence <= own_write.creation_sequence || write.is_closed);
  });
  return found == writes.end() ? nullptr : &*found;
}

// The clocks of two hosts decide only how long this waits.
Result<std::vector<UnsyncedWrite>> wait_for_publications(const UnsyncedWriteLister& list_writes,
                                                         const CallContext& context, Deadline open_save_deadline) {
  const auto is_awaited = [&](const UnsyncedWrite& write) {
    const bool may_be_open = write.cause == UnsyncedCause::kPolicy && !write.is_closed && !write.is_reported;
    return get_wall_time() < write.publication_deadline || (may_be_open && SteadyClock::now() < open_save_deadline);
  };
  const CallContext wait_limit = context.with_timeout(kPublicationTimeout);
  for (net::Backoff backoff(kMinPollInterval, kMaxPollInterval);;) {
    std::vector<UnsyncedWrite> writes = TRY(list_writes());
    if (std::ranges::none_of(writes, is_awaited) || !backoff.wait(wait_limit)) return writes;
  }
}

Result<bool> wait_for_new_head(etcd::KeyValueStore& etcd, const metadata::Inode& inode, const CallContext& context,
                               Deadline open_save_deadline) {
  if (!may_have_first_save(inode)) return false;
  size_t read_count = 0;
  const auto list_writes = [&] {
    ++read_count;
    return metadata::list_unsynced_writes(etcd, {inode.id}, context);
  };
  const std::vector<UnsyncedWrite> writes = TRY(wait_for_publications(list_writes, context, open_save_deadline));
  return read_count > 1 ||
         std::ranges::any_of(writes, [&](const auto& write) { return write.base_sequence > inode.head.sequence; });
}

}  // namespace sparsefs::vfs
