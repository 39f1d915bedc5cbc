#include "tls/client_session.h"

#include <utility>

#include "base/check.h"

namespace slotkv::tls {

ClientSession::ClientSession(std::shared_ptr<const Context> context, const std::string& host)
    : handshake_(std::make_unique<Handshake>(std::move(context), host)) {
  std::string_view input;
  failure_ = AdvanceHandshake(input);
}

void ClientSession::Write(std::string_view plaintext) {
  if (records_ == nullptr) {
    early_plaintext_.append(plaintext);
  } else {
    records_->Encrypt(plaintext, [&](std::string_view bytes) { socket_output_.Append(bytes); });
  }
}

absl::Status ClientSession::Read(ByteQueue& plaintext) {
  std::string_view input = socket_input_.GetContents();
  if (records_ == nullptr && failure_.ok()) failure_ = AdvanceHandshake(input);
  for (size_t size = 0; records_ != nullptr && failure_.ok() && !input.empty() &&
                        std::exchange(size, input.size()) != input.size();) {
    const auto data_size = records_->Decrypt(input, plaintext.Reserve(input.size()).data());
    failure_ = data_size.status();
    plaintext.Commit(data_size.value_or(0));
  }
  socket_input_.Consume(socket_input_.GetContents().size() - input.size());
  return failure_;
}

absl::Status ClientSession::AdvanceHandshake(std::string_view& input) {
  std::string output;
  absl::StatusOr<std::unique_ptr<RecordLayer>> records = handshake_->Advance(input, output);
  socket_output_.Append(output);
  if (!records.ok() || *records == nullptr) return records.status();
  records_ = *std::move(records);
  handshake_.reset();
  Write(std::exchange(early_plaintext_, {}));
  return absl::OkStatus();
}

}  // namespace slotkv::tls
