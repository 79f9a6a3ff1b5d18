#include "store/s3/s3_move_notice.h"

#include <spdlog/spdlog.h>

#include "etcd/etcd_gateway.h"
#include "etcd/restore_generation.h"
#include "net/retry.h"

namespace sparsefs::store {
namespace {

constexpr Duration kWriteTimeout = std::chrono::seconds(5);
constexpr uint64_t kMaxNoticeSize = 16 * kKiB;

}  // namespace

std::string format_move_notice_key(const std::string& generation_id) { return "moves/" + generation_id + ".json"; }

void write_move_notice(S3Bucket& bucket, etcd::KeyValueStore& etcd, const MoveNotice& notice,
                       const CallContext& context) {
  const std::string text = etcd::Json{{"destination", notice.destination}, {"sequence", notice.sequence}}.dump();
  const Buffer body = Buffer::copy_from(as_byte_span(text));
  const CallContext attempt = context.with_timeout(kWriteTimeout);
  const Status status = net::retry_while_unavailable(attempt, [&]() -> Status {
    const std::string key = format_move_notice_key(TRY(etcd::read_restore_generation(etcd, attempt)).random_id);
    return bucket.put_object(key, body, /*only_if_absent=*/false, attempt);
  });
  if (!status) spdlog::warn("cannot record the move in the former prefix: {}", status.error().message);
}

Result<std::optional<MoveNotice>> read_move_notice(S3Bucket& bucket, const std::string& generation_id,
                                                   const CallContext& context) {
  const std::string key = format_move_notice_key(generation_id);
  auto body =
      net::retry_while_unavailable(context, [&] { return bucket.get_object(key, {0, kMaxNoticeSize}, context); });
  if (has_error_code(body, ErrorCode::kNotFound)) return std::nullopt;
  const Buffer text = TRY(std::move(body));
  return etcd::decode_json(as_string_view(text.span()), key, [](const etcd::Json& json) {
    return std::optional(MoveNotice{json.at("destination"), json.at("sequence")});
  });
}

}  // namespace sparsefs::store
