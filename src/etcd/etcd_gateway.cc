#include "etcd/etcd_gateway.h"

#include <openssl/evp.h>

#include "etcd/grpc_call.h"

namespace sparsefs::etcd {

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), as_byte_span(bytes).data(), static_cast<int>(bytes.size()));
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes((text.size() + 3) / 4 * 3, '\0');
  const int padded_size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()), as_byte_span(text).data(),
                                          static_cast<int>(text.size()));
  const int padding_size = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (padded_size < padding_size) throw std::invalid_argument("invalid base64");
  bytes.resize(padded_size - padding_size);
  return bytes;
}

namespace {

constexpr size_t kMaxQuotedSize = 200;

}  // namespace

uint64_t get_integer(const Json& object, const char* field) { return std::stoull(object.value(field, "0")); }

const Json& get_array(const Json& object, const char* field) {
  static const Json empty_array = Json::array();
  return object.contains(field) ? object.at(field) : empty_array;
}

std::string get_first_address(const Json& object, const char* field) {
  const Json& urls = get_array(object, field);
  const std::string url = urls.empty() ? "" : urls.front().get<std::string>();
  return url.substr(url.rfind('/') + 1);
}

Json nest_transaction(Json transaction) {
  return {{"success", Json::array({{{"request_txn", std::move(transaction)}}})}};
}

Result<std::string> call_gateway(net::HttpClient& http, const std::string& address, const std::string& target,
                                 const Json& request, const CallContext& context) {
  const net::HttpResponse response = TRY(http.send(
      address, {.method = "POST", .target = target, .body = {Buffer::copy_from(as_byte_span(request.dump()))}},
      context));
  std::string body(response.body.empty() ? "" : as_string_view(response.body.front().span()));
  if (response.status == 200) return body;
  const auto [code, message] =
      decode_json(body, "an etcd error", [](const Json& error) {
        return std::pair(error.value("code", 0), error.value("message", ""));
      }).value_or(std::pair(0, std::format("HTTP status {}: {}", response.status, body.substr(0, kMaxQuotedSize))));
  return make_error(classify_grpc_error(code, message), "etcd at {}: {}", address, message);
}

}  // namespace sparsefs::etcd
