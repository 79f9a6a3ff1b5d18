#pragma once

#include <nlohmann/json.hpp>

#include "base/json.h"
#include "net/http_client.h"

namespace sparsefs::etcd {

using Json = nlohmann::json;

std::string encode_base64(std::string_view bytes);
// Throws std::invalid_argument, so call it within decode_json().
std::string decode_base64(std::string_view text);

// Returns decode(parsed `text`). An exception, such as that of a missing field, becomes kCorrupt.
template <typename Decode>
auto decode_json(std::string_view text, std::string_view description, Decode decode)
    -> Result<decltype(decode(std::declval<const Json&>()))> {
  try {
    return decode(parse_integer_json(text));
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kCorrupt, "cannot decode {}: {}", description, exception.what());
  }
}

// The gateway writes a 64-bit integer as a string, and omits a field that is zero or empty.
uint64_t get_integer(const Json& object, const char* field);
const Json& get_array(const Json& object, const char* field);
// Returns the "host:port" of the first URL in an array, or an empty string.
std::string get_first_address(const Json& object, const char* field);

// Returns a transaction whose only operation is `transaction`. Send every put this way. While its space alarm is set,
// etcd refuses a logged put unless it is nested, and a 3.4 member that replays such a put after the alarm has been
// cleared applies it, and so diverges. Only a member of release 0.4.0 or older, or an unsupervised one, raises that
// alarm; see kFullDatabaseKey.
Json nest_transaction(Json transaction);

// Makes one POST to etcd's JSON gateway, and returns the body of a successful reply.
Result<std::string> call_gateway(net::HttpClient& http, const std::string& address, const std::string& target,
                                 const Json& request, const CallContext& context);

}  // namespace sparsefs::etcd
