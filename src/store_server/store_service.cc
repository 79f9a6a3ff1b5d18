#include "store_server/store_service.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/metrics.h"
#include "store_server/queue_limits.h"

namespace sparsefs::store_server {
namespace {

constexpr uint64_t kMaintenanceRequestSize = 8 * kMiB;
constexpr size_t kMaintenanceConcurrency = 6;
constexpr size_t kVerifyConcurrency = 2;
constexpr uint64_t kMaxUnadmittedBodySize = 8 * kKiB;
constexpr uint64_t kLogSpaceDivisor = 32;
constexpr uint64_t kMaxLogSpace = kGiB;
constexpr uint64_t kNearlyFullDivisor = 10;  // A node is nearly full with less than capacity / divisor available.
constexpr size_t kMaxMaintenanceQueueLength = 16;
constexpr size_t kThreadsPerQueue = 32;
constexpr size_t kMaxClientIdSize = 64;
constexpr uint64_t kMaxQueueTimeoutMs = 600'000;

std::string_view get_header_value(const net::HttpHeaders& headers, std::string_view name) {
  const auto header = headers.find(name);
  return header == headers.end() ? std::string_view() : header->second;
}

AdmissionRequest describe_request(const net::PendingRequest& request) {
  const net::HttpHeaders& headers = request.get_header().headers;
  const uint64_t priority = std::min<uint64_t>(store::get_integer_header(headers, store::kPriorityHeader),
                                               std::to_underlying(Priority::kMaintenance));
  const uint64_t read_size =
      std::min<uint64_t>(store::get_integer_header(headers, store::kReadSizeHeader), format::kMaxChunkSize);
  const uint64_t timeout_ms = store::get_integer_header(headers, store::kTimeoutHeader);
  // Work that starts just before its client gives up is wasted.
  const Duration queue_timeout(timeout_ms == 0 ? kMaxQueueTimeoutMs : std::min(timeout_ms, kMaxQueueTimeoutMs) * 3 / 4);
  return {std::string(get_header_value(headers, store::kClientHeader).substr(0, kMaxClientIdSize)),
          static_cast<Priority>(priority), request.get_content_length() + read_size, make_deadline(queue_timeout)};
}

net::HttpResponder add_queue_time(net::HttpResponder responder, SteadyClock::duration duration) {
  return [responder = std::move(responder), duration](net::HttpResponse response) mutable {
    response.headers.emplace(store::kQueueTimeHeader, std::to_string(std::chrono::floor<Duration>(duration).count()));
    responder(std::move(response));
  };
}

bool reads_only_index(store::Operation operation) {
  using enum store::Operation;
  return std::ranges::contains(std::array{kLocate, kList, kStatus, kDigest, kSummary, kListCells, kFind}, operation);
}

net::HttpResponse make_overload_response() {
  static auto& rejections = get_counter("node_rejected_requests", "Requests refused because of overload");
  rejections.Increment();
  return {store::kOverloadedStatus, {}, {Buffer::copy_from(as_byte_span("the node is overloaded"))}};
}

uint64_t generate_continuity_token() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1, uint64_t{1} << 62)(random);
}

}  // namespace

StoreService::StoreService(StoreNodeOptions options, FragmentDisk& disk, const Scrubber& scrubber,
                           net::HttpClient& http, etcd::KeyValueStore& etcd, store::PlacementCache& placement)
    : options_(std::move(options)),
      disk_(disk),
      scrubber_(scrubber),
      placement_(placement),
      continuity_token_(generate_continuity_token()),
      operations_(options_.name, disk, http, etcd, placement),
      acceptor_(options_.name, options_.data_directory, disk.health(), http, placement),
      bulk_queue_("store-bulk",
                  {.memory_bytes = options_.request_memory, .queue_length = kMaxQueueLength, .is_adaptive = true},
                  kThreadsPerQueue),
      small_queue_("store-small", {kSmallQueueMemory, kMaxQueueLength}, kThreadsPerQueue),
      index_queue_("store-index", {kSmallQueueMemory, kMaxQueueLength}, kThreadsPerQueue),
      maintenance_queue_("store-maintain",
                         {kMaintenanceConcurrency * kMaintenanceRequestSize, kMaxMaintenanceQueueLength},
                         kMaintenanceConcurrency),
      verify_queue_("store-fsck", {kVerifyConcurrency * kMaintenanceRequestSize, kMaxMaintenanceQueueLength},
                    kVerifyConcurrency) {
  refresh_state();
}

