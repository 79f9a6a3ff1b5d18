#pragma once

namespace sparsefs {

// Saves and loads the members of a T for the handover of a mount; base/state_archive.h has the contract. A class that
// befriends it must list each of its members in its codec, as carried or as not carried.
template <typename T>
struct StateCodec {};

}  // namespace sparsefs
