#include "store_server/async_writer.h"

#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/uio.h>
#include <unistd.h>

namespace sparsefs::store_server {
namespace {

constexpr unsigned kSubmissionQueueSize = 1;     // Each write is submitted at once.
constexpr unsigned kCompletionQueueSize = 1024;  // Further writes go to the workers, so it cannot overflow.
constexpr size_t kWorkerCount = 32;

void log_ring_failure(int result) {
  spdlog::info("io_uring is unavailable, so worker threads write the fragments: {}",
               std::system_category().message(-result));
}

std::shared_ptr<io_uring> create_ring(const File& completion_event) {
  auto storage = std::make_unique<io_uring>();
  io_uring_params parameters{.cq_entries = kCompletionQueueSize, .flags = IORING_SETUP_CQSIZE};
  int result = io_uring_queue_init_params(kSubmissionQueueSize, storage.get(), &parameters);
  if (result == 0) {
    std::shared_ptr<io_uring> ring(storage.release(), [](io_uring* pointer) {
      io_uring_queue_exit(pointer);
      delete pointer;
    });
    result = io_uring_register_eventfd(ring.get(), completion_event.descriptor());
    if (result == 0) return ring;
  }
  log_ring_failure(result);
  return nullptr;
}

}  // namespace

struct AsyncWriter::Write {
  explicit Write(Request write_request) : request(std::move(write_request)) {
    for (const Buffer& part : request.parts) {
      if (!part.empty()) vectors.at(vector_count++) = {part.data(), part.size()};
      size += std::ssize(part.span());
    }
  }

  Request request;
  std::array<iovec, 2> vectors{};
  int vector_count = 0;
  ssize_t size = 0;
  Status status;
};

AsyncWriter::AsyncWriter(File completion_event, std::function<void()> finish_batch)
    : completion_event_(std::move(completion_event)),
      finish_batch_(std::move(finish_batch)),
      ring_(create_ring(completion_event_)),
      is_ring_usable_(ring_ != nullptr),
      workers_("store-write", kWorkerCount),
      completion_thread_([this](const std::stop_token& stop_token) { run_completion_loop(stop_token); }) {}

AsyncWriter::~AsyncWriter() = default;

Result<std::unique_ptr<AsyncWriter>> AsyncWriter::create(std::function<void()> finish_batch) {
  File completion_event(::eventfd(0, EFD_CLOEXEC));
  if (completion_event.descriptor() < 0) return make_system_error("eventfd");
  try {
    return std::unique_ptr<AsyncWriter>(new AsyncWriter(std::move(completion_event), std::move(finish_batch)));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot start the thread that syncs fragments: {}", error.code().message());
  }
}

bool AsyncWriter::uses_io_uring() const {
  const MutexLock lock(submission_mutex_);
  return is_ring_usable_;
}

void AsyncWriter::submit_write(Request request) {
  auto write = std::make_unique<Write>(std::move(request));
  if (!write->request.prepare) try_submit_to_ring(write);
  if (write) submit_to_worker(std::move(write));
}

void AsyncWriter::try_submit_to_ring(std::unique_ptr<Write>& write) {
  const MutexLock submission_lock(submission_mutex_);
  if (!is_ring_usable_) return;
  {
    // This lock also orders the accesses to `write` before those of the completion thread.
    const MutexLock lock(mutex_);
    if (ring_write_count_ == kCompletionQueueSize) return;
    ++ring_write_count_;
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    CHECK(entry != nullptr);
    io_uring_prep_writev(entry, write->request.file->descriptor(), write->vectors.data(), write->vector_count,
                         write->request.offset);
    io_uring_sqe_set_data(entry, write.get());
  }
  const int result = io_uring_submit(ring_.get());
  if (result == 1) {
    std::ignore = write.release();  // take_completed_writes() owns it now.
    return;
  }
  // The entry is still in the queue, so nothing may be submitted again.
  is_ring_usable_ = false;
  log_ring_failure(result);
}

void AsyncWriter::submit_to_worker(std::unique_ptr<Write> write) {
  workers_.submit([this, write = std::move(write)]() mutable {
    Request& request = write->request;
    if (request.prepare) request.prepare();
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pwritev(request.file->descriptor(), write->vectors.data(), write->vector_count, request.offset));
    if (count < 0) {
      write->status = make_system_error("cannot write a fragment");
    } else if (count != write->size) {
      write->status = make_error(ErrorCode::kNoSpace, "the disk is full");
    }
    {
      const MutexLock lock(mutex_);
      worker_completions_.push_back(std::move(write));
    }
    ::eventfd_write(completion_event_.descriptor(), 1);
  });
}

std::vector<std::unique_ptr<AsyncWriter::Write>> AsyncWriter::take_completed_writes() {
  std::vector<std::unique_ptr<Write>> completed_writes;
  std::vector<std::unique_ptr<Write>> failed_writes;
  {
    const MutexLock lock(mutex_);
    completed_writes.swap(worker_completions_);
    io_uring_cqe* entry = nullptr;
    while (ring_ && io_uring_peek_cqe(ring_.get(), &entry) == 0) {
      std::unique_ptr<Write> write(static_cast<Write*>(io_uring_cqe_get_data(entry)));
      (entry->res == write->size ? completed_writes : failed_writes).push_back(std::move(write));
      io_uring_cqe_seen(ring_.get(), entry);
      --ring_write_count_;
    }
  }
  // The ring also fails for reasons of its own, such as the exit of the submitting thread, so only pwritev decides.
  for (auto& write : failed_writes) submit_to_worker(std::move(write));
  return completed_writes;
}

void AsyncWriter::run_completion_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "store-sync");
  const std::stop_callback on_stop(stop_token, [this] { ::eventfd_write(completion_event_.descriptor(), 1); });
  while (!stop_token.stop_requested()) {
    eventfd_t event_count = 0;
    ::eventfd_read(completion_event_.descriptor(), &event_count);  // An interrupted wait only finds nothing.
    std::vector<std::unique_ptr<Write>> writes = take_completed_writes();
    if (writes.empty()) continue;
    for (const auto& write : writes) write->request.on_completion(std::move(write->status));
    writes.clear();
    finish_batch_();
  }
}

}  // namespace sparsefs::store_server
