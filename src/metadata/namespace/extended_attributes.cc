#include "metadata/namespace/extended_attributes.h"

namespace sparsefs::metadata {

Status apply_extended_attribute_change(ExtendedAttributes& attributes, const ExtendedAttributeChange& change) {
  const bool is_present = attributes.contains(change.name);
  if (is_present && change.requires_absent) return make_error(ErrorCode::kExists, "the extended attribute exists");
  if (!is_present && change.requires_present) {
    return make_error(ErrorCode::kInvalidArgument, "the extended attribute does not exist");
  }
  if (!change.value) {
    attributes.erase(change.name);
    return {};
  }
  size_t total_size = change.name.size() + change.value->size();
  for (const auto& [name, value] : attributes) {
    if (name != change.name && name.starts_with(kUserAttributePrefix)) total_size += name.size() + value.size();
  }
  // Those of the mount are short, and must take no space from a user.
  if (change.name.starts_with(kUserAttributePrefix) && total_size > kMaxExtendedAttributesSize) {
    return make_error(ErrorCode::kNoSpace, "extended attributes of {} bytes exceed the limit of {}", total_size,
                      kMaxExtendedAttributesSize);
  }
  attributes[change.name] = *change.value;
  return {};
}

}  // namespace sparsefs::metadata
