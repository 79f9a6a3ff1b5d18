#pragma once

// The etcd keys that only the maintenance of store nodes uses.
namespace sparsefs::metadata::keys {

// See store/cluster/reserve_activation.h.
inline constexpr const char* kRebuildReserve = "sparsefs/store/rebuild-reserve";
// Outside kAll, so that a restore does not bring back an old value. See store/anchor/tie_breaker.h.
inline constexpr const char* kAnchorGrants = "sparsefs-anchor-grants";

}  // namespace sparsefs::metadata::keys
