#pragma once

#include <filesystem>

#include "base/clock.h"
#include "base/context_factory.h"
#include "metadata/locks/cluster_locks.h"
#include "metadata/namespace/namespace.h"
#include "overlay/overlay.h"
#include "vfs/kernel.h"
#include "vfs/options.h"
#include "vfs/process/process_inspector.h"

namespace sparsefs::vfs {

// Everything outside this module that it calls. All of it must outlive the Filesystem.
struct Services {
  metadata::Namespace& directory_tree;
  metadata::Session& session;
  metadata::ClusterLocks& cluster_locks;
  store::ChunkStore& store;
  format::ExtentTrees& trees;
  overlay::Overlay& overlay;
  KernelCache& kernel_cache;
  WriteBarrier& barrier;
  ProcessInspector& processes;
  Clock& clock;
  std::string host_name;                   // That of `session`.
  std::filesystem::path discard_log_path;  // See DiscardLog.
};

// The argument from which each class of this module takes what it uses.
struct Environment {
  const Options options;
  const Services services;
  std::stop_source shutdown;  // Cancels every call to the cluster.
  const ContextFactory contexts{options.io_timeout, Priority::kDemandRead, shutdown.get_token()};
};

}  // namespace sparsefs::vfs
