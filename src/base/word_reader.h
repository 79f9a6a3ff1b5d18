#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace sparsefs {

// Returns nothing unless all of `text` is one number that fits T.
template <typename T = uint64_t>
std::optional<T> parse_integer(std::string_view text, int base = 10) {
  T number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Splits `text` at spaces, tabs and newlines. Unlike a stream it allocates nothing and uses no locale, whose reference
// count all threads share.
class WordReader {
 public:
  explicit WordReader(std::string_view text) : text_(text) {}

  // Empty at the end of the text.
  std::string_view read_word() {
    const auto is_separator = [](char byte) { return byte == ' ' || byte == '\t' || byte == '\n'; };
    const auto begin = std::ranges::find_if_not(text_, is_separator);
    const auto end = std::find_if(begin, text_.end(), is_separator);
    text_ = {end, text_.end()};
    return {begin, end};
  }

  template <typename T = uint64_t>
  std::optional<T> read_number(int base = 10) {
    return parse_integer<T>(read_word(), base);
  }

 private:
  std::string_view text_;
};

}  // namespace sparsefs