StoreService::~StoreService() {
  shutdown_.request_stop();
  for (RequestQueue* queue : {&bulk_queue_, &small_queue_, &index_queue_, &maintenance_queue_, &verify_queue_})
    queue->admission->close();
  faults_.stop();
  acceptor_.stop();
  disk_.wait_for_writes();
}

void StoreService::refresh_state() {
  const auto map = placement_.get_map();
  const std::optional<store::NodeIndex> node = map->find_member(options_.name);
  disk_.set_read_only(!node || map->members()[*node].state != store::ServerState::kActive);
  applied_version_ = map->version();

  const store::NodeStatus status = get_status();
  // A hung disk reports no free space. With that capacity, puts would give kNoSpace when it answers again.
  if (!status.is_disk_hung) {
    unreserved_capacity_ = status.get_unreserved_capacity();
    disk_capacity_ = status.get_space().capacity_bytes;
    disk_free_bytes_ = status.get_space().free_bytes;
  }
  is_nearly_full_ = status.available_bytes < status.capacity_bytes / kNearlyFullDivisor;
  if (std::exchange(logged_disk_error_, status.disk_error) != status.disk_error) {
    const std::string directory = options_.data_directory.string();
    status.disk_error.empty() ? spdlog::info("the disk responds again ({})", directory)
                              : spdlog::error("refusing puts: {} ({})", status.disk_error, directory);
  }
  get_gauge("node_disk_unusable", "1 if the disk has failed or is hung").Set(status.disk_error.empty() ? 0 : 1);
  get_gauge("node_used_bytes", "Disk space of the stored fragments").Set(status.used_bytes);
  get_gauge("node_available_bytes", "Space left for the hosts' fragments").Set(status.available_bytes);
  get_gauge("node_rebuild_reserve_bytes", "Free space that only repair may use").Set(status.rebuild_reserve_bytes);
  get_gauge("node_scrub_age_seconds", "Time within which every fragment was written or read")
      .Set(status.scrub_age_seconds);
  get_gauge("node_fragments", "Stored fragments").Set(status.fragment_count);
  get_gauge("node_damaged_fragments", "Damaged fragments that await repair").Set(status.damaged_fragment_count);
  get_gauge("node_queued_requests", "Requests that wait for admission").Set(status.queued_request_count);
}

store::NodeStatus StoreService::get_status() const {
  // The version is read first: a drain is over only if the count is from after puts were refused.
  const uint64_t version = applied_version_;
  DiskUsage usage = disk_.get_usage();
  // Hosts never see this part of the disk, so that the metadata log can still confirm a removal in a full store.
  const uint64_t log_bytes = std::min(usage.capacity_bytes / kLogSpaceDivisor, kMaxLogSpace);
  usage.capacity_bytes -= log_bytes;
  usage.available_bytes -= std::min(log_bytes, usage.available_bytes);
  const uint64_t reserve_bytes = std::min(rebuild_reserve_bytes_.load(), usage.available_bytes);
  return {version,
          usage.capacity_bytes - reserve_bytes,
          usage.used_bytes,
          usage.available_bytes - reserve_bytes,
          usage.fragment_count,
          usage.damaged_fragment_count,
          bulk_queue_.admission->count_running() + small_queue_.admission->count_running(),
          bulk_queue_.admission->count_queued() + small_queue_.admission->count_queued(),
          usage.is_writable && usage.available_bytes - reserve_bytes >= format::kMaxChunkSize,
          faults_.get_fault_counts(),
          usage.change_token,
          usage.error,
          usage.is_hung,
          continuity_token_,
          usage.has_chunks_without_parity,
          true,
          disk_.list_sweep_sequences(),
          reserve_bytes,
          static_cast<uint64_t>(scrubber_.get_age() / std::chrono::seconds(1)),
          scrubber_.is_overdue()};
}

uint64_t StoreService::get_max_used_bytes(const net::HttpHeaders& put_headers) const {
  if (put_headers.contains(store::kKeepReserveHeader)) return unreserved_capacity_;
  const uint64_t capacity = disk_capacity_;
  if (capacity == 0 || put_headers.contains(store::kUseReserveHeader)) return UINT64_MAX;
  return capacity - std::min(capacity, rebuild_reserve_bytes_.load());
}

