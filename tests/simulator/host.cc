#include "simulator/host.h"

#include "overlay/chunk_plan.h"

namespace sparsefs::simulator {

using store::WindowPolicy;

Host::Host(Simulation& simulation, Cluster& cluster, std::string id, PutCounters& counters)
    : simulation_(simulation),
      counters_(counters),
      client_(simulation, cluster, std::move(id)),
      window_(simulation.scenario().min_put_count > 0 ? simulation.scenario().min_put_count
                                                      : WindowPolicy::kMinPutCount) {}

void Host::enqueue_cycle(CycleCallback on_end) {
  cycles_.push_back({simulation_.now(), std::move(on_end)});
  if (cycles_.size() == 1) start_cycle();
}

// The deltas are unaligned and do not overlap.
std::deque<uint32_t> Host::draw_chunk_lengths() {
  overlay::DirtyRangeMap layer;
  for (size_t index = 0; index < simulation_.scenario().delta_count; ++index) {
    layer.assign({index * 32 * kMiB + simulation_.draw_integer(16 * kMiB), kMiB + simulation_.draw_integer(15 * kMiB)},
                 {overlay::StagedBytes()});
  }
  std::deque<uint32_t> lengths;
  for (const auto& plan : overlay::plan_chunks(layer, format::kMaxChunkSize)) lengths.push_back(plan.length);
  return lengths;
}

void Host::start_cycle() {
  chunk_lengths_ = draw_chunk_lengths();
  encode_next_chunk();
}

void Host::encode_next_chunk() {
  if (is_encoding_ || chunk_lengths_.empty() || puts_.size() >= WindowPolicy::kMaxTransferCount) return;
  is_encoding_ = true;
  const double seconds = chunk_lengths_.front() / (simulation_.scenario().encoding_gib_per_second * kGiB);
  simulation_.schedule_after(to_duration(seconds), [this] {
    is_encoding_ = false;
    add_put(chunk_lengths_.front());
    chunk_lengths_.pop_front();
    encode_next_chunk();
  });
}

void Host::add_put(uint32_t plain_length) {
  const Scenario& scenario = simulation_.scenario();
  const store::ChunkLayout layout{client_.cluster().draw_chunk(std::ceil(plain_length * scenario.stored_ratio)),
                                  {scenario.data_fragment_count, scenario.parity_fragment_count}};
  for (uint32_t index = 0; index < layout.count_fragments(); ++index) {
    cycles_.front().record_bytes += store::FragmentId{layout, static_cast<uint8_t>(index)}.get_record_size();
  }
  waiting_puts_.push_back(puts_.insert(puts_.end(), std::make_shared<Put>(client_, layout, counters_)));
  admit_puts();
}

void Host::admit_puts() {
  for (; !waiting_puts_.empty(); waiting_puts_.pop_front()) {
    const auto put = waiting_puts_.front();
    const uint64_t size = (*put)->get_window_size();
    if (!WindowPolicy::is_exempt(size) && !window_.try_start_transfer(size)) return;
    (*put)->start_round([this, put](const WindowPolicy::Outcome& outcome) { finish_round(put, outcome); });
  }
}

void Host::finish_round(std::list<std::shared_ptr<Put>>::iterator put, WindowPolicy::Outcome outcome) {
  outcome.has_waiters = !waiting_puts_.empty();
  if (!WindowPolicy::is_exempt(outcome.size)) window_.finish_transfer(outcome);
  admit_puts();
  if (!(*put)->is_durable()) {
    return simulation_.schedule_after((*put)->draw_retry_delay(), [this, put] {
      waiting_puts_.push_back(put);
      admit_puts();
    });
  }
  puts_.erase(put);
  encode_next_chunk();
  if (!puts_.empty() || !chunk_lengths_.empty()) return;
  simulation_.schedule_after(to_duration(simulation_.scenario().cycle_overhead_seconds), [this] { finish_cycle(); });
}

void Host::finish_cycle() {
  Cycle& cycle = cycles_.front();
  cycle.on_end({to_seconds(simulation_.now() - cycle.scheduled_time),
                cycle.record_bytes / (simulation_.scenario().host_link_gbit * kBytesPerGbit)});
  cycles_.pop_front();
  if (!cycles_.empty()) start_cycle();
}

}  // namespace sparsefs::simulator
