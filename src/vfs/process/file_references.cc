#include "vfs/process/file_references.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/procfs.h"

namespace sparsefs::vfs {
namespace {

using procfs::TaskId;

// For a task that has a descriptor of the file. Before Linux 5.14, each of its descriptors may be that one.
bool may_have_access_mode(TaskId id, ino_t inode_number, AccessModes modes) {
  const auto descriptors = procfs::list_descriptors(id);
  return modes.any() && (!descriptors || std::ranges::any_of(*descriptors, [&](int descriptor) {
           const auto state = procfs::read_descriptor_state(id, descriptor);
           if (!state) return state.error().code != ErrorCode::kNotFound;
           return state->inode_number.value_or(inode_number) == inode_number && (state->open_flags & O_PATH) == 0 &&
                  modes[state->open_flags & O_ACCMODE];
         }));
}

class ReferenceScanner {
 public:
  ReferenceScanner(dev_t device, const AccessModesByInode& files) : device_(device), files_(files) {
    for (const auto& [inode_number, modes] : files) references_[inode_number] = {};
  }

  bool find_descriptor(TaskId thread_id) {
    scan_descriptors(thread_id);
    return held_file_count_ > 0;
  }

  ReferencesByInode scan_processes(const ListMappings& list_mappings) {
    for (const TaskId process_id : take_list(procfs::kSelf, procfs::list_processes())) {
      // A process whose main thread has exited shows its descriptors and mappings only in its other threads.
      if (!scan_task(process_id, list_mappings)) {
        for (const TaskId thread_id : take_list(process_id, procfs::list_threads(process_id))) {
          if (thread_id != process_id && scan_task(thread_id, list_mappings)) break;
        }
      }
      if (held_file_count_ == references_.size()) break;
    }
    for (auto& [inode_number, references] : references_) {
      references.uninspected_start_time = uninspected_start_time_;
      references.untraceable_start_time = untraceable_start_time_;
    }
    return references_;
  }

 private:
  // A task that has exited has no references; any other failure leaves them unknown.
  template <typename T>
  std::vector<T> take_list(TaskId id, Result<std::vector<T>> list) {
    if (list) return *std::move(list);
    if (list.error().code != ErrorCode::kNotFound && !procfs::is_absent(id)) record_failure(id, list.error());
    return {};
  }

  void record_failure(TaskId id, const Error& error) {
    const auto status = procfs::read_status(id);
    if (status && !status->has_address_space) return;
    const auto statistics = procfs::read_statistics(id);
    if (procfs::is_absent(id)) return;
    // Any other error may have hidden an opener.
    const bool is_untraceable = statistics && error.code == ErrorCode::kPermissionDenied;
    const uint64_t start_time = is_untraceable ? statistics->start_time : UINT64_MAX;
    uninspected_start_time_ = std::max(uninspected_start_time_.value_or(0), start_time);
    if (!status || status->real_uid == geteuid())
      untraceable_start_time_ = std::max(untraceable_start_time_.value_or(0), start_time);
  }

  FileReferences* find_references(const procfs::FileIdentity& file) {
    const auto found = file.device == device_ ? references_.find(file.inode_number) : references_.end();
    return found == references_.end() ? nullptr : &found->second;
  }

  // Returns false if the task has no address space.
  bool scan_task(TaskId id, const ListMappings& list_mappings) {
    scan_descriptors(id);
    auto mappings = list_mappings(id);
    if (has_error_code(mappings, ErrorCode::kUnavailable)) {
      for (auto& [inode_number, references] : references_) references.has_blocked_process = true;
      return true;
    }
    const bool may_have_address_space = !mappings || !mappings->empty();
    for (const procfs::Mapping& mapping : take_list(id, std::move(mappings))) {
      if (FileReferences* references = find_references(mapping.file)) {
        (mapping.is_shared ? references->has_shared_mapping : references->has_private_mapping) = true;
      }
    }
    return may_have_address_space;
  }

  void scan_descriptors(TaskId id) {
    std::set<ino_t> inode_numbers;
    for (const procfs::FileIdentity& file : take_list(id, procfs::list_open_files(id))) {
      if (find_references(file) != nullptr) inode_numbers.insert(file.inode_number);
    }
    for (const ino_t inode_number : inode_numbers) {
      FileReferences& references = references_.at(inode_number);
      if (references.has_descriptor || !may_have_access_mode(id, inode_number, files_.at(inode_number))) continue;
      references.has_descriptor = true;
      references.holder_id = id;
      ++held_file_count_;
    }
  }

  const dev_t device_;
  const AccessModesByInode files_;
  ReferencesByInode references_;
  size_t held_file_count_ = 0;
  std::optional<uint64_t> uninspected_start_time_;
  std::optional<uint64_t> untraceable_start_time_;
};

}  // namespace

ReferencesByInode scan_file_references(dev_t device, const AccessModesByInode& files,
                                       const ListMappings& list_mappings) {
  return ReferenceScanner(device, files).scan_processes(list_mappings);
}

bool has_file_descriptor(uint32_t thread_id, dev_t device, ino_t inode_number, AccessModes modes) {
  return ReferenceScanner(device, {{inode_number, modes}}).find_descriptor(thread_id);
}

}  // namespace sparsefs::vfs
