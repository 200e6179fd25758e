// The certificates that every process refuses.
#pragma once

#include <string>

#include "metadata/key_value_store.h"
#include "runtime/authenticator.h"

namespace hexad::metadata {

// All suspend.

// Revokes the certificates of `holder_name` that were issued up to `unix_seconds`.
absl::Status SaveRevocation(KeyValueStore& store, const std::string& holder_name, int64_t unix_seconds,
                            TimePoint deadline);

absl::StatusOr<Revocations> ReadRevocations(KeyValueStore& store, TimePoint deadline);

// Malformed text revokes every certificate. Does not suspend.
int64_t ParseRevocationTime(const std::string& text);

// The transaction of ReadRevocations.
KeyValueTransaction CreateRevocationRead();

}  // namespace hexad::metadata
