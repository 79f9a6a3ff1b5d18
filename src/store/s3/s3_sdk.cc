#include "store/s3/s3_sdk.h"

#include <aws/core/Aws.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <curl/curl.h>

namespace sparsefs::store {
namespace {

constexpr long kTransferBufferSize = 256 * kKiB;
// A request that is late by less fails with a timeout, which is the better message.
constexpr Duration kMaxSigningDelay = std::chrono::seconds(30);

thread_local const CallContext* current_context = nullptr;

int check_cancellation(void*, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return current_context->stop_token.stop_requested() ? 1 : 0;
}

class DeadlineHttpClient : public Aws::Http::CurlHttpClient {
 public:
  explicit DeadlineHttpClient(const Aws::Client::ClientConfiguration& configuration) : CurlHttpClient(configuration) {}

 protected:
  // Runs on the calling thread before each request. The SDK resets the options afterwards.
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    if (current_context == nullptr) return;
    // The request is signed by now. Without a URL, one that was signed after its deadline is never sent.
    if (SteadyClock::now() > current_context->deadline + kMaxSigningDelay) curl_easy_setopt(handle, CURLOPT_URL, "");
    const Duration timeout =
        std::clamp<Duration>(std::chrono::ceil<Duration>(current_context->deadline - SteadyClock::now()), Duration(1),
                             std::chrono::hours(1));
    curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.count()));
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_cancellation);
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferSize);
    curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferSize);
  }
};

class DeadlineHttpClientFactory : public Aws::Http::HttpClientFactory {
 public:
  std::shared_ptr<Aws::Http::HttpClient> CreateHttpClient(
      const Aws::Client::ClientConfiguration& configuration) const override {
    return std::make_shared<DeadlineHttpClient>(configuration);
  }

  std::shared_ptr<Aws::Http::HttpRequest> CreateHttpRequest(const Aws::String& uri, Aws::Http::HttpMethod method,
                                                            const Aws::IOStreamFactory& stream_factory) const override {
    return CreateHttpRequest(Aws::Http::URI(uri), method, stream_factory);
  }

  std::shared_ptr<Aws::Http::HttpRequest> CreateHttpRequest(const Aws::Http::URI& uri, Aws::Http::HttpMethod method,
                                                            const Aws::IOStreamFactory& stream_factory) const override {
    auto request = std::make_shared<Aws::Http::Standard::StandardHttpRequest>(uri, method);
    request->SetResponseStreamFactory(stream_factory);
    return request;
  }

  void InitStaticState() override { Aws::Http::CurlHttpClient::InitGlobalState(); }
  void CleanupStaticState() override { Aws::Http::CurlHttpClient::CleanupGlobalState(); }
};

Aws::SDKOptions create_sdk_options() {
  Aws::SDKOptions options;
  options.httpOptions.httpClientFactory_create_fn = [] { return std::make_shared<DeadlineHttpClientFactory>(); };
  options.cryptoOptions.initAndCleanupOpenSSL = false;  // src/net uses OpenSSL for longer.
  // Only credential providers use this event loop, which by default has a thread for every other core.
  options.ioOptions.clientBootstrap_create_fn = [] {
    Aws::Crt::Io::EventLoopGroup event_loops(1);
    Aws::Crt::Io::DefaultHostResolver resolver(event_loops, /*maxHosts=*/8, /*maxTTL=*/30);
    auto bootstrap = std::make_shared<Aws::Crt::Io::ClientBootstrap>(event_loops, resolver);
    bootstrap->EnableBlockingShutdown();
    return bootstrap;
  };
  return options;
}

}  // namespace

AwsSdk::AwsSdk() { Aws::InitAPI(create_sdk_options()); }
AwsSdk::~AwsSdk() { Aws::ShutdownAPI(create_sdk_options()); }

ScopedSdkContext::ScopedSdkContext(const CallContext& context) { current_context = &context; }
ScopedSdkContext::~ScopedSdkContext() { current_context = nullptr; }

}  // namespace sparsefs::store
