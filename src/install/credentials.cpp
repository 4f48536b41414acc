#include "install/credentials.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>

#include "common/random.hpp"

namespace pomona::install {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Stream = std::unique_ptr<BIO, decltype(&BIO_free)>;

constexpr int kAuthorityLifetimeDays = 7300;
constexpr int kServerLifetimeDays = 730;

struct Signer {
  Certificate certificate;
  Key key;
};

void check_openssl(bool has_succeeded, std::string_view operation) {
  if (has_succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(fmt::format("cannot {}: {}", operation, reason != nullptr ? reason : "unknown error"));
}

Stream open_text(const std::string& text) { return {BIO_new_mem_buf(text.data(), std::ssize(text)), BIO_free}; }

std::string format_pem(auto write_object) {
  const Stream stream(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(stream && write_object(stream.get()) == 1, "encode a certificate or key");
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(stream.get(), &data);
  return {data, size};
}

Signer parse_authority(const TlsIdentity& authority) {
  // OpenSSL's default would wait for a pass phrase on the terminal.
  pem_password_cb* const refuse_password = [](char*, int, int, void*) { return -1; };
  Signer signer{
      {PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free},
      {PEM_read_bio_PrivateKey(open_text(authority.key).get(), nullptr, refuse_password, nullptr), EVP_PKEY_free}};
  check_openssl(signer.certificate != nullptr, "read credentials.ca_certificate");
  check_openssl(signer.key != nullptr, "read credentials.ca_key");
  check_openssl(X509_check_private_key(signer.certificate.get(), signer.key.get()) == 1,
                "use credentials.ca_key with credentials.ca_certificate");
  return signer;
}

// Without `signer`, the certificate signs itself.
TlsIdentity create_identity(const std::string& name, int lifetime_days, const Signer* signer,
                            std::initializer_list<std::pair<int, std::string>> extensions) {
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const Certificate owner(X509_new(), X509_free);
  X509* const certificate = owner.get();
  check_openssl(key && certificate != nullptr, "create a key");
  X509* const issuer = signer != nullptr ? signer->certificate.get() : certificate;
  check_openssl(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_integer(1)) == 1 &&
                    // A client's clock may be behind.
                    X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
                    X509_time_adj_ex(X509_getm_notAfter(certificate), lifetime_days, 0, nullptr) != nullptr &&
                    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                               reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1 &&
                    X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
                    X509_set_pubkey(certificate, key.get()) == 1,
                "create the certificate of " + name);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [type, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, type, value.c_str()), X509_EXTENSION_free);
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1, "add the extension " + value);
  }
  check_openssl(X509_sign(certificate, signer != nullptr ? signer->key.get() : key.get(), EVP_sha256()) > 0,
                "sign the certificate of " + name);
  return {format_pem([&](BIO* stream) { return PEM_write_bio_X509(stream, certificate); }),
          format_pem([&](BIO* stream) {
            return PEM_write_bio_PrivateKey(stream, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

std::string generate_secret() {
  std::array<unsigned char, 32> bytes{};
  check_openssl(RAND_priv_bytes(bytes.data(), bytes.size()) == 1, "generate a secret");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

TlsIdentity create_certificate_authority() {
  // The suffix distinguishes the authorities of several groups in one file of trusted certificates.
  return create_identity("pomona-ca-" + generate_secret().substr(0, 8), kAuthorityLifetimeDays, nullptr,
                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                          {NID_key_usage, "critical,keyCertSign"},
                          {NID_subject_key_identifier, "hash"}});
}

TlsIdentity issue_certificate(const TlsIdentity& authority, const std::string& host_name, Ipv4Address address,
                              const std::string& url_host) {
  std::string names = fmt::format("IP:{},DNS:{}", to_string(address), host_name);
  if (url_host != to_string(address) && url_host != host_name) {
    names += fmt::format(",{}:{}", parse_ipv4_address(url_host) ? "IP" : "DNS", url_host);
  }
  const Signer signer = parse_authority(authority);
  return create_identity(host_name, kServerLifetimeDays, &signer,
                         {{NID_basic_constraints, "critical,CA:FALSE"},
                          {NID_key_usage, "critical,digitalSignature"},
                          {NID_ext_key_usage, "serverAuth"},
                          {NID_authority_key_identifier, "keyid,issuer"},
                          {NID_subject_alt_name, names}});
}

}  // namespace pomona::install
