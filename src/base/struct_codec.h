#pragma once

#include <boost/pfr.hpp>
#include <memory>
#include <optional>
#include <stop_token>
#include <unordered_map>
#include <vector>

#include "base/range_map.h"
#include "base/result.h"

namespace sparsefs {

// A pointer, or a container of pointers. It means nothing in another process.
template <typename T>
concept PointerField = std::is_pointer_v<T> || requires { typename T::element_type; } ||
                       requires { typename T::value_type::element_type; };
// The encoding has no such field. A stop token belongs to a running call.
template <typename T>
concept OmittedField = PointerField<T> || std::same_as<T, std::stop_token>;

// Encodes plain structs for another process on this machine, which may run another release. Each function serves both
// directions. Use encode_struct() and decode_struct(). Not thread-safe.
//
// Fields have names. One that the input lacks keeps its default, and one that the decoder lacks fails the decoding. The
// fields that two releases share must be in the same order. A PointerField must be empty, so nothing is dropped
// silently: its owner replaces it with an ObjectIndex.
class StructCodec {
 public:
  StructCodec() = default;  // Encodes.
  explicit StructCodec(std::string_view input) : is_decoding_(true), input_(input) {}

  // After the first failure, this decodes nothing.
  template <typename T>
  void transfer_value(T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      const uint64_t number = transfer_integer(static_cast<uint64_t>(value));
      if (is_decoding_) value = static_cast<T>(number);
    } else if constexpr (requires { transfer_library_type(value); }) {
      transfer_library_type(value);
    } else if constexpr (std::ranges::range<T>) {
      transfer_container(value);
    } else {
      static_assert(std::is_aggregate_v<T>, "only a plain struct can be encoded");
      boost::pfr::for_each_field_with_name(
          value, [this](std::string_view name, auto& field) { this->transfer_field(name, field); });
      end_struct();
    }
  }
  // Returns what was encoded. Fails if a transfer has failed, or if the decoding has left input.
  Result<std::string> finish();

 private:
  // Keeps the first message.
  void record_failure(std::string message);
  uint64_t transfer_integer(uint64_t value);
  // Each element takes at least one byte, which bounds what corrupt input can allocate.
  size_t transfer_size(size_t size);
  // Returns false if the next field of the input has another name. `name` must outlive the codec.
  bool transfer_name(std::string_view name);
  void end_struct();

  template <typename T>
  void transfer_field(std::string_view name, T& value) {
    if constexpr (PointerField<T>) {
      if (value != T{}) record_failure(std::format("the field '{}' has a pointer", name));
    } else if constexpr (!OmittedField<T>) {
      if (transfer_name(name)) transfer_value(value);
    }
  }

  void transfer_library_type(std::string& text);

  template <typename Representation, typename Period>
  void transfer_library_type(std::chrono::duration<Representation, Period>& duration) {
    Representation count = duration.count();
    transfer_value(count);
    if (is_decoding_) duration = std::chrono::duration<Representation, Period>(count);
  }

  template <typename ClockType, typename DurationType>
  void transfer_library_type(std::chrono::time_point<ClockType, DurationType>& time) {
    DurationType duration = time.time_since_epoch();
    transfer_value(duration);
    if (is_decoding_) time = std::chrono::time_point<ClockType, DurationType>(duration);
  }

  template <typename T>
  void transfer_library_type(std::optional<T>& optional) {
    const bool has_value = transfer_integer(optional.has_value()) != 0;
    if (is_decoding_) optional = has_value ? std::optional<T>(std::in_place, T{}) : std::nullopt;
    if (optional) transfer_value(*optional);
  }

  // A pair, a tuple or an array.
  template <typename T>
    requires requires { std::tuple_size<T>::value; }
  void transfer_library_type(T& tuple) {
    std::apply([this](auto&... elements) { (this->transfer_mutable(elements), ...); }, tuple);
  }

  template <typename Value>
  void transfer_library_type(RangeMap<Value>& map) {
    std::vector<std::pair<ByteRange, Value>> ranges;
    map.visit({0, UINT64_MAX}, [&](ByteRange range, Value value) { ranges.emplace_back(range, std::move(value)); });
    transfer_value(ranges);
    if (!is_decoding_ || error_) return;
    map = {};
    for (auto& [range, value] : ranges) map.assign(range, std::move(value));
  }

  // Keys are const only in an encoding, which changes nothing.
  template <typename T>
  void transfer_mutable(const T& value) {
    transfer_value(const_cast<T&>(value));
  }

  template <typename T>
  void transfer_container(T& container) {
    const size_t size = transfer_size(container.size());
    if (!is_decoding_) {
      for (const auto& element : container) transfer_mutable(element);
      return;
    }
    container.clear();
    const auto decode_element = [&](auto element) {
      transfer_value(element);
      container.insert(container.end(), std::move(element));
    };
    for (size_t index = 0; index < size && !error_; ++index) {
      if constexpr (requires { typename T::mapped_type; }) {
        decode_element(std::pair<typename T::key_type, typename T::mapped_type>{});
      } else {
        decode_element(typename T::value_type{});
      }
    }
  }

  const bool is_decoding_ = false;
  std::string_view input_;
  std::string output_;
  std::optional<Error> error_;
  // A name is spelled out once, and is a number from then on. The empty name ends a struct.
  std::unordered_map<const char*, uint64_t> name_ids_;
  std::vector<std::string> names_;
  std::optional<uint64_t> next_name_id_;  // Read from the input, and not matched yet.
};

template <typename T>
Result<std::string> encode_struct(T value) {
  StructCodec codec;
  codec.transfer_value(value);
  return codec.finish();
}

template <typename T>
Result<T> decode_struct(std::string_view input) {
  T value{};
  StructCodec codec(input);
  codec.transfer_value(value);
  TRY(codec.finish());
  return value;
}

}  // namespace sparsefs
