#include "base/struct_codec.h"

namespace sparsefs {

void StructCodec::record_failure(std::string message) {
  if (!error_) error_ = {ErrorCode::kUnsupported, std::move(message)};
  input_ = {};
}

Result<std::string> StructCodec::finish() {
  if (!input_.empty()) record_failure(std::format("the state has {} bytes after its end", input_.size()));
  if (error_) return std::unexpected(*error_);
  return std::move(output_);
}

// LEB128.
uint64_t StructCodec::transfer_integer(uint64_t value) {
  if (!is_decoding_) {
    uint64_t remainder = value;
    for (; remainder >= 0x80; remainder >>= 7) output_.push_back(static_cast<char>(remainder | 0x80));
    output_.push_back(static_cast<char>(remainder));
    return value;
  }
  value = 0;
  for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  record_failure("the state is truncated or corrupt");
  return 0;
}

size_t StructCodec::transfer_size(size_t size) {
  size = transfer_integer(size);
  if (!is_decoding_ || size <= input_.size()) return size;
  record_failure(std::format("a size of {} exceeds the state", size));
  return 0;
}

void StructCodec::transfer_library_type(std::string& text) {
  const size_t size = transfer_size(text.size());
  if (is_decoding_) {
    text = input_.substr(0, size);
    input_.remove_prefix(size);
  } else {
    output_ += text;
  }
}

bool StructCodec::transfer_name(std::string_view name) {
  if (!is_decoding_) {
    const auto [entry, is_new] = name_ids_.try_emplace(name.data(), name_ids_.size());
    transfer_integer(entry->second);
    if (is_new) transfer_value(names_.emplace_back(name));
    return true;
  }
  if (!next_name_id_) {
    const uint64_t id = transfer_integer(0);
    if (id == names_.size()) transfer_value(names_.emplace_back());
    if (id >= names_.size()) record_failure(std::format("the state has no field name {}", id));
    next_name_id_ = id;
  }
  if (error_ || names_[*next_name_id_] != name) return false;
  next_name_id_.reset();
  return true;
}

void StructCodec::end_struct() {
  if (transfer_name("") || error_) return;
  record_failure(
      std::format("the state has a field '{}' that this release does not know", names_[next_name_id_.value_or(0)]));
}

}  // namespace sparsefs
