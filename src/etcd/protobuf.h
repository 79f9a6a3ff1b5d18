#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// The part of the protobuf wire format that etcd's messages use: varint and length-delimited fields.
namespace sparsefs::etcd {

class ProtobufWriter {
 public:
  // Both write the field even if its value is the default.
  ProtobufWriter& add_integer(uint64_t number, uint64_t value);
  ProtobufWriter& add_bytes(uint64_t number, std::string_view value);

  std::string take_message() { return std::move(message_); }

 private:
  void append_varint(uint64_t value);

  std::string message_;
};

// The fields of one message. It refers to the bytes that it was parsed from.
class ProtobufMessage {
 public:
  // Returns nothing if `input` is truncated or has another wire type.
  static std::optional<ProtobufMessage> parse(std::string_view input);

  // As in proto3, the last occurrence counts, and an absent field is 0 or empty.
  uint64_t get_integer(uint64_t number) const { return find_field(number).value_or(Field()).integer; }
  std::string_view get_bytes(uint64_t number) const { return find_field(number).value_or(Field()).bytes; }
  bool has_field(uint64_t number) const { return find_field(number).has_value(); }
  // The elements of a repeated field of messages.
  std::vector<std::string_view> list_bytes(uint64_t number) const;
  // The elements of a repeated field of integers that is not packed.
  std::vector<uint64_t> list_integers(uint64_t number) const;

 private:
  struct Field {
    uint64_t number = 0;
    uint64_t integer = 0;
    std::string_view bytes;
  };

  std::optional<Field> find_field(uint64_t number) const;

  std::vector<Field> fields_;
};

}  // namespace sparsefs::etcd
