// Small files that hold one record of base/field_codec.h, after a signature, its checksum and its
// size. Those of release 0.4.0 lack the signature.
//
// A file is overwritten in place, since NFS shows that to the next open(), unlike a rename. A
// reader can therefore meet a torn write, which it treats like an absent file.
#pragma once

#include "base/field_codec.h"
#include "bulk/file.h"

namespace slotkv::bulk {

// Calls CheckRecordFile() first.
void WriteRecordPayload(const std::filesystem::path& path, std::string_view payload);
std::optional<std::string> ReadRecordPayload(const std::filesystem::path& path);

// Throws unless `path` is absent, or is a record file, possibly a torn one.
void CheckRecordFile(const std::filesystem::path& path);
void RemoveRecordFile(const std::filesystem::path& path);  // Keeps any other file.

template <typename T>
void WriteRecordFile(const std::filesystem::path& path, const T& record) {
  WriteRecordPayload(path, EncodeRecord(record));
}

template <typename T>
std::optional<T> ReadRecordFile(const std::filesystem::path& path) {
  const std::optional<std::string> payload = ReadRecordPayload(path);
  return payload ? DecodeRecord<T>(*payload) : std::nullopt;
}

}  // namespace slotkv::bulk
