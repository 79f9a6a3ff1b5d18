#include "minimal_fs.h"

#define FUSE_USE_VERSION 317

#include <fuse_lowlevel.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <map>
#include <string>

#include "base/mutex.h"

namespace sparsefs::roofline {
namespace {

constexpr double kCacheSeconds = 3600;
constexpr unsigned kThreadCount = 64;

struct Directory {
  const MinimalFsOptions& options;
  Mutex mutex;
  std::map<std::string, fuse_ino_t> inodes GUARDED_BY(mutex);
  std::map<fuse_ino_t, off_t> sizes GUARDED_BY(mutex);
};

Directory& get_directory(fuse_req_t request) { return *static_cast<Directory*>(fuse_req_userdata(request)); }

fuse_entry_param make_entry(Directory& directory, fuse_ino_t inode) REQUIRES(directory.mutex) {
  fuse_entry_param entry{.ino = inode, .attr_timeout = kCacheSeconds, .entry_timeout = kCacheSeconds};
  entry.attr.st_ino = inode;
  entry.attr.st_mode = inode == FUSE_ROOT_ID ? S_IFDIR | 0700 : S_IFREG | 0600;
  entry.attr.st_nlink = 1;
  entry.attr.st_uid = ::getuid();
  entry.attr.st_size = directory.sizes[inode];
  return entry;
}

void set_handle_flags(fuse_req_t request, fuse_file_info* info) {
  info->direct_io = 1;
  info->parallel_direct_writes = get_directory(request).options.allows_parallel_writes;
}

void handle_lookup(fuse_req_t request, fuse_ino_t, const char* name) {
  Directory& directory = get_directory(request);
  const MutexLock lock(directory.mutex);
  const auto found = directory.inodes.find(name);
  if (found == directory.inodes.end()) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  const fuse_entry_param entry = make_entry(directory, found->second);
  fuse_reply_entry(request, &entry);
}

void handle_setattr(fuse_req_t request, fuse_ino_t inode, struct stat* attributes, int changes, fuse_file_info*) {
  Directory& directory = get_directory(request);
  const MutexLock lock(directory.mutex);
  if ((changes & FUSE_SET_ATTR_SIZE) != 0) directory.sizes[inode] = attributes->st_size;
  const fuse_entry_param entry = make_entry(directory, inode);
  fuse_reply_attr(request, &entry.attr, kCacheSeconds);
}

void handle_create(fuse_req_t request, fuse_ino_t, const char* name, mode_t, fuse_file_info* info) {
  Directory& directory = get_directory(request);
  const MutexLock lock(directory.mutex);
  const fuse_ino_t inode = directory.inodes[name] = FUSE_ROOT_ID + 1 + directory.sizes.size();
  const fuse_entry_param entry = make_entry(directory, inode);
  set_handle_flags(request, info);
  fuse_reply_create(request, &entry, info);
}

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) { connection->max_write = 1 * kMiB; };
  operations.lookup = handle_lookup;
  operations.setattr = handle_setattr;
  operations.create = handle_create;
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* info) {
    handle_setattr(request, inode, nullptr, 0, info);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    set_handle_flags(request, info);
    fuse_reply_open(request, info);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t size, off_t, fuse_file_info*) {
    get_directory(request).options.consume_write(as_byte_span({data, size}));
    fuse_reply_write(request, size);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
    get_directory(request).options.wait_for_writes();
    fuse_reply_err(request, 0);
  };
  return operations;
}

bool install_request_reader(fuse_session* session) {
  const fuse_custom_io io{
      .writev = [](int descriptor, iovec* parts, int count, void*) { return writev(descriptor, parts, count); },
      .read =
          [](int descriptor, void* buffer, size_t capacity, void* directory) {
            return static_cast<Directory*>(directory)->options.read_request(descriptor, buffer, capacity);
          }};
  return fuse_session_custom_io(session, &io, sizeof io, fuse_session_fd(session)) == 0;
}

}  // namespace

bool serve_minimal_fs(const char* mountpoint, const MinimalFsOptions& options) {
  Directory directory{options};
  std::array<char*, 2> argument_values{program_invocation_name, nullptr};
  fuse_args arguments = FUSE_ARGS_INIT(1, argument_values.data());
  const fuse_lowlevel_ops operations = make_operations();
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &directory);
  if (session == nullptr || fuse_set_signal_handlers(session) != 0 || fuse_session_mount(session, mountpoint) != 0) {
    return false;
  }
  fuse_loop_config* config = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(config, kThreadCount);
  const bool is_served = (options.read_request == nullptr || install_request_reader(session)) &&
                         fuse_session_loop_mt(session, config) >= 0;
  fuse_loop_cfg_destroy(config);
  fuse_session_unmount(session);
  return is_served;
}

}  // namespace sparsefs::roofline
