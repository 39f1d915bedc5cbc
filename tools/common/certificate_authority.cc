#include "tools/common/certificate_authority.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <chrono>
#include <initializer_list>
#include <utility>

#include "base/file_descriptor.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using Key = tls::OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = tls::OpenSslPointer<X509, X509_free>;

void CheckSuccess(bool has_succeeded) {
  if (!has_succeeded) ThrowError("cannot create a certificate: {}", tls::TakeOpenSslError());
}

Key GenerateKey() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CheckSuccess(key != nullptr);
  return key;
}

// `issuer` is null for a self-signed certificate.
Certificate CreateCertificate(const std::string& organization, EVP_PKEY* key, X509* issuer,
                              EVP_PKEY* issuer_key,
                              std::initializer_list<std::pair<int, const char*>> extensions) {
  constexpr int kSerialNumberBits = 127;
  Certificate result(X509_new());
  X509* const certificate = result.get();
  if (issuer == nullptr) issuer = certificate;
  const tls::OpenSslPointer<BIGNUM, BN_free> serial_number(BN_new());
  CheckSuccess(BN_rand(serial_number.get(), kSerialNumberBits, 0, BN_RAND_BOTTOM_ANY) == 1);
  BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate));
  X509_set_version(certificate, X509_VERSION_3);
  X509_time_adj_ex(X509_getm_notBefore(certificate), /*offset_day=*/-1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), /*offset_day=*/3650, 0, nullptr);
  // With authentication enabled, etcd's gateway refuses a certificate that has a common name.
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(organization.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509_set_pubkey(certificate, key);
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const tls::OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value));
    CheckSuccess(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  CheckSuccess(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
  return result;
}

template <typename Function>
void WritePemFile(const std::filesystem::path& path, mode_t mode, Function write) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode));
  const tls::OpenSslPointer<BIO, BIO_free> output(BIO_new_fd(file.Get(), BIO_NOCLOSE));
  if (!file.IsValid() || write(output.get()) != 1)
    ThrowSystemError("cannot write {}", path.string());
}

void WriteCertificateFile(const std::filesystem::path& path, const X509* certificate) {
  WritePemFile(path, 0644, [&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

}  // namespace

CertificateAuthority::CertificateAuthority()
    : key_(GenerateKey()),
      certificate_(CreateCertificate("slotkv local CA", key_.get(), nullptr, key_.get(),
                                     {{NID_basic_constraints, "critical,CA:TRUE"},
                                      {NID_key_usage, "critical,keyCertSign"},
                                      {NID_subject_key_identifier, "hash"}})) {}

void CertificateAuthority::WriteCertificate(const std::filesystem::path& path) const {
  WriteCertificateFile(path, certificate_.get());
}

void CertificateAuthority::IssueCertificate(const std::filesystem::path& stem,
                                            const std::string& names) const {
  const Key key = GenerateKey();
  const Certificate certificate =
      CreateCertificate("slotkv local", key.get(), certificate_.get(), key_.get(),
                        {{NID_subject_alt_name, names.c_str()},
                         {NID_ext_key_usage, "serverAuth,clientAuth"},
                         {NID_authority_key_identifier, "keyid"}});
  WriteCertificateFile(stem.string() + ".pem", certificate.get());
  WritePemFile(stem.string() + ".key", 0600, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace slotkv::tools