Status StoreService::check_disk(store::Operation operation) const {
  using enum store::Operation;
  const bool confirms_durability = operation == kPut || operation == kCheck || operation == kProbe;
  const bool deletes_fragments = operation == kDelete || operation == kSupersede || operation == kSweep;
  const DiskHealth& health = disk_.health();
  // Gets are attempted unless they would hang, because the disk may hold the last copy.
  const bool would_hang = operation == kGet ? health.has_hung_read() : deletes_fragments && health.is_hung();
  return confirms_durability || would_hang ? health.check_usable() : Status();
}

void StoreService::dispatch_request(std::unique_ptr<net::PendingRequest> request) {
  const auto reject = [&](std::unexpected<Error> error) {
    request->discard_body_and_respond(make_response(std::move(error)));
  };
  const net::HttpRequest& header = request->get_header();
  const std::optional<store::Operation> operation = store::parse_operation_target(header.target);
  if (!operation || header.method != "PUT") return reject(make_error(ErrorCode::kUnsupported, "unknown operation"));
  if (operation == store::Operation::kFaults) {
    if (!options_.allow_fault_injection) {
      return reject(
          make_error(ErrorCode::kPermissionDenied, "store_node.allow_fault_injection is off on {}", options_.name));
    }
    return request->accept([this](const net::HttpRequest& message, net::HttpResponder responder) {
      responder(make_response(replace_faults(message.body).transform([] { return net::HttpBody(); })));
    });
  }
  // Two entries of a stale map may name one address, and one node must not pass for two.
  if (get_header_value(header.headers, store::kNodeHeader) !=
      store::format_node_identity(placement_.get_map()->cluster_id(), options_.name)) {
    return reject(make_error(ErrorCode::kUnavailable, "the address belongs to another node, {}", options_.name));
  }
  if (const Status status = check_disk(*operation); !status) return reject(std::unexpected(status.error()));
  faults_.delay_request(*operation, [this, operation = *operation, request = std::move(request)]() mutable {
    admit_request(operation, std::move(request));
  });
}

Status StoreService::replace_faults(const net::HttpBody& body) {
  const store::NodeFaults faults = TRY(store::parse_node_faults(body));
  const MutexLock lock(stall_mutex_);
  if (!faults.stall_puts) injected_stall_.reset();
  if (faults.stall_puts && !injected_stall_) injected_stall_ = disk_.health().begin_operation();
  faults_.set_faults(faults);
  return {};
}

StoreService::RequestQueue& StoreService::select_queue(store::Operation operation, uint64_t size) {
  if (operation == store::Operation::kSweep || operation == store::Operation::kRepair) return maintenance_queue_;
  if (operation == store::Operation::kVerify) return verify_queue_;
  if (size > kMaxSmallRequestSize) return bulk_queue_;
  return reads_only_index(operation) ? index_queue_ : small_queue_;
}

void StoreService::admit_request(store::Operation operation, std::unique_ptr<net::PendingRequest> request) {
  if (faults_.should_fail_request()) {
    return request->discard_body_and_respond(make_response(make_error(ErrorCode::kUnavailable, "injected error")));
  }
  using enum store::Operation;
  if ((operation == kPing || operation == kHeartbeat || operation == kGet) &&
      request->get_content_length() > kMaxUnadmittedBodySize) {
    return request->discard_body_and_respond(
        make_response(make_error(ErrorCode::kInvalidArgument, "the body exceeds {} bytes", kMaxUnadmittedBodySize)));
  }
  // These skip the queues: they tell a busy node from a dead one.
  if (operation == kPing || operation == kHeartbeat) {
    return request->accept([this, operation](const net::HttpRequest& message, net::HttpResponder responder) {
      responder(make_response(operation == kPing ? net::HttpBody() : answer_heartbeat(message)));
    });
  }
  if (operation == kAnchorQuery || operation == kAnchorUpdate) return admit_anchor_request(std::move(request));
  const uint64_t priority = store::get_integer_header(request->get_header().headers, store::kPriorityHeader);
  if ((operation == kGet || operation == kPut) && priority < std::to_underlying(Priority::kMaintenance))
    operations_.get_repair_pacer().record_client_request();
  if (operation == kGet) return admit_get(std::move(request));
  AdmissionRequest admission = describe_request(*request);
  RequestQueue& queue = select_queue(operation, admission.size);
  if (&queue == &maintenance_queue_ || &queue == &verify_queue_) admission.size = kMaintenanceRequestSize;
  auto transfer = operation == kPut ? meter_->begin_transfer() : nullptr;
  queue.admission->enqueue(
      std::move(admission), [this, &queue, operation, transfer = std::move(transfer), arrival_time = SteadyClock::now(),
                             request = std::move(request)](AdmissionPermit permit) mutable {
        if (!permit) return request->discard_body_and_respond(make_overload_response());
        request->accept([this, &queue, operation, transfer = std::move(transfer), permit = std::move(permit),
                         queue_duration = SteadyClock::now() - arrival_time](net::HttpRequest message,
                                                                             net::HttpResponder responder) {
          if (operation == kPut) {
            transfer->set_size(net::get_body_size(message.body));
            return start_put(message, add_queue_time(std::move(responder), queue_duration));
          }
          queue.pool.submit(
              [this, operation, permit, message = std::move(message), responder = std::move(responder)]() mutable {
                run_request(operation, message, std::move(responder));
              });
        });
      });
}

