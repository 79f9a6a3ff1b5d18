#include "metadata/edit/edit_names.h"

#include <sys/stat.h>

#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

constexpr std::string_view kEditNamePrefix = "edit-";

// The value of the attribute is a sequence of numbers with keys::kNumberLength digits each.
std::optional<uint64_t> find_number(const Inode& inode, const char* attribute_name, size_t index) {
  const auto found = inode.extended_attributes.find(attribute_name);
  if (found == inode.extended_attributes.end() || found->second.size() < index * keys::kNumberLength) {
    return std::nullopt;
  }
  const auto number = keys::parse_number(std::string_view(found->second).substr(index * keys::kNumberLength), "");
  return number ? std::optional(*number) : std::nullopt;
}

}  // namespace

std::string encode_origin(const Origin& origin) {
  return std::format("{:016x}{:016x}", origin.inode_id, origin.sequence);
}

std::optional<Origin> find_origin(const Inode& inode) {
  const auto inode_id = find_number(inode, kOriginAttribute, 0);
  const auto sequence = find_number(inode, kOriginAttribute, 1);
  if (!inode_id || !sequence) return std::nullopt;
  return Origin{*inode_id, *sequence};
}

std::optional<InodeId> find_reference_directory(const Inode& inode) {
  return find_number(inode, kReferenceAttribute, 0);
}

Policy get_published_policy(const Inode& inode) {
  const auto marker = inode.extended_attributes.find(kWorkingCopyAttribute);
  if (!S_ISDIR(inode.mode) || marker == inode.extended_attributes.end()) return inode.own_policy;
  const auto decode = [](const etcd::Json& values) { return values.get<PolicyValues>(); };
  const auto values = etcd::decode_json(marker->second, kWorkingCopyAttribute, decode);
  return assign_policy_values({}, values.value_or(PolicyValues())).value_or(Policy());
}

void set_published_policy(Inode& directory, const Policy& policy) {
  directory.extended_attributes[kWorkingCopyAttribute] = nlohmann::json(format_policy_values(policy)).dump();
}

std::string format_edit_name(InodeId id) { return std::format("{}{:016x}", kEditNamePrefix, id); }

EntryName make_result_name(InodeId id, InodeId result_id) { return {id, std::format("result-{:016x}", result_id)}; }

std::optional<EntryName> resolve_edit_name(const Inode& directory, std::string_view name, uint32_t uid) {
  // The kernel permits one path to a directory, so the entry names the only parent that shows it.
  if (name.starts_with(kEditNamePrefix) && name.size() == kEditNamePrefix.size() + keys::kNumberLength) {
    return EntryName{kEditRootId, std::format("{}-in-{:016x}", name, directory.id)};
  }
  // A later chmod does not reach the previous state.
  if (name != kPreviousName || (uid != 0 && uid != directory.uid)) return std::nullopt;
  return find_number(directory, kPreviousAttribute, 0).transform([&](InodeId id) {
    return make_result_name(id, directory.id);
  });
}

}  // namespace sparsefs::metadata
