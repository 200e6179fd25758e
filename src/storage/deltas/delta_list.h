#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <vector>

#include "protocol/record_count.h"
#include "storage/file_remover.h"
#include "storage/manifest.pb.h"

namespace hexad::storage {

// One copy's delta files, in LSN order. Each begins at or below the end of the previous one, and the first at or below
// the page base. Does no I/O, and belongs to the node's main loop.
class DeltaList {
 public:
  struct Entry {
    [[nodiscard]] Lsn GetBegin() const { return Lsn::FromValue(record.begin_lsn()); }
    [[nodiscard]] Lsn GetEndLsn() const { return Lsn::FromValue(record.end_lsn()); }
    [[nodiscard]] ChainPoint GetEnd() const { return {GetEndLsn(), record.end_record_count()}; }

    pb::DeltaFileRecord record;
    // The sums over the files that were appended before this one.
    uint64_t preceding_redo_bytes = 0;
    uint64_t preceding_file_bytes = 0;
  };

  explicit DeltaList(const pb::CopyRecord& copy);

  [[nodiscard]] const std::deque<Entry>& GetFiles() const { return files_; }
  // The first file that ends above `lsn`, and the last that ends at or below it. Null if there is none.
  [[nodiscard]] const Entry* FindFileAfter(Lsn lsn) const;
  [[nodiscard]] const Entry* FindFileUpTo(Lsn lsn) const;
  [[nodiscard]] bool HasFile(const pb::DeltaFileRecord& record) const;
  // Both sum over the whole files with after < end <= last.
  [[nodiscard]] uint64_t GetRedoBytes(Lsn after, Lsn last) const;
  [[nodiscard]] uint64_t GetFileBytes(Lsn after = {}, Lsn last = Lsn::GetMax()) const;
  // The end of the shortest run of files above `after` that has at least `min_redo_bytes` and one file, or of the last
  // file. Requires a file above `after`.
  [[nodiscard]] Lsn FindPrefixEnd(Lsn after, uint64_t min_redo_bytes) const;

  [[nodiscard]] uint64_t AllocateFileNumber() { return next_file_number_++; }
  // Appends the file, or replaces the one with the same end.
  void InstallFile(const pb::DeltaFileRecord& record, std::vector<ObsoleteFile>& obsolete_files);
  void RemoveFilesUpTo(Lsn lsn, std::vector<ObsoleteFile>& obsolete_files);

  // Returns false if that is known already.
  bool MarkFileDamaged(const pb::DeltaFileRecord& record);
  // The ends of the damaged files. Each stays until the file is replaced or removed.
  [[nodiscard]] const std::set<Lsn>& GetDamagedFiles() const { return damaged_file_ends_; }

 private:
  [[nodiscard]] size_t CountFilesUpTo(Lsn lsn) const;
  void AppendFile(const pb::DeltaFileRecord& record);
  void DiscardFile(const Entry& entry, std::vector<ObsoleteFile>& obsolete_files);

  const uint64_t copy_id_;
  std::deque<Entry> files_;
  std::set<Lsn> damaged_file_ends_;
  uint64_t next_file_number_ = 1;
};

// Appends the delta files that `copy` lists.
void AbandonDeltaFiles(const pb::CopyRecord& copy, std::vector<ObsoleteFile>& obsolete_files);

}  // namespace hexad::storage
