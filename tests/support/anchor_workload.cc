#include "support/anchor_workload.h"

#include <map>

#include "support/etcd_fixture.h"

namespace sparsefs {
namespace {

constexpr size_t kTokenSize = 5;
// A call that an outage interrupts soon ends with an unknown outcome.
constexpr Duration kCallTimeout = std::chrono::seconds(3);
constexpr Duration kCallInterval{2};  // Keeps the content below its limit for minutes.

size_t hash_content(std::string_view content) { return std::hash<std::string_view>()(content); }

}  // namespace

AnchorWorkload::AnchorWorkload(const AnchorFactory& open_anchor, size_t writer_count, size_t reader_count) {
  for (size_t index = 0; index < writer_count + reader_count; ++index) {
    threads_.emplace_back([this, anchor = open_anchor(), is_writer = index < writer_count](
                              const std::stop_token& stop_token) { run_client(*anchor, is_writer, stop_token); });
  }
}

void AnchorWorkload::run_client(store::Anchor& anchor, bool is_writer, const std::stop_token& stop_token) {
  for (std::optional<store::AnchorValue> value; sleep_unless_stopped(kCallInterval, stop_token);) {
    const CallContext context{make_deadline(kCallTimeout), Priority::kCommit, stop_token};
    Call call{SteadyClock::now()};
    Result<store::AnchorValue> result;
    if (is_writer && value) {
      {
        const MutexLock lock(mutex_);
        call.token = std::format("{:0{}x}", ++token_count_, kTokenSize);
      }
      call.number = value->version.number + 1;
      const std::string content = value->content + call.token;
      result = anchor.compare_and_swap(value->version, content, context).transform([&](const auto& version) {
        return store::AnchorValue{version, content};
      });
    } else {
      result = anchor.read(context);
    }
    value.reset();
    if (result) {
      call.number = result->version.number;
      call.content_hash = hash_content(result->content);
      value = *std::move(result);
    } else {
      call.error = result.error().code;
    }
    record_call(std::move(call));
  }
}

void AnchorWorkload::record_call(Call call) {
  const MutexLock lock(mutex_);
  call.end_time = SteadyClock::now();
  update_count_ += !call.error && !call.token.empty() ? 1 : 0;
  calls_.push_back(std::move(call));
}

void AnchorWorkload::wait_for_updates(size_t count) {
  const auto get_update_count = [&] {
    const MutexLock lock(mutex_);
    return update_count_;
  };
  wait_until([&, expected = get_update_count() + count] { return get_update_count() >= expected; });
}

std::string AnchorWorkload::find_violation(store::Anchor& anchor) {
  threads_.clear();
  const std::string history = unwrap(anchor.read(make_context())).content;
  const MutexLock lock(mutex_);
  std::map<SteadyClock::time_point, uint64_t> min_numbers{{{}, 1}};  // What a call that starts later must see.
  for (const Call& call : calls_) {
    const uint64_t min_number = std::prev(min_numbers.upper_bound(call.start_time))->second;
    if (call.error == ErrorCode::kUnavailable || call.error == ErrorCode::kCancelled) continue;
    if (call.error && call.error != ErrorCode::kConflict) {
      return std::format("a call failed with code {}", std::to_underlying(*call.error));
    }
    // A conflict shows that another update made that version.
    const std::string_view content = std::string_view(history).substr(0, (call.number - 1) * kTokenSize);
    if (content.size() != (call.number - 1) * kTokenSize) return std::format("version {} is lost", call.number);
    if (call.error && content.ends_with(call.token)) return std::format("{} was refused and applied", call.token);
    if (!call.error && call.content_hash != hash_content(content)) {
      return std::format("version {} had two contents", call.number);
    }
    if (!call.error && call.number < min_number + (call.token.empty() ? 0 : 1)) {
      return std::format("a call returned version {} after one had returned {}", call.number, min_number);
    }
    min_numbers[call.end_time] = std::max(call.number, min_numbers.rbegin()->second);
  }
  return "";
}

Duration AnchorWorkload::get_longest_pause() {
  const MutexLock lock(mutex_);
  SteadyClock::duration longest{};
  std::optional<SteadyClock::time_point> previous_time;
  for (const Call& call : calls_) {
    if (call.error || call.token.empty()) continue;
    longest = std::max(longest, call.end_time - previous_time.value_or(call.end_time));
    previous_time = call.end_time;
  }
  return std::chrono::ceil<Duration>(longest);
}

}  // namespace sparsefs
