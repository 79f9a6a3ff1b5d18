#pragma once

#include <optional>
#include <stop_token>

namespace sparsefs {

// While it lives, its token is stopped as soon as `first` or `second` is. Allocates only if `second` can be stopped.
class StopTokenUnion {
 public:
  StopTokenUnion(const std::stop_token& first, const std::stop_token& second) : token_(first) {
    if (!second.stop_possible()) return;
    const std::stop_source source;
    token_ = source.get_token();
    first_callback_.emplace(first, StopRequester{source});
    second_callback_.emplace(second, StopRequester{source});
  }

  const std::stop_token& get_token() const { return token_; }

 private:
  struct StopRequester {
    std::stop_source source;

    void operator()() { source.request_stop(); }
  };

  std::stop_token token_;
  std::optional<std::stop_callback<StopRequester>> first_callback_;
  std::optional<std::stop_callback<StopRequester>> second_callback_;
};

}  // namespace sparsefs
