#include "etcd/key_value_store.h"

#include "base/context_factory.h"
#include "net/retry.h"

namespace sparsefs::etcd {
namespace {

constexpr uint64_t kScanPageSize = 2000;
constexpr int kMaxWideningCount = 3;

}  // namespace

Result<TransactionResult> KeyValueStore::execute_in_batches(std::span<const Operation> operations,
                                                            const CallContext& context) {
  TransactionResult total{.succeeded = true};
  for (size_t start = 0; start < operations.size(); start += kMaxOperationCount) {
    const auto batch = operations.subspan(start, std::min(kMaxOperationCount, operations.size() - start));
    TransactionResult result = TRY(execute({.on_success = {batch.begin(), batch.end()}}, context));
    total.revision = result.revision;
    total.was_resent |= result.was_resent;
    std::ranges::move(result.results, std::back_inserter(total.results));
    std::ranges::copy(result.counts, std::back_inserter(total.counts));
  }
  return total;
}

Result<std::optional<KeyValue>> KeyValueStore::get(const std::string& key, const CallContext& context) {
  TransactionResult result = TRY(execute({.on_success = {Get{key}}}, context));
  if (result.results.at(0).empty()) return std::nullopt;
  return std::move(result.results[0][0]);
}

Result<Sequence> KeyValueStore::update_key(const std::string& key, const KeyUpdate& update,
                                           const CallContext& context) {
  for (net::Backoff backoff;;) {
    const std::optional<KeyValue> stored = TRY(get(key, context));
    const Sequence revision = stored ? stored->mod_revision : 0;
    std::optional<std::string> value = TRY(update(stored));
    if (!value) return revision;
    const auto result = TRY(execute({{require_mod_revision(key, revision)}, {Put{key, *std::move(value)}}}, context));
    if (result.succeeded) return result.revision;
    if (!backoff.wait(context)) return make_error(ErrorCode::kUnavailable, "timeout in updating {}", key);
  }
}

Status KeyValueStore::scan(const std::string& prefix, Sequence revision,
                           const std::function<Status(const KeyValue&)>& visitor, const CallContext& context) {
  Get page = make_prefix_get(prefix, revision);
  page.limit = kScanPageSize;
  // etcd walks the whole range of a request to count its keys, whatever the limit, which would make a scan quadratic.
  // So a page covers only the keys that start with `window`: what the keys of the last full page had in common.
  std::string window = prefix;
  int widening_count = 0;
  for (const ContextFactory contexts(context);;) {
    const auto result = execute({.on_success = {page}}, contexts.make_context());
    if (has_error_code(result, ErrorCode::kTooLarge) && page.limit > 1) {
      page.limit /= 2;
      continue;
    }
    if (!result) return std::unexpected(result.error());
    if (page.revision == 0) page.revision = result->revision;
    // A restore between two pages would otherwise look like the end of the range.
    if (page.revision <= get_sequence_offset()) {
      return make_error(ErrorCode::kConflict, "sequence {} is from before a metadata restore", page.revision);
    }
    const std::vector<KeyValue>& keys = result->results.at(0);
    for (const KeyValue& key : keys) TRY(visitor(key));
    if (keys.size() == page.limit) {
      page.key = keys.back().key + '\0';
      window.assign(keys.back().key.begin(), std::ranges::mismatch(keys.back().key, keys.front().key).in1);
      widening_count = 0;
    } else if (page.range_end == get_prefix_end(prefix)) {
      return {};
    } else {
      page.key = page.range_end;
      window.resize(++widening_count > kMaxWideningCount ? prefix.size() : window.size() - 1);
    }
    page.range_end = get_prefix_end(window);
  }
}

}  // namespace sparsefs::etcd
