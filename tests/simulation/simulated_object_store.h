#pragma once

#include <map>
#include <string>
#include <vector>

#include "backup/store/object_store.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "simulation/random.h"

namespace hexad::simulation {

struct ObjectStoreOptions {
  // For the request, and again for the reply.
  LatencyModel latency{500us, 5ms};
  // If false, each request fails after `timeout`.
  bool is_available = true;
  Duration timeout = 300ms;
  // The request fails, and has no effect.
  double failure_probability = 0;
  // The request takes effect, and its caller gets an error or, from a creation, the AlreadyExists of a retry.
  double lost_reply_probability = 0;
  // A creation fails, and takes effect a few requests later.
  double late_creation_probability = 0;
  uint64_t capacity_bytes = UINT64_MAX;
  // As a service that ignores If-None-Match.
  bool overwrites_objects = false;
};

// An in-memory store for simulated processes. It may outlive a simulator, and serve the next.
class SimulatedObjectStore final : public backup::ObjectStore {
 public:
  explicit SimulatedObjectStore(uint64_t seed = 1) : random_(seed) {}

  absl::Status CreateObject(const std::string& name, std::string_view contents) override {
    if (random_.DrawBoolean(options.late_creation_probability)) {
      late_objects_.emplace_back(name, contents);
      Sleep(options.timeout);
      return MakeLossError();
    }
    HEXAD_RETURN_IF_ERROR(SendRequest());
    absl::Status status = ApplyCreation(name, contents);
    if (ReceiveReply().ok()) return status;
    return status.ok() && random_.DrawBoolean() ? absl::AlreadyExistsError(name) : MakeLossError();
  }

  absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) override {
    HEXAD_RETURN_IF_ERROR(SendRequest());
    absl::StatusOr<std::string> contents = absl::NotFoundError(name);
    if (const auto object = objects.find(name); object != objects.end()) {
      contents = object->second.substr(std::min(offset, object->second.size()), max_bytes);
      read_bytes += contents->size();
    }
    HEXAD_RETURN_IF_ERROR(ReceiveReply());
    return contents;
  }

  absl::StatusOr<std::vector<backup::ObjectInfo>> ListObjects(const std::string& directory) override {
    HEXAD_RETURN_IF_ERROR(SendRequest());
    std::vector<backup::ObjectInfo> entries;
    for (auto object = objects.lower_bound(directory); object != objects.end() && object->first.starts_with(directory);
         ++object) {
      const std::string name = object->first.substr(directory.size());
      const size_t slash = name.find('/');
      if (slash == std::string::npos) {
        entries.push_back({name, object->second.size()});
      } else if (entries.empty() || entries.back().name != name.substr(0, slash + 1)) {
        entries.push_back({name.substr(0, slash + 1)});
      }
    }
    HEXAD_RETURN_IF_ERROR(ReceiveReply());
    return entries;
  }

  absl::Status DeleteObject(const std::string& name) override {
    HEXAD_RETURN_IF_ERROR(SendRequest());
    objects.erase(name);
    return ReceiveReply();
  }

  [[nodiscard]] uint64_t CountBytes() const {
    uint64_t size = 0;
    for (const auto& [name, contents] : objects) size += contents.size();
    return size;
  }

  // A test may change these at any time.
  ObjectStoreOptions options;
  std::map<std::string, std::string> objects;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;

 private:
  static absl::Status MakeLossError() { return absl::UnavailableError("the simulated store does not answer"); }

  absl::Status SendRequest() {
    if (!options.is_available || random_.DrawBoolean(options.failure_probability)) {
      Sleep(options.timeout);
      return MakeLossError();
    }
    Sleep(options.latency.DrawLatency(random_));
    if (!late_objects_.empty() && random_.DrawBoolean(0.1)) {
      ApplyCreation(late_objects_.back().first, late_objects_.back().second).IgnoreError();
      late_objects_.pop_back();
    }
    return absl::OkStatus();
  }

  absl::Status ReceiveReply() {
    Sleep(options.latency.DrawLatency(random_));
    return random_.DrawBoolean(options.lost_reply_probability) ? MakeLossError() : absl::OkStatus();
  }

  absl::Status ApplyCreation(const std::string& name, std::string_view contents) {
    if (objects.contains(name) && !options.overwrites_objects) return absl::AlreadyExistsError(name);
    if (options.capacity_bytes != UINT64_MAX && CountBytes() + contents.size() > options.capacity_bytes) {
      return absl::ResourceExhaustedError("the simulated store is full");
    }
    objects[name] = contents;
    written_bytes += contents.size();
    return absl::OkStatus();
  }

  Random random_;
  std::vector<std::pair<std::string, std::string>> late_objects_;
};

}  // namespace hexad::simulation
