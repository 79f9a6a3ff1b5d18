#pragma once

#include <atomic>
#include <cstdint>

namespace sparsefs::vfs {

// One handle's part of a limit that all handles of the process share, because any user can open any number of them.
// `total_bytes` must outlive it. Not thread-safe.
class MemoryReservation {
 public:
  MemoryReservation(std::atomic<uint64_t>& total_bytes, uint64_t max_total_bytes)
      : total_bytes_(total_bytes), max_total_bytes_(max_total_bytes) {}
  ~MemoryReservation() { release(); }
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;

  // Replaces the reservation. Fails, and reserves nothing, if the others alone have reached the limit.
  bool try_reserve(uint64_t byte_count) {
    release();
    reserved_bytes_ = byte_count;
    if (total_bytes_.fetch_add(byte_count) < max_total_bytes_) return true;
    release();
    return false;
  }
  void release() {
    total_bytes_ -= reserved_bytes_;
    reserved_bytes_ = 0;
  }

 private:
  std::atomic<uint64_t>& total_bytes_;
  const uint64_t max_total_bytes_;
  uint64_t reserved_bytes_ = 0;
};

}  // namespace sparsefs::vfs
