#include "simulator/distribution.h"

#include <algorithm>
#include <deque>

#include "cache/peer/chunk_tracker.h"
#include "cache/peer/peer_options.h"
#include "cache/peer/tracker_list.h"
#include "simulator/network.h"

namespace sparsefs::simulator {
namespace {

constexpr uint32_t kChunkSize = format::kMaxChunkSize;
constexpr size_t kStore = SIZE_MAX;
constexpr Duration kFailureTimeout = cache::PeerTimeouts().min_response * 3 / 2;

struct Fetch {
  size_t host_index = 0;
  size_t chunk_index = 0;
  cache::Ticket ticket = cache::kUnassignedTicket;
  size_t source_index = kStore;
  int lookup_count = 0;
  std::vector<std::shared_ptr<Fetch>> waiters;
};
using FetchPointer = std::shared_ptr<Fetch>;

struct Reader {
  Reader(const DistributionScenario& scenario, size_t index)
      : address(std::to_string(index)),
        uplink(scenario.fleet, scenario.fleet.host_link_gbit),
        downlink(scenario.fleet,
                 std::min(scenario.fleet.host_link_gbit, scenario.receive_gib_per_second * kGiB / kBytesPerGbit)) {}

  std::string address;
  Link uplink;
  Link downlink;
  double cycle_phase_seconds = 0;
  std::optional<TimePoint> freeze_time;
  std::vector<size_t> excluded_indexes;
  std::map<size_t, FetchPointer> fetches;  // By chunk. Every earlier chunk that is missing here has arrived.
  size_t next_chunk_index = 0;
  size_t sent_chunk_count = 0;
};

class Distribution {
 public:
  explicit Distribution(const DistributionScenario& scenario)
      : scenario_(scenario),
        simulation_(scenario.fleet),
        start_time_(simulation_.now()),
        store_(scenario.fleet.node_count * scenario.fleet.disk_gib_per_second * kGiB) {
    report_.link_seconds = scenario.chunk_count * kChunkSize / (scenario.fleet.host_link_gbit * kBytesPerGbit);
    for (size_t index = 0; index < cache::kMaxTrackerCount; ++index) trackers_.emplace_back(simulation_.clock());
    for (size_t index = 0; index < scenario.fleet.host_count; ++index) {
      readers_.emplace_back(scenario, index).cycle_phase_seconds = draw_fraction() * scenario.fleet.period_seconds;
      simulation_.schedule_after(to_duration(draw_fraction() * scenario.start_spread_seconds),
                                 [this, index] { start_fetches(index); });
    }
    for (size_t index = 0; index < scenario.frozen_host_count; ++index) {
      readers_.at(index).freeze_time = start_time_ + to_duration(report_.link_seconds / 3);
    }
  }

  DistributionReport run() {
    while (finish_seconds_.size() + scenario_.frozen_host_count < readers_.size()) simulation_.run_next_event();
    report_.median_seconds = finish_seconds_[finish_seconds_.size() / 2];
    report_.slowest_seconds = finish_seconds_.back();
    report_.store_copies /= scenario_.chunk_count;
    report_.max_upload_copies = std::ranges::max(readers_, {}, &Reader::sent_chunk_count).sent_chunk_count /
                                static_cast<double>(scenario_.chunk_count);
    report_.lookups_per_host /= readers_.size();
    return report_;
  }

 private:
  struct Tracker {
    explicit Tracker(const Clock& clock) : state(clock) {}

    cache::ChunkTracker state;
    FifoServer processor{1e9};  // In nanoseconds.
  };

  double draw_fraction() { return simulation_.draw_integer(1 << 20) / double{1 << 20}; }
  bool is_frozen(const Reader& reader) const { return reader.freeze_time && simulation_.now() >= *reader.freeze_time; }
  bool has_puts(const Reader& reader) const {
    const double seconds = to_seconds(simulation_.now() - start_time_) + reader.cycle_phase_seconds;
    return std::fmod(seconds, scenario_.fleet.period_seconds) < scenario_.cycle_seconds;
  }

  // As read-ahead does, a host stays within `fetch_count` chunks of the first that it lacks.
  void start_fetches(size_t host_index) {
    Reader& reader = readers_[host_index];
    while (
        reader.next_chunk_index < scenario_.chunk_count &&
        (reader.fetches.empty() || reader.next_chunk_index < reader.fetches.begin()->first + scenario_.fetch_count)) {
      const auto fetch = std::make_shared<Fetch>(host_index, reader.next_chunk_index++);
      reader.fetches[fetch->chunk_index] = fetch;
      look_up(fetch, std::nullopt);
    }
    if (reader.fetches.empty() && !reader.freeze_time) {
      finish_seconds_.push_back(to_seconds(simulation_.now() - start_time_));
    }
  }

