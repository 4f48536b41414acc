#include "net/psk_session.hpp"

#include <openssl/err.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>

namespace pomona::net {
namespace {

const PskContext& get_context(const SSL* session) {
  return *static_cast<const PskContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
}

tl::unexpected<std::string> take_tls_error() {
  const unsigned long error = ERR_get_error();
  const char* reason = ERR_reason_error_string(error);
  ERR_clear_error();
  // What the server finds when the keys differ, and the alerts that it sends, depending on its OpenSSL version.
  constexpr std::array kKeyMismatchReasons{SSL_R_BINDER_DOES_NOT_VERIFY, SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER,
                                           SSL_R_TLSV1_ALERT_DECRYPT_ERROR};
  if (std::ranges::count(kKeyMismatchReasons, ERR_GET_REASON(error)) > 0) reason = "the cluster secrets differ";
  return make_error("TLS: {}", reason != nullptr ? reason : "closed by the peer");
}

// Returns the type of a BIO that appends to the std::string in its data pointer. A memory BIO would zero and copy every
// byte once more.
const BIO_METHOD* get_string_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "string");
    check_invariant(result != nullptr, "BIO_meth_new succeeds");
    BIO_meth_set_write(result, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

}  // namespace

PskContext::PskContext(ClusterSecret secret, std::string purpose)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free), secret_(std::move(secret)), purpose_(std::move(purpose)) {
  check_invariant(context_ && SSL_CTX_set_min_proto_version(context_.get(), TLS1_3_VERSION) == 1 &&
                      SSL_CTX_set_ciphersuites(context_.get(), "TLS_AES_128_GCM_SHA256") == 1,
                  "OpenSSL supports TLS 1.3");
  // Handshakes run on the control thread, and a restart causes one per engine. A host's OpenSSL configuration may
  // prefer P-384, which takes over 10 times as long and is stronger than the cipher. See journal/fleet.md.
  check_invariant(SSL_CTX_set1_groups_list(context_.get(), "X25519:P-256:P-384") == 1, "OpenSSL supports X25519");
  SSL_CTX_set_app_data(context_.get(), this);
  SSL_CTX_set_num_tickets(context_.get(), 0);
  SSL_CTX_set_session_cache_mode(context_.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_psk_client_callback(context_.get(), get_client_key);
  SSL_CTX_set_psk_server_callback(context_.get(), get_server_key);
}

std::string PskContext::format_identity(std::string_view secret_value) const {
  return fmt::format("{}:{:016x}", purpose_, KeyedHash(secret_value, "psk identity").compute_tag({}));
}

unsigned PskContext::select_key(SSL* session, const std::string& secret_value, std::uint8_t* key,
                                unsigned max_key_size) const {
  check_invariant(max_key_size >= EVP_MAX_MD_SIZE, "OpenSSL's key buffer holds a digest");
  *static_cast<std::string*>(SSL_get_app_data(session)) = secret_value;
  unsigned key_size = 0;
  HMAC(EVP_sha256(), secret_value.data(), static_cast<int>(secret_value.size()), to_bytes(purpose_).data(),
       purpose_.size(), key, &key_size);
  return key_size;
}

unsigned PskContext::get_client_key(SSL* session, const char* /*hint*/, char* identity, unsigned max_identity_size,
                                    std::uint8_t* key, unsigned max_key_size) {
  const PskContext& context = get_context(session);
  const std::string value = context.secret_.get_values().front();
  OPENSSL_strlcpy(identity, context.format_identity(value).c_str(), max_identity_size);
  return context.select_key(session, value, key, max_key_size);
}

unsigned PskContext::get_server_key(SSL* session, const char* identity, std::uint8_t* key, unsigned max_key_size) {
  if (identity == nullptr) return 0;
  const PskContext& context = get_context(session);
  const std::vector<std::string> values = context.secret_.get_values();
  const auto match = std::ranges::find_if(
      values, [&](const std::string& value) { return context.format_identity(value) == identity; });
  // For an identity that names no known value, the handshake fails unless the client has the signing value.
  return context.select_key(session, match != values.end() ? *match : values.front(), key, max_key_size);
}

PskSession::PskSession(const PskContext& context, bool is_client, std::string& output)
    : session_(SSL_new(context.get_handle()), SSL_free) {
  check_invariant(session_ != nullptr, "SSL_new succeeds");
  SSL_set_app_data(session_.get(), &secret_value_);
  BIO* const output_bio = BIO_new(get_string_bio_method());
  BIO_set_data(output_bio, &output);
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), output_bio);
  if (is_client) {
    // The trust store is empty, so a server that offers a certificate instead of using the key is refused.
    SSL_set_verify(session_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_connect(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

bool PskSession::is_authenticated() const {
  return SSL_is_init_finished(session_.get()) == 1 && SSL_session_reused(session_.get()) == 1;
}

Result<> PskSession::decrypt_bytes(Bytes ciphertext, std::string& plaintext) {
  // SSL_get_error requires an empty error queue, which this thread shares with other users of OpenSSL.
  ERR_clear_error();
  BIO_write(SSL_get_rbio(session_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int size = 0;
  while ((size = SSL_read(session_.get(), record.data(), record.size())) > 0) plaintext.append(record.data(), size);
  if (SSL_get_error(session_.get(), size) != SSL_ERROR_WANT_READ) return take_tls_error();
  return {};
}

Result<> PskSession::encrypt_bytes(std::string_view plaintext) {
  if (SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) return take_tls_error();
  return {};
}

}  // namespace pomona::net
