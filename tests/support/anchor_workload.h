#pragma once

#include <functional>
#include <thread>

#include "base/mutex.h"
#include "store/anchor/anchor.h"

namespace sparsefs {

// Writers and readers of one anchor, each with its own client and thread, and the record of their calls. Each update
// appends a unique token to the content, so the last content is the order in which the updates took effect.
class AnchorWorkload {
 public:
  using AnchorFactory = std::function<std::unique_ptr<store::Anchor>()>;

  // The anchor must have its first version, with empty content.
  AnchorWorkload(const AnchorFactory& open_anchor, size_t writer_count, size_t reader_count);

  // Returns once `count` more updates have succeeded. Throws after a timeout.
  void wait_for_updates(size_t count) EXCLUDES(mutex_);
  // Stops the clients. Returns a description of a call that is not linearizable, or an empty string.
  std::string find_violation(store::Anchor& anchor) EXCLUDES(mutex_);
  // The longest time in which no update succeeded.
  Duration get_longest_pause() EXCLUDES(mutex_);

 private:
  struct Call {
    SteadyClock::time_point start_time;
    SteadyClock::time_point end_time;
    std::optional<ErrorCode> error;
    std::string token;    // Empty for a read.
    uint64_t number = 0;  // The version that it read, or tried to write.
    size_t content_hash = 0;
  };

  void run_client(store::Anchor& anchor, bool is_writer, const std::stop_token& stop_token) EXCLUDES(mutex_);
  void record_call(Call call) EXCLUDES(mutex_);

  Mutex mutex_;
  std::vector<Call> calls_ GUARDED_BY(mutex_);  // In the order of their ends.
  size_t token_count_ GUARDED_BY(mutex_) = 0;
  size_t update_count_ GUARDED_BY(mutex_) = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace sparsefs
