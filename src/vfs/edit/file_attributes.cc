#include "vfs/edit/file_attributes.h"

#include <ranges>

#include "base/hash.h"
#include "etcd/etcd_gateway.h"
#include "metadata/records.h"

namespace sparsefs::vfs {
namespace {

struct FirstAttributes {
  metadata::Permissions permissions;
  std::string user_attribute_hash;
};

bool is_user_attribute(const metadata::ExtendedAttributes::value_type& attribute) {
  return attribute.first.starts_with(metadata::kUserAttributePrefix);
}

std::string hash_user_attributes(const Inode& inode) {
  std::string text;
  for (const auto& [name, value] : inode.extended_attributes | std::views::filter(is_user_attribute)) {
    text += std::format("{} {} {}{}", name.size(), value.size(), name, value);
  }
  return encode_hex(compute_hash({as_byte_span(text)}).bytes);
}

Result<FirstAttributes> decode_first_attributes(const Inode& copy) {
  return etcd::decode_json(copy.extended_attributes.at(metadata::kWorkingCopyAttribute),
                           metadata::kWorkingCopyAttribute, [](const etcd::Json& json) {
                             return FirstAttributes{{json.at("mode"), json.at("uid"), json.at("gid")}, json.at("hash")};
                           });
}

metadata::AttributeChange compute_permission_change(const metadata::Permissions& first, const Inode& copy) {
  metadata::AttributeChange change;
  // A write clears set-ID bits, and the publication does that too.
  const uint32_t mode = copy.get_permissions().mode;
  if (mode != first.mode && mode != (first.mode & ~metadata::get_cleared_set_id_bits(first.mode)))
    change.permissions = mode;
  if (copy.uid != first.uid) change.uid = copy.uid;
  if (copy.gid != first.gid) change.gid = copy.gid;
  return change;
}

// Leaves each attribute of `target` in which `copy` does not differ from `base`.
Status apply_user_attribute_changes(const metadata::ExtendedAttributes& base, const metadata::ExtendedAttributes& copy,
                                    metadata::ExtendedAttributes& target) {
  for (const auto& [name, value] : base | std::views::filter(is_user_attribute)) {
    if (!copy.contains(name)) target.erase(name);
  }
  for (const auto& [name, value] : copy | std::views::filter(is_user_attribute)) {
    const auto found = base.find(name);
    if (found == base.end() || found->second != value)
      TRY(metadata::apply_extended_attribute_change(target, {name, value}));
  }
  return {};
}

}  // namespace

std::string encode_first_attributes(const Inode& copy) {
  return etcd::Json{
      {"mode", copy.get_permissions().mode}, {"uid", copy.uid}, {"gid", copy.gid}, {"hash", hash_user_attributes(copy)}}
      .dump();
}

Result<bool> apply_attribute_changes(const EditCall& call, std::span<const metadata::PinnedInode> copies,
                                     Inode& target) {
  const Inode original = target;
  if (call.caller.uid != 0) TRY(metadata::apply_attribute_change(target, {.clears_set_id_bits = true}));
  std::optional<metadata::ExtendedAttributes> base_attributes;
  for (const Inode& copy : copies | std::views::transform(&metadata::PinnedInode::inode)) {
    if (!metadata::is_working_copy(copy)) continue;
    const FirstAttributes first = TRY(decode_first_attributes(copy));
    const metadata::AttributeChange change = compute_permission_change(first.permissions, copy);
    if ((change.permissions || change.uid || change.gid) &&
        !call.checker.has_owner_rights(original.get_permissions())) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the edit has changed the mode or the group of its working copy, and uid {} does not own {}",
                        call.caller.uid, metadata::quote_name(call.edit.target.name));
    }
    TRY(metadata::apply_attribute_change(target, change));
    if (hash_user_attributes(copy) == first.user_attribute_hash) continue;
    if (!base_attributes) {
      // A target that was created during the edit has no base.
      const Result<Inode> base = call.directory_tree.get_inode(call.edit.get_base_copy_id(), call.make_context());
      base_attributes = (has_error_code(base, ErrorCode::kNotFound) ? original : TRY(base)).extended_attributes;
    }
    TRY(apply_user_attribute_changes(*base_attributes, copy.extended_attributes, target.extended_attributes));
  }
  return target.get_permissions() != original.get_permissions() ||
         target.extended_attributes != original.extended_attributes;
}

}  // namespace sparsefs::vfs
