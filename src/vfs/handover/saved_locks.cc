// The export and import of locks. The structured bindings stop compiling if a struct gains a field that its saved form
// lacks.

#include "vfs/handover/object_tables.h"

namespace sparsefs::vfs {
namespace {

using HolderTable = ObjectTable<metadata::LockHolder>;
using NodeSet = std::set<KernelInodePointer>;

struct LockExporter {
  ObjectTables& tables;
  HolderTable holders;

  std::optional<SavedLockKey> export_key(const LockKeyPointer& key) {
    if (!key) return std::nullopt;
    SavedLockKey saved{key->get_state()};
    saved.holder = holders.add_object(std::exchange(saved.state.holder, nullptr));
    return saved;
  }

  // Both processes may send heartbeats from now on, and delete the same dropped keys.
  SavedClusterLocks export_cluster_locks(metadata::ClusterLockState& state) {
    auto& [key_count, holder, held_locks, dropped_keys, reaping_end_time] = state;
    SavedClusterLocks saved{.key_count = std::exchange(key_count, key_count + metadata::kSkippedKeyCount),
                            .holder = holders.add_object(holder),
                            .dropped_keys = dropped_keys,
                            .reaping_end_time = reaping_end_time};
    for (const auto& [key, lock] : held_locks) {
      const auto& [inode_id, range, lock_holder, reclaimed_key, token_key] = lock;
      saved.held_locks[key] = {inode_id, range, holders.add_object(lock_holder), export_key(reclaimed_key), token_key};
    }
    return saved;
  }

  // No lock call runs, so nothing holds a mutex of `file`.
  SavedLockedFile export_file(const LockedFile& file) THREAD_ANNOTATION(no_thread_safety_analysis) {
    const auto& [inode_id, exclusive_turn_mutex, shared_turn_mutex, change_mutex, grant, fencing_key, validated_nodes,
                 had_failed_flush, locks, scope, had_write_range, nodes, closed_handles, description_owners,
                 fenced_nodes, had_several_fenced_nodes, lock_time] = file;
    SavedLockedFile saved{.inode_id = inode_id,
                          .fencing_key = fencing_key,
                          .validated_nodes = validated_nodes,
                          .had_failed_flush = had_failed_flush,
                          .scope = scope,
                          .had_write_range = had_write_range,
                          .nodes = tables.nodes.add_objects(nodes),
                          .fenced_nodes = tables.nodes.add_objects(fenced_nodes),
                          .had_several_fenced_nodes = had_several_fenced_nodes,
                          .lock_time = lock_time};
    const auto& [keys] = grant;
    for (const auto& [range, key] : keys) saved.keys[range] = export_key(key);
    const auto& [file_locks] = locks;
    for (FileLock lock : file_locks) {
      const ObjectIndex handle = tables.handles.find_index(std::exchange(lock.handle, nullptr));
      saved.locks.push_back({lock, handle});
    }
    for (const auto& [handle, closed] : closed_handles)
      saved.closed_handles[tables.handles.find_index(handle)] = closed;
    return saved;
  }

  SavedGuardGrant export_guard_grant(const GuardGrant& grant) {
    SavedGuardGrant saved{grant};
    saved.holder = holders.add_object(std::exchange(saved.grant.registration, nullptr));
    saved.guarded_nodes = tables.nodes.add_objects(std::exchange(saved.grant.guarded_nodes, {}));
    return saved;
  }
};

struct LockImporter {
  metadata::ClusterLocks& cluster_locks;
  const ObjectTables& tables;
  HolderTable holders;

  LockKeyPointer import_key(const std::optional<SavedLockKey>& saved) const {
    if (!saved) return nullptr;
    metadata::LockKeyState state = saved->state;
    state.holder = holders.get_object(saved->holder);
    return std::make_unique<metadata::LockKey>(cluster_locks, std::move(state));
  }

  metadata::ClusterLockState import_cluster_locks(const SavedClusterLocks& saved) const {
    metadata::ClusterLockState state{.key_count = saved.key_count,
                                     .holder = holders.get_object(saved.holder),
                                     .dropped_keys = saved.dropped_keys,
                                     .reaping_end_time = saved.reaping_end_time};
    for (const auto& [key, lock] : saved.held_locks) {
      state.held_locks[key] = {lock.inode_id, lock.range, holders.get_object(lock.holder),
                               import_key(lock.reclaimed_key), lock.token_key};
    }
    return state;
  }

