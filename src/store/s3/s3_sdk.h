#pragma once

#include "base/call_context.h"

namespace sparsefs::store {

// Keeps the AWS SDK initialized. It must outlive every SDK object. Makes no network request.
class AwsSdk {
 public:
  AwsSdk();
  ~AwsSdk();
  AwsSdk(const AwsSdk&) = delete;
  AwsSdk& operator=(const AwsSdk&) = delete;
};

// While it exists, the SDK's HTTP requests on this thread end at the deadline of `context`, and within about a second
// of a stop request. The SDK itself has only per-client timeouts, and cancels a request only while its data flows.
class ScopedSdkContext {
 public:
  explicit ScopedSdkContext(const CallContext& context);
  ~ScopedSdkContext();
  ScopedSdkContext(const ScopedSdkContext&) = delete;
  ScopedSdkContext& operator=(const ScopedSdkContext&) = delete;
};

}  // namespace sparsefs::store