  void look_up(const FetchPointer& fetch, std::optional<cache::SourceFailure> failure) {
    const Reader& reader = readers_[fetch->host_index];
    if (is_frozen(reader)) return;
    if (++fetch->lookup_count > cache::kMaxLookupCount) return receive_chunk(fetch, store_);
    const Hash id = compute_hash({as_byte_span(std::to_string(fetch->chunk_index))});
    cache::LookupRequest request{reader.address, {{1, id}, kChunkSize}, {0, kChunkSize}, fetch->ticket};
    request.upload_share = has_puts(reader) ? 0 : cache::kFullShare;
    if (failure) {
      request.failed_source = readers_[fetch->source_index].address;
      request.failure = *failure;
    }
    ++report_.lookups_per_host;
    Tracker& tracker = trackers_[id.bytes[1] % trackers_.size()];
    const cache::LookupResponse response = tracker.state.assign_sources(request);
    fetch->ticket = response.ticket;
    fetch->source_index = response.has_peer() ? std::stoul(response.parts.front().source) : kStore;
    const TimePoint reply_time = tracker.processor.enqueue_bytes(simulation_.now(), scenario_.lookup_seconds * 1e9);
    simulation_.schedule_at(reply_time + 3 * simulation_.draw_one_way_delay(), [this, fetch] { request_chunk(fetch); });
  }

  void request_chunk(const FetchPointer& fetch) {
    if (fetch->source_index == kStore) return receive_chunk(fetch, store_);
    Reader& source = readers_[fetch->source_index];
    if (is_frozen(source)) return wait_for_timeout(fetch);
    if (has_puts(source)) return look_up(fetch, cache::SourceFailure::kBusy);
    const auto running = source.fetches.find(fetch->chunk_index);
    if (running == source.fetches.end()) {
      ++source.sent_chunk_count;
      return receive_chunk(fetch, source.uplink);
    }
    running->second->waiters.push_back(fetch);
    if (!source.freeze_time) return;
    simulation_.schedule_at(*source.freeze_time, [this, fetch, source_fetch = running->second] {
      if (std::erase(source_fetch->waiters, fetch) > 0) wait_for_timeout(fetch);
    });
  }

  void wait_for_timeout(const FetchPointer& fetch) {
    const bool is_excluded = std::ranges::contains(readers_[fetch->host_index].excluded_indexes, fetch->source_index);
    simulation_.schedule_after(is_excluded ? Duration(0) : kFailureTimeout, [this, fetch] {
      readers_[fetch->host_index].excluded_indexes.push_back(fetch->source_index);
      look_up(fetch, cache::SourceFailure::kUnreachable);
    });
  }

  void receive_chunk(const FetchPointer& fetch, FifoServer& sender) {
    report_.store_copies += &sender == &store_;
    simulation_.schedule_at(sender.enqueue_bytes(simulation_.now(), kChunkSize), [this, fetch] {
      const TimePoint arrival_time = readers_[fetch->host_index].downlink.enqueue_bytes(simulation_.now(), kChunkSize);
      simulation_.schedule_at(arrival_time + to_duration(scenario_.hop_seconds),
                              [this, fetch] { finish_fetch(*fetch); });
    });
  }

  void finish_fetch(Fetch& fetch) {
    Reader& reader = readers_[fetch.host_index];
    if (is_frozen(reader)) return;
    reader.fetches.erase(fetch.chunk_index);
    for (const FetchPointer& waiter : std::exchange(fetch.waiters, {})) request_chunk(waiter);
    start_fetches(fetch.host_index);
  }

  const DistributionScenario scenario_;
  Simulation simulation_;
  const TimePoint start_time_;
  FifoServer store_;
  std::deque<Tracker> trackers_;
  std::vector<Reader> readers_;
  std::vector<double> finish_seconds_;
  DistributionReport report_;
};

}  // namespace

std::string DistributionReport::format_summary() const {
  return std::format(
      "slowest {:.2f} s ({:.2f} link times), median {:.2f} s; the store sent {:.3f} copies, a host at most {:.2f}; "
      "{:.0f} "
      "lookups per host",
      slowest_seconds, slowest_seconds / link_seconds, median_seconds, store_copies, max_upload_copies,
      lookups_per_host);
}

DistributionReport simulate_distribution(const DistributionScenario& scenario) { return Distribution(scenario).run(); }

}  // namespace sparsefs::simulator
