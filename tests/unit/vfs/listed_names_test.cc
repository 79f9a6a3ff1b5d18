#include "vfs/file_committer_fixture.h"

namespace sparsefs::vfs {
namespace {

class ListedNamesTest : public FileCommitterTest {
 protected:
  // A listing that was read before `change`, and is used after it.
  bool is_listed_name_usable_after(const std::function<void()>& change) {
    InodeTable& inodes = host.get_filesystem().get_inodes();
    const uint64_t change_count = inodes.get_change_count();
    change();
    return inodes.get_names()
        .lookup_listed_name(listed_name, listed_inode, SteadyClock::now(), change_count)
        .has_value();
  }

  NameBindings& bindings = host.get_filesystem().get_inodes().get_names();
  const EntryName listed_name{100, "listed"};
  const Inode listed_inode{.id = 101, .mode = S_IFREG, .link_count = 2};
  const EntryName other_name{200, "other"};
};

TEST_F(ListedNamesTest, OnlyAChangeOfItsDirectoryOrInodeOutdatesAListedEntry) {
  EXPECT_TRUE(is_listed_name_usable_after([&] { bindings.record_name_change(other_name); }));
  EXPECT_FALSE(is_listed_name_usable_after([&] { bindings.record_name_change({listed_name.parent, "sibling"}); }));
  EXPECT_FALSE(is_listed_name_usable_after([&] { bindings.record_name_change(other_name, listed_inode.id); }));
  EXPECT_FALSE(is_listed_name_usable_after([&] { EXPECT_TRUE(bindings.record_unlink(other_name, listed_inode)); }));
}

}  // namespace
}  // namespace sparsefs::vfs
