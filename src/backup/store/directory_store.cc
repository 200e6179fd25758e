#include "backup/store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "runtime/check.h"
#include "runtime/system/file_descriptor.h"

namespace hexad::backup {
namespace {

absl::Status WriteNewFile(const std::string& path, std::string_view contents) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.IsOpen()) return MakeFileError(errno, "create", path);
  while (!contents.empty()) {
    const ssize_t size = write(file.GetNumber(), contents.data(), contents.size());
    if (size < 0) return MakeFileError(errno, "write", path);
    contents.remove_prefix(size);
  }
  return fsync(file.GetNumber()) == 0 ? absl::OkStatus() : MakeFileError(errno, "sync", path);
}

absl::StatusOr<std::string> ReadFileRange(const std::string& path, uint64_t offset, uint64_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file.IsOpen() || fstat(file.GetNumber(), &attributes) != 0) return MakeFileError(errno, "open", path);
  const auto file_bytes = static_cast<uint64_t>(attributes.st_size);
  std::string contents(std::min(max_bytes, file_bytes - std::min(offset, file_bytes)), '\0');
  for (size_t position = 0; position < contents.size();) {
    const ssize_t size = pread(file.GetNumber(), &contents[position], contents.size() - position, offset + position);
    if (size < 0) return MakeFileError(errno, "read", path);
    if (size == 0) contents.resize(position);
    position += size;
  }
  return contents;
}

std::string GetParent(const std::string& path) { return std::filesystem::path(path).parent_path(); }

}  // namespace

std::string DirectoryStore::GetPath(std::string_view name) const { return fmt::format("{}/{}", root_, name); }

absl::Status DirectoryStore::CheckRoot() const {
  if (access(GetPath(".").c_str(), F_OK) == 0) return absl::OkStatus();
  return absl::UnavailableError(MakeFileError(errno, "open the directory", root_).message());
}

absl::Status DirectoryStore::CreateParents(const std::string& name) const {
  for (size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    const std::string path = GetPath(name.substr(0, end));
    if (mkdir(path.c_str(), 0777) == 0) {
      HEXAD_RETURN_IF_ERROR(SyncDirectoryAt(GetParent(path)));
    } else if (errno != EEXIST) {
      return MakeFileError(errno, "create", path);
    }
  }
  return absl::OkStatus();
}

absl::Status DirectoryStore::CreateObject(const std::string& name, std::string_view contents) {
  return pool_.RunFunction([&] {
    HEXAD_RETURN_IF_ERROR(CheckRoot());
    HEXAD_RETURN_IF_ERROR(CreateParents(name));
    const std::string path = GetPath(name);
    const std::string temporary_path = fmt::format("{}.{:08x}.tmp", path, std::random_device()());
    absl::Status status = WriteNewFile(temporary_path, contents);
    // Unlike a rename, this never replaces a file, and also works on NFS.
    if (status.ok() && link(temporary_path.c_str(), path.c_str()) != 0) {
      status = errno == EEXIST ? MakeError(absl::StatusCode::kAlreadyExists, "{} exists", path)
                               : MakeFileError(errno, "create", path);
    }
    unlink(temporary_path.c_str());
    if (status.ok() || absl::IsAlreadyExists(status)) HEXAD_RETURN_IF_ERROR(SyncDirectoryAt(GetParent(path)));
    return status;
  });
}

absl::StatusOr<std::string> DirectoryStore::ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) {
  return pool_.RunFunction([&]() -> absl::StatusOr<std::string> {
    absl::StatusOr<std::string> contents = ReadFileRange(GetPath(name), offset, max_bytes);
    if (absl::IsNotFound(contents.status())) HEXAD_RETURN_IF_ERROR(CheckRoot());
    return contents;
  });
}

absl::StatusOr<std::vector<ObjectInfo>> DirectoryStore::ListObjects(const std::string& directory) {
  return pool_.RunFunction([&]() -> absl::StatusOr<std::vector<ObjectInfo>> {
    HEXAD_RETURN_IF_ERROR(CheckRoot());
    std::vector<ObjectInfo> objects;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(GetPath(directory), error), end; !error && entry != end;
         entry.increment(error)) {
      struct stat attributes{};
      if (stat(entry->path().c_str(), &attributes) != 0) {
        if (errno == ENOENT) continue;
        return MakeFileError(errno, "read", entry->path().string());
      }
      const std::string name = entry->path().filename();
      objects.push_back(S_ISDIR(attributes.st_mode) ? ObjectInfo{name + '/'}
                                                    : ObjectInfo{name, static_cast<uint64_t>(attributes.st_size)});
    }
    if (error && error.value() != ENOENT) return MakeFileError(error.value(), "list", GetPath(directory));
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    return objects;
  });
}

absl::Status DirectoryStore::DeleteObject(const std::string& name) {
  return pool_.RunFunction([&] {
    const std::string path = GetPath(name);
    if (unlink(path.c_str()) == 0) return absl::OkStatus();
    return errno == ENOENT ? CheckRoot() : MakeFileError(errno, "delete", path);
  });
}

}  // namespace hexad::backup
