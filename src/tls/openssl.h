// Ownership of OpenSSL's objects, and its errors.
#pragma once

#include <memory>
#include <string>

namespace slotkv::tls {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFree>>;

// Empties the calling thread's error queue, and returns the reason of its first entry.
std::string TakeOpenSslError();

}  // namespace slotkv::tls
