// Small files that hold one record of base/field_codec.h, after its checksum and its size.
//
// A file is overwritten in place, since NFS shows that to the next open(), unlike a rename. A
// reader can therefore meet a torn write, which it treats like an absent file.
#pragma once

#include <fcntl.h>

#include <system_error>

#include "base/checksum.h"
#include "base/field_codec.h"
#include "bulk/format/block_file.h"

namespace slotkv::bulk {

template <typename T>
void WriteRecordFile(const std::filesystem::path& path, const T& record) {
  const std::string payload = EncodeRecord(record);
  std::string contents(AsBytes(ComputeChecksum(payload, kDumpVersion)));
  AppendString(contents, payload);
  File(path, O_WRONLY | O_CREAT).Write(0, contents);
}

template <typename T>
std::optional<T> ReadRecordFile(const std::filesystem::path& path) {
  std::string contents;
  try {
    const File file(path, O_RDONLY);
    contents = file.Read(0, file.GetSize());
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT && error.code().value() != ESTALE) throw;
  }
  ByteReader reader(contents);
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view payload = reader.ReadString();
  if (checksum != ComputeChecksum(payload, kDumpVersion)) return std::nullopt;
  return DecodeRecord<T>(payload);
}

}  // namespace slotkv::bulk
