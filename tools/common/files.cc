#include "tools/common/files.h"

#include <algorithm>
#include <array>
#include <cstdlib>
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

std::string ReadSecret(const std::filesystem::path& path, const char* variable) {
  if (path.empty()) {
    const char* const value = std::getenv(variable);
    return value == nullptr ? "" : value;
  }
  constexpr size_t kMaxFileBytes = 512;
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string secret = ReadFile(path, kMaxFileBytes + 1);
  const bool is_too_large = secret.size() > kMaxFileBytes;
  if (secret.starts_with(kByteOrderMark)) secret.erase(0, kByteOrderMark.size());
  secret.erase(secret.find_last_not_of("\r\n") + 1);
  if (is_too_large || secret.empty() ||
      secret.find_first_of(std::string_view("\r\n\0", 3)) != std::string::npos) {
    ThrowError("{} must hold the secret as one line of UTF-8 text, in 1 to {} bytes", path.string(),
               kMaxFileBytes);
  }
  return secret;
}

}  // namespace slotkv::tools
