#include "cli/user_attributes.h"

#include <sys/xattr.h>

#include <array>
#include <ranges>

namespace sparsefs::cli {

Result<metadata::ExtendedAttributes> read_user_attributes(const File& file, const std::filesystem::path& path) {
  const auto make_read_error = [&] { return make_system_error("cannot read the attributes of " + path.string()); };
  metadata::ExtendedAttributes attributes;
  std::array<char, 2 * metadata::kMaxExtendedAttributesSize> buffer{};  // A list adds a NUL to each name.
  const ssize_t list_length = ::flistxattr(file.descriptor(), buffer.data(), buffer.size());
  if (list_length < 0 && errno == EOPNOTSUPP) return attributes;  // A mount of release 0.2.0.
  if (list_length < 0) return make_read_error();
  const std::string names(buffer.data(), list_length);
  for (const auto part : std::views::split(names, '\0')) {
    const std::string name(part.begin(), part.end());
    if (!name.starts_with(metadata::kUserAttributePrefix)) continue;
    const ssize_t length = ::fgetxattr(file.descriptor(), name.c_str(), buffer.data(), buffer.size());
    if (length < 0 && errno != ENODATA) return make_read_error();
    if (length >= 0) attributes[name].assign(buffer.data(), length);
  }
  return attributes;
}

Status replace_user_attributes(const File& file, const std::filesystem::path& path,
                               const metadata::ExtendedAttributes& attributes) {
  const auto make_write_error = [&] { return make_system_error("cannot change the attributes of " + path.string()); };
  metadata::ExtendedAttributes missing = attributes;
  // The removals come first, so that the total stays within the limit.
  for (const auto& [name, value] : TRY(read_user_attributes(file, path))) {
    if (const auto expected = missing.find(name); expected != missing.end() && expected->second == value) {
      missing.erase(expected);
    } else if (::fremovexattr(file.descriptor(), name.c_str()) != 0 && errno != ENODATA) {
      return make_write_error();
    }
  }
  for (const auto& [name, value] : missing) {
    if (::fsetxattr(file.descriptor(), name.c_str(), value.data(), value.size(), 0) != 0) return make_write_error();
  }
  return {};
}

}  // namespace sparsefs::cli
