// mount_state_layouts/ has the layout of each revision of the current kStateVersion, named VERSION.REVISION.txt.

#include "fuse/mount_state.h"

#include <gtest/gtest.h>

#include <ranges>
#include <source_location>

#include "base/file.h"
#include "base/struct_codec.h"

namespace sparsefs::fuse {
namespace {

template <auto kValue>
std::string_view find_enumerator_name() {
  // The signature ends in "kValue = NAMESPACE::Type::kName", or in a cast if the value has no name.
  std::string_view name = std::source_location::current().function_name();
  name.remove_prefix(name.find("kValue = "));
  name = name.substr(0, name.find_first_of(";]"));
  return name.contains('(') ? "" : name.substr(name.rfind(':') + 1);
}

// Lists what the encoding of a type depends on, with one indented line for each field, element and enumerator.
class LayoutWriter {
 public:
  template <typename T>
  void describe_type(std::string_view name, size_t depth = 0) {
    const auto add_line = [&](std::string_view type) { text_ += std::format("{:{}}{}: {}\n", "", depth, name, type); };
    if constexpr (std::is_enum_v<T>) {
      add_line("enum");
      describe_enumerators<T>(depth + 1, std::make_index_sequence<kMaxEnumeratorCount>());
    } else if constexpr (std::is_integral_v<T>) {
      add_line(std::same_as<T, bool> ? "bool" : std::format("{}{}", std::is_signed_v<T> ? "i" : "u", 8 * sizeof(T)));
    } else if constexpr (std::same_as<T, std::string>) {
      add_line("string");
    } else if constexpr (requires { typename T::clock; }) {
      add_line(std::format("{} time in 1/{} s", T::clock::is_steady ? "steady" : "wall", T::period::den));
    } else if constexpr (requires { typename T::period; }) {
      add_line(std::format("duration in {}/{} s", T::period::num, T::period::den));
    } else if constexpr (requires { std::tuple_size<T>::value; }) {
      add_line(std::format("tuple of {}", std::tuple_size_v<T>));
      describe_elements<T>(depth + 1);
    } else if constexpr (requires { typename T::value_type; }) {
      add_line(requires(T value) { value.has_value(); } ? "optional" : "sequence");
      describe_type<std::remove_const_t<typename T::value_type>>("value", depth + 1);
    } else if constexpr (std::is_aggregate_v<T>) {
      add_line("struct");
      describe_fields<T>(depth + 1, std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    } else {
      add_line("range map");
      describe_range_value(static_cast<T*>(nullptr), depth + 1);
    }
  }
  const std::string& get_text() const { return text_; }

 private:
  static constexpr size_t kMaxEnumeratorCount = 40;

  template <typename T, size_t... kIndexes>
  void describe_enumerators(size_t depth, std::index_sequence<kIndexes...>) {
    const std::array names{find_enumerator_name<static_cast<T>(kIndexes)>()...};
    EXPECT_EQ(names.back(), "");
    for (size_t value = 0; value < names.size(); ++value) {
      if (!names[value].empty()) text_ += std::format("{:{}}{} = {}\n", "", depth, names[value], value);
    }
  }

  template <typename T, size_t kIndex = 0>
  void describe_elements(size_t depth) {
    if constexpr (kIndex < (std::ranges::range<T> ? 1 : std::tuple_size_v<T>)) {  // An array has one type.
      describe_type<std::remove_const_t<std::tuple_element_t<kIndex, T>>>(std::to_string(kIndex), depth);
      describe_elements<T, kIndex + 1>(depth);
    }
  }

  template <typename T, size_t... kIndexes>
  void describe_fields([[maybe_unused]] size_t depth, std::index_sequence<kIndexes...>) {
    (describe_field<boost::pfr::tuple_element_t<kIndexes, T>>(boost::pfr::get_name<kIndexes, T>(), depth), ...);
  }

  template <typename T>
  void describe_field(std::string_view name, size_t depth) {
    if constexpr (!OmittedField<T>) describe_type<T>(name, depth);
  }

  template <typename Value>
  void describe_range_value(RangeMap<Value>*, size_t depth) {
    describe_type<Value>("value", depth);
  }

  std::string text_;
};

std::string describe_mount_state() {
  LayoutWriter writer;
  writer.describe_type<MountState>("MountState");
  return writer.get_text();
}

std::string format_layout_name(uint32_t revision) {
  return std::format("{}.{}.txt", kStateVersion.substr(kStateVersion.rfind(' ') + 1), revision);
}

Result<std::string> read_layout(uint32_t revision) {
  return read_file(std::filesystem::path(SPARSEFS_LAYOUT_DIRECTORY) / format_layout_name(revision));
}

// Returns each line of `layout` after those under which it is indented.
std::vector<std::string> list_paths(std::string_view layout) {
  std::vector<std::string> paths;
  std::vector<std::string> parents{""};
  for (const auto part : layout | std::views::split('\n')) {
    const std::string_view line(part);
    if (line.empty()) continue;
    const size_t depth = line.find_first_not_of(' ');
    parents.resize(depth + 1);
    paths.push_back(parents.emplace_back(std::format("{}/{}", parents[depth], line.substr(depth))));
  }
  return paths;
}

// Returns the first path of `old_layout` that `new_layout` lacks, or has in another order.
std::optional<std::string> find_incompatibility(std::string_view old_layout, std::string_view new_layout) {
  const std::vector<std::string> new_paths = list_paths(new_layout);
  auto position = new_paths.begin();
  for (const std::string& path : list_paths(old_layout)) {
    position = std::find(position, new_paths.end(), path);
    if (position == new_paths.end()) return path;
  }
  return std::nullopt;
}

TEST(MountStateTest, LayoutIsThatOfItsVersionAndRevision) {
  const std::string layout = describe_mount_state();
  if (read_layout(kStateRevision) == layout) return;
  const std::filesystem::path path = std::filesystem::absolute("mount_state_layout.txt");
  ASSERT_TRUE(write_file(path, layout));
  FAIL() << "MountState does not have the layout " << format_layout_name(kStateRevision)
         << ". Raise kStateRevision or kStateVersion, and copy " << path << " to its name in "
         << SPARSEFS_LAYOUT_DIRECTORY;
}

TEST(MountStateTest, LayoutOnlyAddsToTheEarlierRevisions) {
  for (uint32_t revision = 0; revision <= kStateRevision; ++revision) {
    EXPECT_EQ(find_incompatibility(read_layout(revision).value_or("missing"), describe_mount_state()), std::nullopt)
        << "a mount with the layout " << format_layout_name(revision) << " cannot be taken over; raise kStateVersion";
  }
}

TEST(MountStateTest, OnlyAnAdditionIsCompatible) {
  const std::string_view layout = "a: struct\n b: u32\n c: bool\nd: struct\n";
  EXPECT_EQ(find_incompatibility(layout, "a: struct\n b: u32\n e: bool\n c: bool\nd: struct\n"), std::nullopt);
  EXPECT_EQ(find_incompatibility(layout, "a: struct\n b: u64\n c: bool\nd: struct\n"), "/a: struct/b: u32");
  EXPECT_EQ(find_incompatibility(layout, "a: struct\n c: bool\n b: u32\nd: struct\n"), "/a: struct/c: bool");
  EXPECT_EQ(find_incompatibility(layout, "a: struct\n b: u32\nd: struct\n c: bool\n"), "/a: struct/c: bool");
}

TEST(MountStateTest, LaterRevisionIsRefused) {
  EXPECT_TRUE(decode_mount_state(encode_mount_state({}).value()));
  EXPECT_FALSE(decode_mount_state(encode_mount_state({.revision = kStateRevision + 1}).value()));
}

}  // namespace
}  // namespace sparsefs::fuse
