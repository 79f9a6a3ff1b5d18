#include "vfs/flush/discard_log.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/file.h"
#include "base/hash.h"

namespace sparsefs::vfs {
namespace {

class DiscardLogTest : public testing::Test {
 protected:
  ~DiscardLogTest() override {
    for (const char* suffix : {"", ".tmp", ".reserve"}) std::filesystem::remove_all(path.string() + suffix);
  }

  DiscardLog::Records read_records() const { return DiscardLog(path).read_records(); }

  const std::filesystem::path path = std::filesystem::temp_directory_path() / ("sparsefs-log-" + generate_random_id());
  DiscardLog log{path};
  const DiscardEntry entry{.death_time = {7, 8},
                           .facts = {.is_unsynced_close = true, .has_saved_draft = true},
                           .directory_id = 5,
                           .draft_sequence = 6,
                           .informed_processes = {9}};
};

TEST_F(DiscardLogTest, LastRecordOfEachFileSurvivesAnIncompleteLine) {
  log.append_record(1, {entry});
  log.append_record(2, {entry});
  std::ofstream(path, std::ios::app) << "\n{\"inode\":1";
  log.append_record(2, {});
  log.append_record(3, {.dirty_directory_id = 4});
  const DiscardLog::Records records = read_records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records.at(3).dirty_directory_id, 4);
  const DiscardEntry stored = records.at(1).entry.value_or(DiscardEntry());
  EXPECT_EQ(stored.facts, entry.facts);
  EXPECT_EQ(std::tie(stored.death_time, stored.directory_id, stored.draft_sequence, stored.informed_processes),
            std::tie(entry.death_time, entry.directory_id, entry.draft_sequence, entry.informed_processes));
}

TEST_F(DiscardLogTest, ProcessesOfAnotherBootAreForgotten) {
  log.append_record(1, {entry});
  std::string text = read_file(path).value();
  constexpr std::string_view kField = R"("boot_id":")";
  ASSERT_TRUE(write_file(path, text.insert(text.find(kField) + kField.size(), "other")));
  const DiscardEntry stored = read_records().at(1).entry.value_or(DiscardEntry());
  EXPECT_EQ(stored.draft_sequence, entry.draft_sequence);
  EXPECT_EQ(stored.death_time, ProcessTime());
  EXPECT_TRUE(stored.informed_processes.empty());
}

TEST_F(DiscardLogTest, ReserveKeepsTheRecordsThatCannotBeAppended) {
  log.read_records();
  std::filesystem::create_directory(path);
  // Files that become clean use no slot.
  for (metadata::InodeId inode_id = 10; inode_id < 3 * ReserveFile::kSlotCount; ++inode_id) {
    log.append_record(inode_id, {.dirty_directory_id = 4});
    log.append_record(inode_id, {});
  }
  DiscardEntry large_entry = entry;
  for (ProcessId process_id = 1; process_id < 1000; ++process_id) large_entry.informed_processes.insert(process_id);
  log.append_record(1, {entry});
  log.append_record(2, {large_entry});
  log.append_record(3, {entry});
  ASSERT_EQ(read_records().size(), 3);
  EXPECT_TRUE(read_records().at(1).entry);
  EXPECT_EQ(read_records().at(2).dirty_directory_id, entry.directory_id);

  std::filesystem::remove(path);
  log.append_record(3, {});
  EXPECT_EQ(read_records().size(), 2);
  log.replace_records({});
  EXPECT_TRUE(read_records().empty());
}

TEST_F(DiscardLogTest, RewriteBoundsTheSize) {
  size_t line_count = 0;
  for (; !log.needs_rewrite(1) && line_count < 100000; ++line_count) log.append_record(2, {});
  ASSERT_LT(line_count, 100000);
  log.replace_records({{1, {entry}}});
  EXPECT_FALSE(log.needs_rewrite(1));
  EXPECT_EQ(std::ranges::count(read_file(path).value(), '\n'), 1);
  EXPECT_TRUE(read_records().contains(1));
}

}  // namespace
}  // namespace sparsefs::vfs
