// Whole-file input and output. Every function throws an error that names the file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace slotkv::tools {

// Returns the first `max_size` bytes of the file or pipe `path`. "-" is standard input.
std::string ReadFile(const std::filesystem::path& path, size_t max_size = SIZE_MAX);

// Replaces `path` atomically.
void WriteFile(const std::filesystem::path& path, std::string_view contents);

// Opens /dev/null as each closed descriptor from 0 to 2, so that no file or socket gets its number
// and receives the program's messages. Reading such a standard input still fails.
void ReserveStandardDescriptors();

}  // namespace slotkv::tools
