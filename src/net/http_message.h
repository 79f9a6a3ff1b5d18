#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace sparsefs::net {

// Header names are lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

// The parts of a body are sent back to back without being copied together. A received body has exactly one part,
// 4 KiB-aligned if it has 4 KiB or more.
using HttpBody = std::vector<Buffer>;

inline uint64_t get_body_size(const HttpBody& body) {
  uint64_t size = 0;
  for (const Buffer& part : body) size += part.size();
  return size;
}

struct HttpRequest {
  std::string method;
  std::string target;
  HttpHeaders headers;
  HttpBody body;
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  HttpBody body;
};

}  // namespace sparsefs::net
