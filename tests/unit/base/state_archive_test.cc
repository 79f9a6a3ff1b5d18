#include "base/state_archive.h"

#include <gtest/gtest.h>

#include <map>

namespace sparsefs {
namespace archive_test {  // Field names need types with linkage.

struct OldRecord {
  int64_t first = 0;
  std::string last;
};

struct NewRecord {
  int64_t first = 0;
  int added = 7;
  std::string last;
};

struct Graph {
  std::vector<std::shared_ptr<OldRecord>> records;
  std::map<const OldRecord*, std::optional<Duration>> timeouts;
  std::variant<int, std::string> choice;
  RangeSet ranges;
};

}  // namespace archive_test

namespace {

using namespace archive_test;

Graph make_graph() {
  const auto record = std::make_shared<OldRecord>(INT64_MIN, std::string("a\0\xff", 3));
  Graph graph{{record, nullptr, record}, {{record.get(), Duration(5)}}, "text"};
  graph.ranges.assign({kGiB, INT64_MAX - kGiB}, {});
  return graph;
}

TEST(StateArchiveTest, KeepsValuesAndTheIdentityOfObjects) {
  const Graph graph = load_state<Graph>(save_state(make_graph()).value()).value();
  ASSERT_EQ(graph.records, (std::vector<std::shared_ptr<OldRecord>>{graph.records.at(0), nullptr, graph.records[0]}));
  EXPECT_EQ(graph.records[0]->first, INT64_MIN);
  EXPECT_EQ(graph.records[0]->last, std::string("a\0\xff", 3));
  EXPECT_EQ(graph.timeouts.at(graph.records[0].get()), Duration(5));
  EXPECT_EQ(std::get<std::string>(graph.choice), "text");
  EXPECT_EQ(graph.ranges.byte_count(), INT64_MAX - kGiB);
}

TEST(StateArchiveTest, FieldThatTheSaverLacksKeepsItsDefault) {
  const NewRecord record = load_state<NewRecord>(save_state(OldRecord{1, "z"}).value()).value();
  EXPECT_EQ(std::tie(record.first, record.added, record.last), std::tuple(1, 7, "z"));
}

TEST(StateArchiveTest, FieldThatTheLoaderLacksIsRefused) {
  const auto record = load_state<OldRecord>(save_state(NewRecord{}).value());
  ASSERT_FALSE(record);
  EXPECT_TRUE(record.error().message.contains("'added'"));
}

TEST(StateArchiveTest, PointerOutOfTheStateIsRefused) {
  const OldRecord record;
  EXPECT_FALSE(save_state(Graph{.timeouts = {{&record, std::nullopt}}}));
}

TEST(StateArchiveTest, RefusesTruncatedInputAndSurvivesCorruptInput) {
  const std::string state = save_state(make_graph()).value();
  for (size_t size = 0; size < state.size(); ++size) EXPECT_FALSE(load_state<Graph>(state.substr(0, size))) << size;
  EXPECT_FALSE(load_state<Graph>(state + '\0'));
  for (size_t index = 0; index < state.size() * 256; ++index) {
    std::string corrupt = state;
    corrupt[index / 256] = static_cast<char>(index);
    std::ignore = load_state<Graph>(corrupt);
  }
}

}  // namespace
}  // namespace sparsefs
