#pragma once

#include "base/buffer.h"

namespace sparsefs::fuse {

// Requests that may wait for one another are in different classes, and WorkerPool keeps a thread for each class.
enum class RequestClass : uint8_t {
  kIndependent,  // Waits for no other request: page reads, writeback, and the requests that have no reply.
  kHelper,       // Any request of the barrier helper.
  kRead,
  kWrite,
  kLookup,
  kAttributeChange,
  kNameChange,
  kOpen,
  kSync,
  kFlush,
  kRelease,
  kLock,
  kLockWait,
  kQuery,
};
inline constexpr size_t kRequestClassCount = static_cast<size_t>(RequestClass::kQuery) + 1;

// Never returns kHelper, which takes a system call to recognize.
RequestClass get_request_class(ByteSpan request);

// Returns the errno for a request that gets no thread. It is 0 if the request must be served, because its handler
// decides what is committed or releases something.
int get_refusal_error_number(RequestClass request_class);

}  // namespace sparsefs::fuse
