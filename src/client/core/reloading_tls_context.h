#pragma once

#include <array>
#include <filesystem>
#include <memory>

#include "slotkv/client.h"
#include "tls/context.h"

namespace slotkv::client {

// The TLS context for the present contents of its files. Threads: one at a time.
class ReloadingTlsContext {
 public:
  explicit ReloadingTlsContext(const TlsOptions& options);  // Throws ClientError.

  // Loads the files again if one has changed. While they are invalid, as they can be between the
  // replacements of a certificate and of its key, it returns the last valid context.
  std::shared_ptr<const tls::Context> GetContext();

 private:
  using ModificationTimes = std::array<std::filesystem::file_time_type, 3>;

  ModificationTimes ReadModificationTimes() const;

  const tls::ContextOptions options_;
  ModificationTimes modification_times_;
  std::shared_ptr<const tls::Context> context_;
};

}  // namespace slotkv::client
