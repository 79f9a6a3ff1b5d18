#include "store/s3/s3_credentials.h"

#include <aws/core/auth/AWSCredentialsProviderChain.h>

namespace sparsefs::store {
namespace {

constexpr Duration kMinReloadInterval = std::chrono::seconds(1);

template <typename Provider>
std::shared_ptr<Aws::Auth::AWSCredentialsProvider> create_provider() {
  return std::make_shared<Provider>();
}

auto choose_source() {
  for (const auto create : {create_provider<Aws::Auth::EnvironmentAWSCredentialsProvider>,
                            create_provider<Aws::Auth::ProfileConfigFileAWSCredentialsProvider>}) {
    if (!create()->GetAWSCredentials().IsEmpty()) return create;
  }
  return create_provider<Aws::Auth::DefaultAWSCredentialsProviderChain>;
}

}  // namespace

ReloadableCredentials::ReloadableCredentials() : create_provider_(choose_source()), provider_(create_provider_()) {}

Aws::Auth::AWSCredentials ReloadableCredentials::GetAWSCredentials() {
  const Provider provider = [&] {
    const MutexLock lock(mutex_);
    return provider_;
  }();
  Aws::Auth::AWSCredentials credentials = provider->GetAWSCredentials();
  const MutexLock lock(mutex_);
  if (!credentials.IsEmpty()) last_credentials_ = std::move(credentials);
  return last_credentials_;
}

void ReloadableCredentials::invalidate() {
  Provider previous;  // Destroyed after the unlock.
  const MutexLock lock(mutex_);
  if (SteadyClock::now() < next_reload_time_) return;
  next_reload_time_ = make_deadline(kMinReloadInterval);
  previous = std::exchange(provider_, create_provider_());
}

}  // namespace sparsefs::store
