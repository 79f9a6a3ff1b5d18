#pragma once

#include <list>

#include "simulator/put.h"

namespace sparsefs::simulator {

// Runs the cycles of one host, one at a time. Corresponds to ChunkUploader and to the put window of ClusterStore.
class Host {
 public:
  using CycleCallback = std::move_only_function<void(CycleResult)>;

  Host(Simulation& simulation, Cluster& cluster, std::string id, PutCounters& counters);

  void enqueue_cycle(CycleCallback on_end);

 private:
  struct Cycle {
    TimePoint scheduled_time;
    CycleCallback on_end;
    uint64_t record_bytes = 0;
  };

  std::deque<uint32_t> draw_chunk_lengths();
  void start_cycle();
  void encode_next_chunk();
  void add_put(uint32_t plain_length);
  void admit_puts();
  void finish_round(std::list<std::shared_ptr<Put>>::iterator put, store::WindowPolicy::Outcome outcome);
  void finish_cycle();

  Simulation& simulation_;
  PutCounters& counters_;
  Client client_;
  store::WindowPolicy window_;
  std::deque<Cycle> cycles_;            // The first one runs.
  std::deque<uint32_t> chunk_lengths_;  // Of the chunks that are not encoded yet.
  bool is_encoding_ = false;
  std::list<std::shared_ptr<Put>> puts_;
  std::deque<std::list<std::shared_ptr<Put>>::iterator> waiting_puts_;
};

}  // namespace sparsefs::simulator