// Readers ask both candidates of a fragment, so the one that lacks it answers from its index, before admission.
void StoreService::admit_get(std::unique_ptr<net::PendingRequest> request) {
  // The handler owns these until the reply is sent.
  struct Resources {
    AdmissionPermit permit;
    std::unique_ptr<TransferMeter::Transfer> transfer;
  };
  request->accept([this, admission = describe_request(*request), resources = std::make_shared<Resources>()](
                      net::HttpRequest message, net::HttpResponder responder) mutable {
    if (const Status status = check_presence(store::get_received_body(message.body)); !status) {
      return send_response(make_response(std::unexpected(status.error())), 0, std::move(responder));
    }
    resources->transfer = meter_->begin_transfer();
    resources->transfer->set_size(admission.size);
    RequestQueue& queue = select_queue(store::Operation::kGet, admission.size);
    auto on_admission = [this, &queue, resources, message = std::move(message),
                         responder = std::move(responder)](AdmissionPermit permit) mutable {
      if (!permit) return responder(make_overload_response());
      resources->permit = std::move(permit);
      queue.pool.submit([this, resources = std::move(resources), message = std::move(message),
                         responder = std::move(responder)]() mutable {
        run_request(store::Operation::kGet, message, std::move(responder));
      });
    };
    queue.admission->enqueue(std::move(admission), std::move(on_admission));
  });
}

// Every commit waits for the anchor, so its requests skip the queues. Each client has at most four in flight.
void StoreService::admit_anchor_request(std::unique_ptr<net::PendingRequest> request) {
  if (request->get_content_length() > store::kMaxPaxosFrameSize) {
    return request->discard_body_and_respond(
        make_response(make_error(ErrorCode::kInvalidArgument, "the body exceeds {} bytes", store::kMaxPaxosFrameSize)));
  }
  request->accept([this](const net::HttpRequest& message, net::HttpResponder responder) {
    const Buffer body = store::get_received_body(message.body);
    faults_.corrupt_bytes(body.span());
    acceptor_.handle_request(
        body.span(), [this, responder = std::move(responder)](const Result<Buffer>& reply) mutable {
          send_response(make_response(reply.transform([](const Buffer& frame) { return net::HttpBody{frame}; })), 0,
                        std::move(responder));
        });
  });
}

Status StoreService::check_presence(const Buffer& get_request) const {
  const store::FragmentId id = TRY(store::decode_fragment_request(get_request)).id;
  if (std::ranges::contains(disk_.locate(id.layout.chunk.key), id, &store::StoredFragment::id)) return {};
  return make_error(ErrorCode::kNotFound, "no such fragment");
}

Result<net::HttpBody> StoreService::answer_heartbeat(const net::HttpRequest& request) {
  down_list_.set_list(TRY(store::DownList::parse(as_string_view(store::get_received_body(request.body).span()))));
  if (request.headers.contains(store::kRebuildReserveHeader))
    rebuild_reserve_bytes_ = store::get_integer_header(request.headers, store::kRebuildReserveHeader);
  store::HeartbeatReply reply = meter_->summarize_transfers();
  reply.has_disk_error = !disk_.health().check_usable();
  reply.capacity_bytes = disk_capacity_;
  reply.free_bytes = disk_free_bytes_;
  reply.rebuilt_bytes = rebuilt_bytes_;
  return net::HttpBody{store::encode_json_message(reply)};
}

void StoreService::run_request(store::Operation operation, const net::HttpRequest& request,
                               net::HttpResponder responder) {
  if (shutdown_.stop_requested()) return;
  net::HttpResponse response = make_response(execute_operation(operation, request));
  const uint64_t transfer_size = operation == store::Operation::kGet ? net::get_body_size(response.body) : 0;
  send_response(std::move(response), transfer_size, std::move(responder));
}

