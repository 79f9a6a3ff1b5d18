#include "cache/peer/peer_fetch.h"

namespace sparsefs::cache {
namespace {

// A frozen peer is noticed after the poll time and the response timeout. The former grows while the peer is pending.
constexpr Duration kMinPollTime{100};
constexpr uint64_t kStoreSampleSize = kMiB;

}  // namespace

prometheus::Counter& get_peer_received_counter() {
  static auto& counter = get_counter("peer_received_bytes", "Bytes of verified blocks received from other hosts");
  return counter;
}

PeerFetch::PeerFetch(const Services& services, const format::ChunkRef& chunk, ByteRange range, FetchState& state,
                     const CallContext& context)
    : services_(services),
      chunk_(chunk),
      range_(range),
      state_(state),
      context_(context),
      registration_(services.downloads, chunk, context.priority),
      assembler_(chunk, range),
      position_(range.offset) {}

std::expected<void, SourceFailure> PeerFetch::receive_from_peer(const SourcePart& part, uint64_t end) {
  DownloadWindow& downloads = services_.downloads;
  BlockRequest request{.chunk = chunk_, .is_last_resort = part.is_last_resort};
  uint64_t available_end = position_;
  bool is_source_overloaded = false;
  if (std::exchange(state_.source, part.source) != part.source) state_.progress_time = SteadyClock::now();
  std::optional<Duration> probe_time = services_.timeouts.store_probe * (std::clamp<Ticket>(state_.ticket, 2, 64) - 1);
  while (position_ < end) {
    const auto pending_time = std::chrono::floor<Duration>(SteadyClock::now() - state_.progress_time);
    const bool probes_store = probe_time && pending_time > *probe_time && available_end == position_;
    if (probes_store) probe_time.reset();
    if (pending_time > services_.timeouts.pending || (probes_store && take_store_sample(end))) {
      services_.client.exclude_peer(part.source, {ErrorCode::kUnavailable, "its fetch makes no progress"});
      state_.source.clear();
      if (position_ == end) return {};
      return std::unexpected(SourceFailure::kUnreachable);
    }
    std::optional<DownloadWindow::Transfer> transfer;
    if (available_end > position_) {
      transfer =
          downloads.start_transfer(registration_, DownloadWindow::Source::kPeer, available_end - position_, context_);
      if (!transfer) return std::unexpected(SourceFailure::kAbsent);
    }
    request.range = {position_, end - position_};
    request.max_length = transfer ? format::count_blocks(transfer->size) * format::kBlockSize : downloads.start_poll();
    request.ticket = state_.ticket;
    request.min_fetch_count = registration_.get_min_fetch_count();
    request.poll_time = std::clamp(pending_time / 8, kMinPollTime, kMaxPollTime);
    request.needs_hashes = block_hashes_.empty() && request.max_length > 0;
    const auto result = request_blocks(part.source, request);

    const BlockResponse response = result.value_or(std::nullopt).value_or(BlockResponse());
    const uint64_t length = response.data.size();
    const uint64_t backlog = response.trailer.available_length;
    DownloadEstimator::Verdict verdict;
    if (transfer) {
      verdict = downloads.finish_peer_transfer(*transfer, length, part.source, backlog, response.trailer.receive_rate);
    } else {
      downloads.finish_poll(request.max_length, length);
    }
    if (!result) return std::unexpected(result.error());
    available_end = position_ + length + backlog;
    if (length == 0) continue;
    if (request.needs_hashes) block_hashes_ = response.trailer.block_hashes;
    if (const Status status = append_blocks(response.data); !status) {
      block_hashes_.clear();
      services_.client.exclude_peer(part.source, status.error());
      return std::unexpected(SourceFailure::kUnreachable);
    }
    get_peer_received_counter().Increment(length);
    // The source has heard the complaint by now, and has not refused the request.
    if (std::exchange(is_source_overloaded, verdict.is_source_overloaded) && position_ < end) {
      return std::unexpected(SourceFailure::kBusy);
    }
    // Its own puts delay this host's requests.
    request.missed_rate = services_.store.is_uploading() ? 0 : verdict.missed_rate;
    if (verdict.is_download_slow) services_.uploads.record_slow_download();
    if (verdict.needs_store_sample) take_store_sample(end);
    state_.progress_time = SteadyClock::now();
  }
  return {};
}

std::expected<std::optional<BlockResponse>, SourceFailure> PeerFetch::request_blocks(const std::string& source,
                                                                                     const BlockRequest& request) {
  const Result<net::HttpResponse> response = services_.client.request_blocks(source, request, context_);
  if (!response) return std::unexpected(SourceFailure::kUnreachable);
  if (response->status == kStatusPending) return std::nullopt;
  if (response->status == kStatusAbsent) return std::unexpected(SourceFailure::kAbsent);
  if (response->status == kStatusBusy) return std::unexpected(SourceFailure::kBusy);
  Result<BlockResponse> decoded = decode_block_response(response->body.front(), request);
  if (decoded) return *std::move(decoded);
  services_.client.exclude_peer(source, decoded.error());
  return std::unexpected(SourceFailure::kUnreachable);
}

// The peer is a source of these blocks too, so a store that fails or is slower costs only this timeout.
bool PeerFetch::take_store_sample(uint64_t end) {
  const CallContext context = context_.with_timeout(services_.downloads.get_response_timeout());
  const uint64_t size = std::min(end - position_, kStoreSampleSize);
  return get_from_store(services_.downloads.start_store_sample(size), context).has_value();
}

Status PeerFetch::receive_from_store(uint64_t end) {
  while (position_ < end) {
    const auto transfer =
        services_.downloads.start_transfer(registration_, DownloadWindow::Source::kStore, end - position_, context_);
    if (!transfer) return make_error(ErrorCode::kUnavailable, "the fetch expired behind other fetches");
    TRY(get_from_store(*transfer, context_));
  }
  return {};
}

Status PeerFetch::get_from_store(const DownloadWindow::Transfer& transfer, const CallContext& context) {
  const ByteRange range{position_, transfer.size};
  Result<format::VerifiedBlocks> blocks = services_.store.get(chunk_, range, context);
  services_.downloads.finish_store_transfer(transfer, blocks ? range.length : 0);
  if (!blocks) return std::unexpected(blocks.error());
  if (range == range_) {
    store_blocks_ = *std::move(blocks);
    position_ = range.end();
    return {};
  }
  block_hashes_ = blocks->block_hashes();
  return append_blocks(blocks->data());
}

Status PeerFetch::append_blocks(const Buffer& data) {
  TRY(assembler_.add_part(block_hashes_, position_, data));
  position_ += data.size();
  if (position_ < range_.end()) state_.publish_prefix(assembler_.get_prefix(position_ - range_.offset));
  return {};
}

}  // namespace sparsefs::cache