  // No other thread has the file yet.
  LockedFilePointer import_file(const SavedLockedFile& saved) const THREAD_ANNOTATION(no_thread_safety_analysis) {
    auto file = std::make_shared<LockedFile>();
    file->inode_id = saved.inode_id;
    for (const auto& [range, key] : saved.keys) file->grant.keys[range] = import_key(key);
    file->fencing_key = saved.fencing_key;
    file->validated_nodes = saved.validated_nodes;
    file->had_failed_flush = saved.had_failed_flush;
    for (const auto& [lock, handle] : saved.locks)
      file->locks.locks.emplace_back(lock).handle = tables.handles.get_object(handle).get();
    file->scope = saved.scope;
    file->had_write_range = saved.had_write_range;
    file->nodes = tables.nodes.get_objects<NodeSet>(saved.nodes);
    for (const auto& [handle, closed] : saved.closed_handles)
      file->closed_handles[tables.handles.get_object(handle).get()] = closed;
    file->fenced_nodes = tables.nodes.get_objects<NodeSet>(saved.fenced_nodes);
    file->had_several_fenced_nodes = saved.had_several_fenced_nodes;
    file->lock_time = saved.lock_time;
    return file;
  }

  GuardGrant import_guard_grant(const SavedGuardGrant& saved) const {
    GuardGrant grant = saved.grant;
    grant.registration = holders.get_object(saved.holder);
    grant.guarded_nodes = tables.nodes.get_objects<NodeSet>(saved.guarded_nodes);
    return grant;
  }
};

}  // namespace

SavedLocks export_locks(FileLocks& file_locks, metadata::ClusterLocks& cluster_locks, ObjectTables& tables) {
  LockExporter exporter{tables};
  SavedLocks saved;
  cluster_locks.visit_state(
      [&](metadata::ClusterLockState& state) { saved.cluster = exporter.export_cluster_locks(state); });
  file_locks.get_guard_locks().visit_state([&](const GuardLockState& state) {
    const auto& [grants, lost_grants] = state;
    for (const auto& [inode_id, grant] : grants) saved.guard_grants[inode_id] = exporter.export_guard_grant(grant);
    for (const GuardGrant& grant : lost_grants) saved.lost_guard_grants.push_back(exporter.export_guard_grant(grant));
  });
  LockedFileTable& table = file_locks.get_table();
  const MutexLock lock(table.mutex);
  const auto& [files, file_ids, detached_owner_count] = table.index;
  for (const auto& [inode_id, file] : files) saved.files[inode_id] = exporter.export_file(*file);
  saved.file_ids = file_ids;
  saved.detached_owner_count = detached_owner_count;
  for (const auto& holder : exporter.holders.list_objects()) {
    const auto& [id, create_revision, heartbeat, is_revoked, is_lost_in_restore] = *holder;
    saved.holders.push_back({id, create_revision, heartbeat, is_revoked, is_lost_in_restore});
  }
  return saved;
}

void import_locks(const SavedLocks& saved, FileLocks& file_locks, metadata::ClusterLocks& cluster_locks,
                  const ObjectTables& tables) {
  LockImporter importer{cluster_locks, tables};
  for (const auto& [id, create_revision, heartbeat, is_revoked, is_lost_in_restore] : saved.holders) {
    importer.holders.add_object(
        std::make_shared<metadata::LockHolder>(id, create_revision, heartbeat, is_revoked, is_lost_in_restore));
  }
  cluster_locks.visit_state(
      [&](metadata::ClusterLockState& state) { state = importer.import_cluster_locks(saved.cluster); });
  file_locks.get_guard_locks().visit_state([&](GuardLockState& state) {
    state = {};  // It had the records of GrantDirectory, as after a crash.
    for (const auto& [inode_id, grant] : saved.guard_grants)
      state.grants[inode_id] = importer.import_guard_grant(grant);
    for (const SavedGuardGrant& grant : saved.lost_guard_grants)
      state.lost_grants.push_back(importer.import_guard_grant(grant));
  });
  LockedFileTable& table = file_locks.get_table();
  const MutexLock lock(table.mutex);
  for (const auto& [inode_id, file] : saved.files) table.index.files[inode_id] = importer.import_file(file);
  table.index.file_ids = saved.file_ids;
  table.index.detached_owner_count = saved.detached_owner_count;
}

}  // namespace sparsefs::vfs
