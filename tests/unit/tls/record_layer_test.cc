#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <array>

#include "tests/unit/tls/test_certificates.h"
#include "tls/client_session.h"

namespace slotkv::tls {
namespace {

std::string MakeData(size_t size) {
  std::string data(size, '\0');  // It ends in zeros, which resemble padding.
  for (size_t index = 0; index + 2 < size; ++index) data[index] = static_cast<char>(index % 251);
  return data;
}

// A ClientSession connected to a server that uses SSL_read() and SSL_write(), and sends tickets.
class RecordLayerTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override { Connect(); }

  void Connect() {
    SSL_CTX_use_certificate_chain_file(context_.get(), certificates_.GetPath("node.pem").c_str());
    SSL_CTX_use_PrivateKey_file(context_.get(), certificates_.GetPath("node.key").c_str(),
                                SSL_FILETYPE_PEM);
    SSL_CTX_set_ciphersuites(context_.get(), GetParam());
    server_.reset(SSL_new(context_.get()));
    SSL_set_bio(server_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_accept_state(server_.get());
    client_.emplace(certificates_.CreateContext(Side::kClient, "ca.pem", ""), "localhost");
    client_->Write("early");
    ASSERT_EQ(ReadAtServer(), "");
    ASSERT_EQ(ReadAtClient(TakeServerOutput()).value(), "");
    ASSERT_EQ(ReadAtServer(), "early");
    ASSERT_EQ(ReadAtClient(TakeServerOutput(), /*piece_bytes=*/1).value(), "");
  }

  std::string ReadAtServer() {
    const std::string_view input = client_->GetSocketOutput().GetContents();
    BIO_write(SSL_get_rbio(server_.get()), input.data(), static_cast<int>(input.size()));
    client_->GetSocketOutput().Consume(input.size());
    std::string data;
    std::array<char, 4096> buffer;
    for (size_t size = 0; SSL_read_ex(server_.get(), buffer.data(), buffer.size(), &size) == 1;) {
      data.append(buffer.data(), size);
    }
    return data;
  }

  void WriteAtServer(std::string_view data) {
    ASSERT_EQ(SSL_write(server_.get(), data.data(), static_cast<int>(data.size())), data.size());
  }

  void RequestKeyUpdates(int update_count) {
    for (int index = 0; index < update_count; ++index) {
      ASSERT_EQ(SSL_key_update(server_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
      ASSERT_EQ(SSL_do_handshake(server_.get()), 1);
    }
  }

  std::string TakeServerOutput() {
    std::string output(BIO_pending(SSL_get_wbio(server_.get())), '\0');
    BIO_read(SSL_get_wbio(server_.get()), output.data(), static_cast<int>(output.size()));
    return output;
  }

  absl::StatusOr<std::string> ReadAtClient(std::string_view input, size_t piece_bytes = 1 << 20) {
    ByteQueue data;
    for (size_t offset = 0; offset < input.size(); offset += piece_bytes) {
      client_->GetSocketInput().Append(input.substr(offset, piece_bytes));
      if (const absl::Status status = client_->Read(data); !status.ok()) {
        EXPECT_EQ(data.GetContents(), "");
        return status;
      }
    }
    return std::string(data.GetContents());
  }

  TestCertificates certificates_;
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_server_method())};
  OpenSslPointer<SSL, SSL_free> server_;
  std::optional<ClientSession> client_;
};

TEST_P(RecordLayerTest, ExchangesDataOfAnySize) {
  for (const size_t size : {1, 15, 16, 17, 255, 256, 257, 16383, 16384, 16385, 100'000}) {
    SCOPED_TRACE(size);
    const std::string data = MakeData(size);
    client_->Write(data);
    EXPECT_LE(client_->GetSocketOutput().GetContents().size(),
              RecordLayer::EstimateEncryptedSize(size));
    EXPECT_TRUE(ReadAtServer() == data);
    WriteAtServer(data);
    EXPECT_TRUE(ReadAtClient(TakeServerOutput(), /*piece_bytes=*/1000).value() == data);
  }
}

TEST_P(RecordLayerTest, ReadsManyPaddedRecordsAtOnce) {
  SSL_set_block_padding(server_.get(), 512);
  for (int count = 0; count < 1000; ++count) WriteAtServer(MakeData(1));
  EXPECT_EQ(ReadAtClient(TakeServerOutput()).value(), std::string(1000, '\0'));
}

TEST_P(RecordLayerTest, FollowsAndAnswersKeyUpdates) {
  for (const int type :
       {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    WriteAtServer("old key, ");
    ASSERT_EQ(SSL_key_update(server_.get(), type), 1);
    WriteAtServer("new key");
    EXPECT_EQ(ReadAtClient(TakeServerOutput()).value(), "old key, new key");
    client_->Write("x");
    constexpr size_t kDataRecordBytes = 23;
    EXPECT_EQ(client_->GetSocketOutput().GetContents().size() > kDataRecordBytes,
              type == SSL_KEY_UPDATE_REQUESTED);
    EXPECT_EQ(ReadAtServer(), "x");
  }
}

TEST_P(RecordLayerTest, AnswersConsecutiveKeyUpdates) {
  for (const int update_count : {2, 3, 100}) {
    SCOPED_TRACE(update_count);
    RequestKeyUpdates(update_count);
    WriteAtServer("request");
    EXPECT_EQ(ReadAtClient(TakeServerOutput()).value(), "request");
    client_->Write("reply");
    EXPECT_EQ(ReadAtServer(), "reply");
  }
}

TEST_P(RecordLayerTest, HoldsBoundedOutputForAnyNumberOfKeyUpdates) {
  RequestKeyUpdates(1000);
  ReadAtClient(TakeServerOutput()).IgnoreError();  // Some versions of OpenSSL answer only the last.
  client_->Write("reply");
  EXPECT_LT(client_->GetSocketOutput().GetContents().size(), 5 * kKiB);
}

TEST_P(RecordLayerTest, DeliversNothingOfADamagedRecord) {
  for (size_t index = 0; index < 25; ++index) {
    SCOPED_TRACE(index);
    Connect();
    WriteAtServer("abc");
    WriteAtServer(MakeData(300));  // Completes a record whose size has grown.
    std::string records = TakeServerOutput();
    records[index] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(ReadAtClient(records).status()));
  }
}

TEST_P(RecordLayerTest, RefusesARepeatedOrSkippedRecord) {
  WriteAtServer("first");
  const std::string record = TakeServerOutput();
  EXPECT_EQ(ReadAtClient(record).value(), "first");
  EXPECT_TRUE(absl::IsDataLoss(ReadAtClient(record).status()));

  Connect();
  WriteAtServer("skipped");
  TakeServerOutput();
  WriteAtServer("second");
  EXPECT_TRUE(absl::IsDataLoss(ReadAtClient(TakeServerOutput()).status()));
}

TEST_P(RecordLayerTest, RefusesAnEmptyOrOversizedRecord) {
  EXPECT_TRUE(absl::IsDataLoss(ReadAtClient({"\x17\3\3\0\0", 5}).status()));
  Connect();
  EXPECT_TRUE(absl::IsDataLoss(ReadAtClient("\x17\3\3\x41\x01").status()));
}

TEST_P(RecordLayerTest, IgnoresInputAfterTheEnd) {
  WriteAtServer("last");
  SSL_shutdown(server_.get());
  EXPECT_EQ(ReadAtClient(TakeServerOutput() + "trailing bytes").value(), "last");
}

INSTANTIATE_TEST_SUITE_P(, RecordLayerTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace slotkv::tls
