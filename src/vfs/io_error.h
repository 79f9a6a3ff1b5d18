#pragma once

#include "base/result.h"

namespace sparsefs::vfs {

// For reads, writes and flushes, where a missing chunk or a refused certificate must not look like ENOENT or EACCES.
inline std::unexpected<Error> convert_to_io_error(const Error& error) {
  const bool is_meaningful =
      error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kStale || error.code == ErrorCode::kTooLarge;
  return std::unexpected(Error{is_meaningful ? error.code : ErrorCode::kIo, error.message});
}

template <typename T>
Result<T> convert_io_result(Result<T> result) {
  if (result) return result;
  return convert_to_io_error(result.error());
}

}  // namespace sparsefs::vfs
