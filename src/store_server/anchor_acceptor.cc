#include "store_server/anchor_acceptor.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "store/anchor/acceptor_client.h"

namespace sparsefs::store_server {
namespace {

constexpr size_t kMaxQueuedUpdateCount = 64;
constexpr Duration kOpenRetryInterval = std::chrono::seconds(1);
// It expires only if more than m members, this one included, are down at once. Waiting longer would then stop all
// commits for the sake of a disk that is rarely an old copy.
constexpr Duration kCatchUpTimeout = std::chrono::seconds(3);

}  // namespace

AnchorAcceptor::AnchorAcceptor(std::string node_name, std::filesystem::path directory, DiskHealth& health,
                               net::HttpClient& http, const store::PlacementCache& placement)
    : node_name_(std::move(node_name)),
      directory_(std::move(directory)),
      health_(health),
      http_(http),
      placement_(placement) {
  open_file();
  if (!file_) spdlog::warn("this node cannot hold the anchor yet: {}", file_.error().message);
  worker_ = std::jthread([this](const std::stop_token& stop_token) { run_worker(stop_token); });
}

void AnchorAcceptor::handle_request(ByteSpan body, ReplyCallback callback) {
  Result<store::AcceptorRequest> request = store::decode_acceptor_request(body);
  if (!request) return callback(std::unexpected(request.error()));
  store::AcceptorReply reply;
  {
    const MutexLock lock(mutex_);
    reply = make_reply(*request);
    if (request->vote && !reply.is_catching_up && reply.disk_error.empty()) {
      if (updates_.size() < kMaxQueuedUpdateCount) {
        updates_.push_back({*std::move(request), std::move(callback)});
        return changed_.notify_all();
      }
      reply.disk_error = std::format("{} updates wait for its disk", updates_.size());
    }
  }
  callback(store::encode_acceptor_reply(reply));
}

void AnchorAcceptor::wait_for_catch_up(Duration timeout) {
  const Deadline deadline = make_deadline(timeout);
  const MutexLock lock(mutex_);
  while (is_catching_up_ && open_error_.empty() && changed_.wait_until(mutex_, deadline)) continue;
}

bool AnchorAcceptor::has_seen_anchor() const {
  const MutexLock lock(mutex_);
  return store::get_position(state_.vote).record_number > 0;
}

void AnchorAcceptor::stop() { worker_ = {}; }

void AnchorAcceptor::run_worker(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] {
    const MutexLock lock(mutex_);
    changed_.notify_all();
  });
  for (; !file_; open_file()) {
    if (!sleep_unless_stopped(kOpenRetryInterval, stop_token)) return;
  }
  store::AcceptorState state = catch_up(file_->get_state(), stop_token);
  const bool has_changed = state.vote != file_->get_state().vote || state.promise != file_->get_state().promise;
  while (has_changed && !write_state(state)) {
    if (!sleep_unless_stopped(kOpenRetryInterval, stop_token)) return;
  }
  if (const MutexLock lock(mutex_); std::exchange(is_catching_up_, stop_token.stop_requested())) changed_.notify_all();
  // The updates that have arrived during one write share the next.
  while (!stop_token.stop_requested()) {
    std::vector<Update> updates = take_updates(stop_token);
    state = file_->get_state();
    bool needs_write = !file_->is_id_durable() && state.vote;
    for (const Update& update : updates) needs_write |= state.apply_request(update.request);
    const Status status = needs_write ? write_state(state) : Status();
    for (Update& update : updates) {
      update.callback(status.transform([&] { return store::encode_acceptor_reply(state.make_reply(update.request)); }));
    }
  }
}

void AnchorAcceptor::open_file() {
  file_ = AcceptorFile::open(directory_);
  const MutexLock lock(mutex_);
  open_error_ = file_ ? "" : file_.error().message;
  if (file_) state_ = file_->get_state();
}

store::AcceptorState AnchorAcceptor::catch_up(const store::AcceptorState& state, const std::stop_token& stop_token) {
  const CallContext context{make_deadline(kCatchUpTimeout), Priority::kCommit, stop_token};
  store::AcceptorCatchUp progress(state);
  store::AcceptorClient client(http_);
  std::shared_ptr<const store::PlacementMap> map = placement_.get_map();
  client.start_round(map->cluster_id());
  const size_t other_node_count = std::ranges::count_if(
      map->list_serving_nodes(), [&](store::NodeIndex node) { return map->members()[node].name != node_name_; });
  for (store::VotePointer vote; !progress.is_complete(other_node_count);) {
    // Either can name further nodes, or new addresses.
    if (vote != progress.get_state().vote || map != placement_.get_map()) {
      vote = progress.get_state().vote;
      map = placement_.get_map();
      client.add_serving_nodes(*map, progress.make_query());
      client.add_members(vote->members, *map, progress.make_query());
      client.add_members(vote->next_members, *map, progress.make_query());
    }
    const store::AcceptorClient::Target* target = client.wait_for_attempt(context);
    if (target == nullptr) {
      if (!stop_token.stop_requested())
        spdlog::warn("too few members of the anchor answer, so this node trusts its disk");
      break;
    }
    if (target->reply) progress.add_reply(*target->reply);
  }
  return progress.get_state();
}

std::vector<AnchorAcceptor::Update> AnchorAcceptor::take_updates(const std::stop_token& stop_token) {
  const MutexLock lock(mutex_);
  while (updates_.empty() && !stop_token.stop_requested()) changed_.wait(mutex_);
  return std::exchange(updates_, {});
}

Status AnchorAcceptor::write_state(const store::AcceptorState& state) {
  static auto& write_seconds = get_latency_histogram("node_anchor_write_seconds", "Duration of a write of the anchor");
  const ScopedTimer timer(write_seconds);
  const DiskHealth::Operation operation = health_.begin_operation();
  Status status = file_->write_state(state);
  if (has_error_code(status, ErrorCode::kIo)) health_.record_error(status.error());
  const MutexLock lock(mutex_);
  state_ = file_->get_state();
  return status;
}

store::AcceptorReply AnchorAcceptor::make_reply(const store::AcceptorRequest& request) const {
  store::AcceptorReply reply = state_.make_reply(request);
  const Status disk_status = health_.check_not_failed();  // A hung disk acknowledges no write by itself.
  reply.disk_error = disk_status ? open_error_ : disk_status.error().message;
  reply.is_catching_up = is_catching_up_ && open_error_.empty();
  return reply;
}

}  // namespace sparsefs::store_server
