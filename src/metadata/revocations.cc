#include "metadata/revocations.h"

#include "absl/strings/numbers.h"
#include "metadata/keys.h"

namespace hexad::metadata {

absl::Status SaveRevocation(KeyValueStore& store, const std::string& holder_name, int64_t unix_seconds,
                            TimePoint deadline) {
  return store.Execute({.writes = {{kRevocationPrefix + holder_name, std::to_string(unix_seconds)}}}, deadline)
      .status();
}

KeyValueTransaction CreateRevocationRead() { return {.reads = {{kRevocationPrefix, true}}}; }

absl::StatusOr<Revocations> ReadRevocations(KeyValueStore& store, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, store.Execute(CreateRevocationRead(), deadline));
  Revocations revocations;
  for (const KeyValue& entry : result.reads[0]) {
    int64_t& unix_seconds = revocations[entry.key.substr(std::string_view(kRevocationPrefix).size())];
    if (!absl::SimpleAtoi(entry.value, &unix_seconds)) unix_seconds = INT64_MAX;
  }
  return revocations;
}

absl::Status LoadRevocations(KeyValueStore& store, Authenticator& authenticator, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(Revocations revocations, ReadRevocations(store, deadline));
  authenticator.SetRevocations(std::move(revocations));
  return absl::OkStatus();
}

}  // namespace hexad::metadata
