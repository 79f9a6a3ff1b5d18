#pragma once

#include <cstdint>

namespace sparsefs {

// Adds `size` bytes of resident memory to the pool behind Buffer::allocate(). They are used first and never trimmed, so
// a burst of that size takes no page fault (journal/send-window.md).
void reserve_buffer_memory(uint64_t size);

}  // namespace sparsefs
