#include "store_server/acceptor_file.h"

#include <fcntl.h>

#include "support/etcd_fixture.h"

namespace sparsefs::store_server {
namespace {

class AcceptorFileTest : public testing::Test {
 protected:
  AcceptorFileTest() { std::filesystem::create_directory(directory); }
  ~AcceptorFileTest() override { std::filesystem::remove_all(directory); }

  AcceptorFile open_file() { return unwrap(AcceptorFile::open(directory)); }
  static void write_content(AcceptorFile& file, const std::string& content) {
    const store::Vote vote{.configuration = {1}, .record = {1, {1}, content}};
    unwrap(file.write_state({file.get_state().id, std::make_shared<const store::Vote>(vote), {7, 8}}));
  }
  void damage_content(const std::string& content) {
    const size_t offset = unwrap(read_file(directory / "anchor")).find(content);
    unwrap(unwrap(File::open(directory / "anchor", O_WRONLY)).write_at(offset, as_byte_span("?")));
  }

  const std::filesystem::path directory = std::filesystem::temp_directory_path() / generate_random_id();
};

TEST_F(AcceptorFileTest, KeepsItsIdOnlyAfterAWrite) {
  const store::AcceptorId unwritten_id = open_file().get_state().id;
  AcceptorFile file = open_file();
  EXPECT_NE(file.get_state().id, unwritten_id);
  write_content(file, "first");
  const store::AcceptorState state = open_file().get_state();
  EXPECT_EQ(state.id, file.get_state().id);
  EXPECT_EQ(state.promise, (store::Ballot{7, 8}));
  EXPECT_EQ(state.vote->record.content, "first");
}

TEST_F(AcceptorFileTest, HoldsTheLargestStateWithoutGrowing) {
  AcceptorFile file = open_file();
  const uint64_t size = std::filesystem::file_size(directory / "anchor");
  const std::string label(255, 'x');
  const store::AnchorMembers members(store::kMaxAnchorMemberCount, {1, label, label, label});
  const store::Vote vote{.members = members,
                         .next_members = members,
                         .record = {1, std::vector<store::WriteId>(store::AnchorRecord::kMaxWriteIdCount, 1),
                                    std::string(store::kMaxAnchorSize, 'y')}};
  for (int count = 0; count < 2; ++count) unwrap(file.write_state({1, std::make_shared<const store::Vote>(vote)}));
  EXPECT_EQ(open_file().get_state().vote->record.content, vote.record.content);
  EXPECT_EQ(std::filesystem::file_size(directory / "anchor"), size);
}

TEST_F(AcceptorFileTest, KeepsItsIdAfterATornWrite) {
  AcceptorFile file = open_file();
  write_content(file, "first");
  const std::string marker = unwrap(read_file(directory / "anchor.written"));
  write_content(file, "second");
  damage_content("second");
  unwrap(write_file(directory / "anchor.written", marker));
  const store::AcceptorState state = open_file().get_state();
  EXPECT_EQ(state.id, file.get_state().id);
  EXPECT_EQ(state.vote->record.content, "first");
}

TEST_F(AcceptorFileTest, TakesANewIdAfterDamageToAFinishedWrite) {
  AcceptorFile file = open_file();
  write_content(file, "first");
  write_content(file, "second");
  damage_content("second");
  AcceptorFile reopened = open_file();
  EXPECT_NE(reopened.get_state().id, file.get_state().id);
  EXPECT_FALSE(reopened.is_id_durable());
  write_content(reopened, "third");
  EXPECT_EQ(open_file().get_state().id, reopened.get_state().id);
  EXPECT_EQ(open_file().get_state().vote->record.content, "third");
}

}  // namespace
}  // namespace sparsefs::store_server
