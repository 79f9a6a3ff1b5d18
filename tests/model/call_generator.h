#pragma once

#include "model/scenario_settings.h"

namespace sparsefs::model {

// Draws the system calls of the processes of one host. A method does nothing if the host has no process or handle
// that its call could apply to.
class CallGenerator {
 public:
  CallGenerator(RandomSource& random, const ScenarioSettings& settings, std::vector<CheckedFile>& files,
                CheckedHost& host)
      : random_(random), settings_(settings), files_(files), host_(host) {}

  void run_random_call();
  // Opens, writes and closes a file in a new process, which then exits.
  void save_file(CheckedFile& file, int open_flags);
  void run_delta_cycle();
  // Reads the whole file through every handle.
  void read_files();
  // Retries until each dirty file that has lost nothing accepts a write and an fsync. Faults must have ended.
  void require_progress();
  // Ends every process and delivers every RELEASE.
  void end_processes();

 private:
  struct Descriptor {
    ProcessId process_id = 0;
    CheckedHandle* handle = nullptr;
  };
  enum class Access { kAny, kChange };

  std::optional<Descriptor> draw_descriptor(Access access);
  std::optional<ProcessId> draw_process();
  ByteRange draw_range(uint64_t offset_limit);
  Bytes draw_bytes(uint64_t length);
  std::optional<size_t> draw_suspension_point();

  void open_file();
  void write_ranges();
  void write_ranges_to(const Descriptor& descriptor);
  void truncate_file();
  void punch_hole();
  void clone_range();
  void map_or_unmap_file();
  void store_range();
  void read_range();
  void sync_file();
  void close_descriptor();
  void duplicate_descriptor();
  void fork_process();
  void take_lock();
  void rename_file();
  void kill_closing_process();
  void end_process();
  void release_handles();
  void resume_flush();

  RandomSource& random_;
  const ScenarioSettings& settings_;
  std::vector<CheckedFile>& files_;
  CheckedHost& host_;
};

}  // namespace sparsefs::model
