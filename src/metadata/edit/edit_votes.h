#pragma once

#include "metadata/edit/edit_record.h"

// The ranks of an edit agree through these keys where they cannot use a collective operation.
namespace sparsefs::metadata {

// Stores `value` if it is the first for `ballot`, and returns the first. Fails with kNotFound if there is none and the
// edit has ended.
Result<std::string> cast_vote(etcd::KeyValueStore& etcd, const Edit& edit, std::string_view ballot,
                              const std::string& value, const CallContext& context);

}  // namespace sparsefs::metadata
