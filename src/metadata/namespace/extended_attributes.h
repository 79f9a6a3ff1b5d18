#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"

namespace sparsefs::metadata {

inline constexpr std::string_view kUserAttributePrefix = "user.";
// For all names and values of one inode. They are in its attributes record, which each lookup and listing reads.
inline constexpr size_t kMaxExtendedAttributesSize = 4096;
inline constexpr uint64_t kMinExtendedAttributesFormatVersion = 3;

// Each name includes kUserAttributePrefix. Names and values are any bytes.
using ExtendedAttributes = std::map<std::string, std::string>;

struct ExtendedAttributeChange {
  std::string name;
  std::optional<std::string> value;  // If absent, the attribute is removed.
  bool requires_absent = false;
  bool requires_present = false;
};

// Fails, and changes nothing, with kExists for `requires_absent`, with kInvalidArgument for `requires_present`
// (kNotFound would mean the inode), and with kNoSpace above kMaxExtendedAttributesSize.
Status apply_extended_attribute_change(ExtendedAttributes& attributes, const ExtendedAttributeChange& change);

}  // namespace sparsefs::metadata
