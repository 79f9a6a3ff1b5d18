#pragma once

#include "store/anchor/anchor.h"
#include "store/s3/s3_bucket.h"

namespace sparsefs::store {

// Returns the anchor in a bucket: one object, which is replaced with If-Match and never deleted. Sends nothing.
std::unique_ptr<Anchor> open_s3_anchor(std::unique_ptr<S3Bucket> bucket);

}  // namespace sparsefs::store
