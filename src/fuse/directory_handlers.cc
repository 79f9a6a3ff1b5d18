#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

// Encodes the reply to READDIR or READDIRPLUS.
class DirectoryReply final : public vfs::DirectoryOutput {
 public:
  DirectoryReply(fuse_req_t request, size_t capacity, bool includes_attributes)
      : request_(request), includes_attributes_(includes_attributes), buffer_(capacity) {}

  bool includes_attributes() const override { return includes_attributes_; }
  bool has_capacity(const std::string& name) const override {
    return encode_directory_entry({}, name, {}, 0) <= buffer_.size() - length_;
  }
  void append_entry(const std::string& name, const vfs::InodeDescription& description, uint64_t next_index) override {
    length_ += encode_directory_entry(std::span(buffer_).subspan(length_), name, encode_entry(request_, description),
                                      static_cast<off_t>(next_index));
  }
  void send_reply() { fuse_reply_buf(request_, buffer_.data(), length_); }

 private:
  // Returns the size of the entry, also if `output` is too small for it.
  size_t encode_directory_entry(std::span<char> output, const std::string& name, const fuse_entry_param& entry,
                                off_t next_offset) const {
    return includes_attributes_
               ? fuse_add_direntry_plus(request_, output.data(), output.size(), name.c_str(), &entry, next_offset)
               : fuse_add_direntry(request_, output.data(), output.size(), name.c_str(), &entry.attr, next_offset);
  }

  fuse_req_t request_;
  const bool includes_attributes_;
  std::vector<char> buffer_;
  size_t length_ = 0;
};

template <bool kIncludesAttributes>
Status handle_readdir(Server&, fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
  DirectoryReply reply(request, size, kIncludesAttributes);
  TRY(get_handle<vfs::DirectoryHandle>(info).list_entries(offset, reply, get_caller(request)));
  reply.send_reply();
  return {};
}

Status handle_opendir(Server& server, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  info->fh = server.handles.add_handle(server.filesystem.open_directory(node_id));
  if (fuse_reply_open(request, info) != 0) server.handles.remove_handle(info->fh);
  return {};
}

Status handle_releasedir(Server& server, fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  server.handles.remove_handle(info->fh);
  return reply_success(request);
}

Status handle_fsyncdir(Server&, fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
  TRY(get_handle<vfs::DirectoryHandle>(info).sync_directory(get_caller(request)));
  return reply_success(request);
}

}  // namespace

void register_directory_handlers(fuse_lowlevel_ops& operations) {
  operations.opendir = dispatch<handle_opendir>;
  operations.readdir = dispatch<handle_readdir<false>>;
  operations.readdirplus = dispatch<handle_readdir<true>>;
  operations.releasedir = dispatch<handle_releasedir>;
  operations.fsyncdir = dispatch<handle_fsyncdir>;
}

}  // namespace sparsefs::fuse
