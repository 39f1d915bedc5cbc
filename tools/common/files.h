// Whole-file input and output. Every function throws an error that names the file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "tools/common/client_access.h"

namespace slotkv::tools {

inline constexpr const char* kPeerSecretVariable = "SLOTKV_PEER_SECRET";

// Returns the first `max_size` bytes of the file or pipe `path`. "-" is standard input.
std::string ReadFile(const std::filesystem::path& path, size_t max_size = SIZE_MAX);

// Replaces `path` atomically.
void WriteFile(const std::filesystem::path& path, std::string_view contents);

// Returns the one line of `path`, without a byte order mark or line ending. If `path` is empty,
// returns the value of the environment variable `variable`, which is empty if it is not set.
std::string ReadSecret(const std::filesystem::path& path, const char* variable);

}  // namespace slotkv::tools