void StoreService::start_put(const net::HttpRequest& request, net::HttpResponder responder) {
  const Buffer record = store::get_received_body(request.body);
  // The metadata log may use the reserve too, at a higher priority.
  const bool is_rebuild =
      request.headers.contains(store::kUseReserveHeader) &&
      store::get_integer_header(request.headers, store::kPriorityHeader) >= std::to_underlying(Priority::kMaintenance);
  auto finish_put = [this, size = record.size(), is_rebuild,
                     responder = std::move(responder)](const Status& status) mutable {
    if (status && is_rebuild) rebuilt_bytes_ += (size + kPageSize - 1) / kPageSize * kPageSize;
    send_response(make_response(status.transform([] { return net::HttpBody(); })), size, std::move(responder));
  };
  faults_.corrupt_bytes(record.span());
  const Result<store::FragmentId> id = NodeOperations::verify_put(record);
  if (!id) return finish_put(std::unexpected(id.error()));
  if (faults_.should_discard_fragment(*id)) {
    ++continuity_token_;
    return finish_put({});
  }
  operations_.start_put(*id, record, std::move(finish_put), get_max_used_bytes(request.headers));
}

void StoreService::send_response(net::HttpResponse response, uint64_t transfer_size, net::HttpResponder responder) {
  if (faults_.should_drop_reply()) return;
  faults_.throttle_transfer(
      transfer_size,
      [response = std::move(response), responder = std::move(responder)]() mutable { responder(std::move(response)); });
}

Result<net::HttpBody> StoreService::execute_operation(store::Operation operation, const net::HttpRequest& request) {
  const Buffer body = store::get_received_body(request.body);
  const uint64_t read_size = store::get_integer_header(request.headers, store::kReadSizeHeader);
  switch (operation) {
    case store::Operation::kGet: {
      net::HttpBody reply = TRY(operations_.get_fragment(body, read_size));
      faults_.corrupt_bytes(reply.front().span());
      return reply;
    }
    case store::Operation::kLocate:
      return operations_.locate_fragments(body);
    case store::Operation::kCheck:
      return operations_.check_fragment(body, read_size);
    case store::Operation::kDelete:
      return operations_.delete_fragment(body);
    case store::Operation::kSupersede:
      return operations_.supersede_fragment(body);
    case store::Operation::kDigest:
      return operations_.digest_groups(body);
    case store::Operation::kSummary:
      return operations_.summarize_index(body);
    case store::Operation::kListCells:
      return operations_.list_cells(body);
    case store::Operation::kVerify:
      return operations_.verify_chunks(body, shutdown_.get_token());
    case store::Operation::kFind:
      return operations_.find_chunks(body);
    case store::Operation::kProbe:
      return disk_.probe_disk().transform([] { return net::HttpBody(); });
    case store::Operation::kList:
      return operations_.list_fragments(body);
    case store::Operation::kSweep:
      return operations_.sweep_groups(body, acceptor_.has_seen_anchor(), shutdown_.get_token());
    case store::Operation::kRepair:
      return operations_.repair_groups(body, shutdown_.get_token());
    case store::Operation::kPlacement:
      return net::HttpBody{Buffer::copy_from(as_byte_span(placement_.get_map()->serialize()))};
    case store::Operation::kStatus:
      if (!disk_.health().is_hung()) std::ignore = disk_.check_files();  // The status has the error.
      return net::HttpBody{store::encode_json_message(get_status())};
    case store::Operation::kPut:
    case store::Operation::kPing:
    case store::Operation::kHeartbeat:
    case store::Operation::kFaults:
    case store::Operation::kAnchorQuery:
    case store::Operation::kAnchorUpdate:
      break;
  }
  return make_error(ErrorCode::kUnsupported, "the operation does not run on a worker thread");
}

net::HttpResponse StoreService::make_response(Result<net::HttpBody> body) const {
  net::HttpResponse response =
      body ? net::HttpResponse{200, {}, *std::move(body)} : store::make_error_response(body.error());
  response.headers.emplace(store::kPlacementHeader, std::to_string(applied_version_));
  response.headers.emplace(store::kQueueLengthHeader, std::to_string(bulk_queue_.admission->count_queued()));
  if (is_nearly_full_) response.headers.emplace(store::kNearlyFullHeader, "1");
  if (auto list = down_list_.get_header_value()) response.headers.emplace(store::kDownListHeader, *std::move(list));
  return response;
}

}  // namespace sparsefs::store_server
