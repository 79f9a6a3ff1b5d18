#pragma once

#include <string>

// Kernel releases that offer a FUSE feature which they do not implement correctly.
namespace sparsefs::fuse {

// Starts with the version of Linux that the running kernel is based on. Empty if /proc cannot be read.
std::string read_upstream_kernel_release();

// Whether `release`, such as "6.8.2-arch1", cannot write back a shared mapping of a direct handle: msync() gives EIO,
// and munmap() drops the stores. Those have FUSE_DIRECT_IO_ALLOW_MMAP without Linux commit 9511176bbaee.
bool loses_direct_mapping_stores(const std::string& release);

// Whether a passthrough write that extends a file leaves the outer inode's size, at which the next direct append then
// overwrites it. Those releases lack Linux commit 20121d3f58f0.
bool loses_passthrough_extensions(const std::string& release);

}  // namespace sparsefs::fuse
