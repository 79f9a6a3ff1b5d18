#include "vfs/control/write_token_table.h"

namespace sparsefs::vfs {
namespace {

constexpr size_t kMaxTokenCount = 4096;
constexpr size_t kTokenLength = 32;

}  // namespace

Status WriteTokenTable::add_token(KernelInodeId node_id, std::string_view token) {
  if (token.size() != kTokenLength) {
    return make_error(ErrorCode::kInvalidArgument, "a write token has {} bytes, not {}", kTokenLength, token.size());
  }
  const MutexLock lock(mutex_);
  if (tokens_.size() == kMaxTokenCount) tokens_.pop_front();
  tokens_.emplace_back(node_id, token);
  return {};
}

bool WriteTokenTable::take_token(KernelInodeId node_id, const std::string& token) {
  const MutexLock lock(mutex_);
  return std::erase(tokens_, std::pair(node_id, token)) > 0;
}

}  // namespace sparsefs::vfs
