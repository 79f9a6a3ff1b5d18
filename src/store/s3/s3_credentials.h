#pragma once

#include <aws/core/auth/AWSCredentialsProvider.h>

#include <functional>
#include <memory>

#include "base/mutex.h"
#include "base/units.h"

namespace sparsefs::store {

// The SDK's credentials, which can be read again on demand: the SDK itself keeps those of a file for five minutes, and
// temporary ones until they expire. Requires a live AwsSdk. Thread-safe.
class ReloadableCredentials final : public Aws::Auth::AWSCredentialsProvider {
 public:
  // Chooses the source for good: the environment, else the profile, else the SDK's default chain. Static keys thereby
  // never lead to a request to the instance metadata service.
  ReloadableCredentials();

  // While the source has none, returns the last ones: an unsigned request would be refused like a missing permission.
  Aws::Auth::AWSCredentials GetAWSCredentials() override EXCLUDES(mutex_);
  // Makes the next request read the source again. Has effect at most once a second.
  void invalidate() EXCLUDES(mutex_);

 private:
  using Provider = std::shared_ptr<Aws::Auth::AWSCredentialsProvider>;

  const std::function<Provider()> create_provider_;
  Mutex mutex_;
  Provider provider_ GUARDED_BY(mutex_);
  Aws::Auth::AWSCredentials last_credentials_ GUARDED_BY(mutex_);
  Deadline next_reload_time_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::store
