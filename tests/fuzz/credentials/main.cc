// Parses the input as a credentials file, and authorizes it as a frame and as a checkpoint key.
#include "base/check.h"
#include "frontend/auth/authorizer.h"
#include "protocol/batch_request.h"
#include "protocol/catalog/job_names.h"
#include "tools/server/credentials_file.h"

namespace slotkv::frontend {
namespace {

void CheckFile(std::string_view input) try {
  for (const auto& [credential, password_file] : tools::ParseCredentials(input, "file")) {
    SLOTKV_CHECK(!password_file.empty() && !IsReservedUserName(credential.GetName()));
    SLOTKV_CHECK(credential.PermitsTable("ads/clicks", Permission::kRead) ||
                 !credential.PermitsTable("ads/clicks", Permission::kWrite));
  }
} catch (const std::runtime_error& error) {
  SLOTKV_CHECK(std::string_view(error.what()).starts_with("file:"), "{}", error.what());
}

void CheckRequests(std::string_view input) {
  const NamedCredential credential("empty");
  const protocol::NameIndex names;
  const Authorizer authorizer(credential, names);
  const std::string key = std::string(protocol::kCheckpointKeyPrefix).append(input);
  SLOTKV_CHECK(authorizer.AuthorizeKey(key, Permission::kRead) >= Decision::kRetry);

  ByteReader reader(input);
  protocol::FrameHeader header{.type = reader.ReadFixed<protocol::FrameType>(),
                               .flags = reader.ReadFixed<uint8_t>(),
                               .item_count = reader.ReadFixed<uint8_t>()};
  const std::string_view body = reader.GetRemainder();
  header.body_size = body.size();
  if (CheckRequestHeader(header) || CheckRequestBody(header, body)) return;
  const bool has_keys = header.item_count > 0 && header.type >= protocol::FrameType::kGet &&
                        header.type <= protocol::FrameType::kGetWithExpiry;
  SLOTKV_CHECK(authorizer.AuthorizeFrame(header, body) >= Decision::kRetry || !has_keys);
}

}  // namespace
}  // namespace slotkv::frontend

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer requires this name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  slotkv::frontend::CheckFile(input);
  slotkv::frontend::CheckRequests(input);
  return 0;
}
