#include "vfs/data/page_fault_table.h"

namespace sparsefs::vfs {

void PageFaultTable::record_fault(ByteRange range, uint32_t process_id) {
  MutexLock lock(mutex_);
  if (faults_.range_count() >= max_entry_count_) faults_ = {};
  faults_.assign(range, {process_id});
}

void PageFaultTable::clear_range(ByteRange range) {
  MutexLock lock(mutex_);
  faults_.erase(range);
  if (faults_.range_count() > max_entry_count_) faults_ = {};
}

void PageFaultTable::record_writeback(ByteRange range) {
  MutexLock lock(mutex_);
  if (storing_processes_.size() > max_entry_count_) storing_processes_.clear();
  std::set<uint32_t> processes;
  faults_.visit(range, [&](ByteRange, Fault fault) { processes.insert(fault.process_id); });
  storing_processes_.merge(processes);
}

bool PageFaultTable::has_processes() {
  MutexLock lock(mutex_);
  return !faults_.empty() || !storing_processes_.empty();
}

std::set<uint32_t> PageFaultTable::list_processes() {
  MutexLock lock(mutex_);
  std::set<uint32_t> process_ids = storing_processes_;
  faults_.visit({0, INT64_MAX}, [&](ByteRange, const Fault& fault) { process_ids.insert(fault.process_id); });
  return process_ids;
}

bool PageFaultTable::take_stores(uint32_t process_id) {
  MutexLock lock(mutex_);
  return storing_processes_.erase(process_id) > 0;
}

bool PageFaultTable::has_other_stores(uint32_t process_id) {
  MutexLock lock(mutex_);
  return storing_processes_.size() > storing_processes_.count(process_id);
}

void PageFaultTable::remove_process(uint32_t process_id) {
  MutexLock lock(mutex_);
  storing_processes_.erase(process_id);
  std::vector<ByteRange> ranges;
  faults_.visit({0, INT64_MAX}, [&](ByteRange range, Fault fault) {
    if (fault.process_id == process_id) ranges.push_back(range);
  });
  for (const ByteRange range : ranges) faults_.erase(range);
}

}  // namespace sparsefs::vfs
