#include "metadata/revocations.h"

#include "absl/strings/numbers.h"
#include "metadata/keys.h"

namespace hexad::metadata {

absl::Status SaveRevocation(KeyValueStore& store, const std::string& holder_name, int64_t unix_seconds,
                            TimePoint deadline) {
  return store.Execute({.writes = {{kRevocationPrefix + holder_name, std::to_string(unix_seconds)}}}, deadline)
      .status();
}

int64_t ParseRevocationTime(const std::string& text) {
  int64_t unix_seconds = 0;
  return absl::SimpleAtoi(text, &unix_seconds) ? unix_seconds : INT64_MAX;
}

KeyValueTransaction CreateRevocationRead() { return {.reads = {{kRevocationPrefix, true}}}; }

absl::StatusOr<Revocations> ReadRevocations(KeyValueStore& store, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, store.Execute(CreateRevocationRead(), deadline));
  Revocations revocations;
  for (const KeyValue& entry : result.reads[0]) {
    revocations[entry.key.substr(std::string_view(kRevocationPrefix).size())] = ParseRevocationTime(entry.value);
  }
  return revocations;
}

}  // namespace hexad::metadata
