#include "tools/common/files.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <iostream>

#include "tools/common/errors.h"

namespace slotkv::tools {

std::string ReadFile(const std::filesystem::path& path, size_t max_size) {
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  std::istream& input = path == "-" ? std::cin : file;
  std::string contents;
  std::array<char, 4096> buffer;
  while (input && contents.size() < max_size) {
    input.read(buffer.data(), std::min(buffer.size(), max_size - contents.size()));
    contents.append(buffer.data(), input.gcount());
  }
  if (input.fail() && !input.eof()) ThrowSystemError("cannot read {}", path.string());
  return contents;
}

void WriteFile(const std::filesystem::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  if (!(file << contents << std::flush)) ThrowSystemError("cannot write {}", temporary_path);
  std::filesystem::rename(temporary_path, path);
}

}  // namespace slotkv::tools
