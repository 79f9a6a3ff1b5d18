#pragma once

#include <concepts>
#include <expected>
#include <format>
#include <string>
#include <string_view>
#include <utility>

namespace sparsefs {

enum class ErrorCode {
  kInvalidArgument,
  kNotFound,
  kExists,
  kNotDirectory,
  kIsDirectory,
  kNotEmpty,
  kNameTooLong,
  kTooLarge,
  kNoSpace,
  kPermissionDenied,
  kReadOnly,
  kUnsupported,
  kStale,        // The object was removed or replaced by another host.
  kConflict,     // A conditional update lost a race.
  kFenced,       // The collector removed this host's registration and pins.
  kUnavailable,  // Transient: a timeout, a refused connection, overload. The outcome of an update is unknown.
  kCancelled,
  kWouldBlock,  // A file lock conflicts with one that is held.
  kDeadlock,    // Waiting for a file lock would never end.
  kCorrupt,
  kIo,
};

struct Error {
  ErrorCode code;
  std::string message;
};

// A subclass and not an alias, so that discarding one is a compile error.
template <typename T>
struct [[nodiscard]] Result : std::expected<T, Error> {
  using std::expected<T, Error>::expected;
  Result() = default;
  // For the results of transform().
  Result(std::expected<T, Error>&& other) : std::expected<T, Error>(std::move(other)) {}

  // That of std::expected refuses a function that returns a subclass.
  template <typename Self, typename Function>
  auto and_then(this Self&& self, Function function) {
    if constexpr (std::is_void_v<T>) {
      return self ? function() : std::unexpected(std::forward<Self>(self).error());
    } else {
      return self ? function(*std::forward<Self>(self)) : std::unexpected(std::forward<Self>(self).error());
    }
  }

  // The operator of std::expected is ambiguous for a subclass.
  bool operator==(const std::same_as<T> auto& value) const { return this->has_value() && **this == value; }
};
using Status = Result<void>;

template <typename... Args>
[[nodiscard]] std::unexpected<Error> make_error(ErrorCode code, std::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{code, std::format(format, std::forward<Args>(args)...)});
}

// Describes the current errno, prefixed with `operation`.
[[nodiscard]] std::unexpected<Error> make_system_error(std::string_view operation);

template <typename T>
[[nodiscard]] bool has_error_code(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace sparsefs

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define TRY(...)                                                            \
  ({                                                                        \
    auto try_result = (__VA_ARGS__);                                        \
    if (!try_result) return std::unexpected(std::move(try_result).error()); \
    *std::move(try_result);                                                 \
  })

// Aborts on a violated invariant, in release builds too. Never use it on external input.
#define CHECK(...) ((__VA_ARGS__) ? void() : ::sparsefs::abort_on_failed_check(#__VA_ARGS__, __FILE__, __LINE__))
