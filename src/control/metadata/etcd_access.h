#pragma once

#include <string>

namespace slotkv::control {

inline constexpr const char* kEtcdPasswordVariable = "SLOTKV_ETCD_PASSWORD";

// How a process and etcd authenticate each other. The files are read again for each new connection
// or token, so they can be replaced at any time.
struct EtcdAccess {
  // Every endpoint then uses HTTPS.
  bool RequiresTls() const { return !ca_file.empty() || !certificate_file.empty(); }

  std::string ca_file;  // Empty: the system's CAs.
  std::string certificate_file;
  std::string key_file;  // Empty: the key is in `certificate_file`.
  std::string user;
  std::string password_file;  // Empty: the password is in kEtcdPasswordVariable.
};

}  // namespace slotkv::control
