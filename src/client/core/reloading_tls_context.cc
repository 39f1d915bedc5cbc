#include "client/core/reloading_tls_context.h"

namespace slotkv::client {

ReloadingTlsContext::ReloadingTlsContext(const TlsOptions& options)
    : options_{options.ca_file, options.certificate_file, options.key_file, options.server_name},
      modification_times_(ReadModificationTimes()) {
  auto context = tls::Context::Create(tls::Side::kClient, options_);
  if (!context.ok()) throw ClientError(std::string(context.status().message()));
  context_ = *std::move(context);
}

std::shared_ptr<const tls::Context> ReloadingTlsContext::GetContext() {
  const ModificationTimes times = ReadModificationTimes();
  if (times == modification_times_) return context_;
  if (auto context = tls::Context::Create(tls::Side::kClient, options_); context.ok()) {
    context_ = *std::move(context);
    modification_times_ = times;
  }
  return context_;
}

ReloadingTlsContext::ModificationTimes ReloadingTlsContext::ReadModificationTimes() const {
  std::error_code ignored_error;  // An absent file has the minimum time.
  return {std::filesystem::last_write_time(options_.ca_file, ignored_error),
          std::filesystem::last_write_time(options_.certificate_file, ignored_error),
          std::filesystem::last_write_time(options_.key_file, ignored_error)};
}

}  // namespace slotkv::client
