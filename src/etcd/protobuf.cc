#include "etcd/protobuf.h"

#include <ranges>

namespace sparsefs::etcd {
namespace {

// Wire types, which are the low 3 bits of a tag.
constexpr uint64_t kVarint = 0;
constexpr uint64_t kLengthDelimited = 2;

std::optional<uint64_t> consume_varint(std::string_view& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

}  // namespace

ProtobufWriter& ProtobufWriter::add_integer(uint64_t number, uint64_t value) {
  append_varint(number * 8 + kVarint);
  append_varint(value);
  return *this;
}

ProtobufWriter& ProtobufWriter::add_bytes(uint64_t number, std::string_view value) {
  append_varint(number * 8 + kLengthDelimited);
  append_varint(value.size());
  message_ += value;
  return *this;
}

void ProtobufWriter::append_varint(uint64_t value) {
  for (; value >= 0x80; value >>= 7) message_.push_back(static_cast<char>(value | 0x80));
  message_.push_back(static_cast<char>(value));
}

std::optional<ProtobufMessage> ProtobufMessage::parse(std::string_view input) {
  ProtobufMessage message;
  message.fields_.reserve(8);
  while (!input.empty()) {
    const auto tag = consume_varint(input);
    const auto value = consume_varint(input);
    if (!tag || !value) return std::nullopt;
    if (*tag % 8 == kVarint) {
      message.fields_.push_back({.number = *tag / 8, .integer = *value});
    } else if (*tag % 8 == kLengthDelimited && *value <= input.size()) {
      message.fields_.push_back({.number = *tag / 8, .bytes = input.substr(0, *value)});
      input.remove_prefix(*value);
    } else {
      return std::nullopt;
    }
  }
  return message;
}

std::vector<std::string_view> ProtobufMessage::list_bytes(uint64_t number) const {
  std::vector<std::string_view> elements;
  for (const Field& field : fields_) {
    if (field.number == number) elements.push_back(field.bytes);
  }
  return elements;
}

std::vector<uint64_t> ProtobufMessage::list_integers(uint64_t number) const {
  std::vector<uint64_t> elements;
  for (const Field& field : fields_) {
    if (field.number == number) elements.push_back(field.integer);
  }
  return elements;
}

std::optional<ProtobufMessage::Field> ProtobufMessage::find_field(uint64_t number) const {
  for (const Field& field : std::views::reverse(fields_)) {
    if (field.number == number) return field;
  }
  return std::nullopt;
}

}  // namespace sparsefs::etcd
