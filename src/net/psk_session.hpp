// TLS 1.3 with a pre-shared key, on memory buffers. Unlike an Asio TLS stream, it lets the caller send many records in
// one system call, and at once.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "common/bytes.hpp"
#include "common/cluster_secret.hpp"
#include "common/result.hpp"

namespace pomona::net {

class PskContext {
 public:
  PskContext(ClusterSecret secret, std::string purpose);
  PskContext(const PskContext&) = delete;
  PskContext& operator=(const PskContext&) = delete;

  SSL_CTX* get_handle() const { return context_.get(); }

 private:
  std::string format_identity(std::string_view secret_value) const;
  // Writes the key for `secret_value`, records that `session` uses it, and returns the key's size.
  unsigned select_key(SSL* session, const std::string& secret_value, std::uint8_t* key, unsigned max_key_size) const;
  static unsigned get_client_key(SSL* session, const char* hint, char* identity, unsigned max_identity_size,
                                 std::uint8_t* key, unsigned max_key_size);
  static unsigned get_server_key(SSL* session, const char* identity, std::uint8_t* key, unsigned max_key_size);

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  ClusterSecret secret_;
  std::string purpose_;
};

class PskSession {
 public:
  // `context` and `output` must exist during every call. Each call appends the bytes that are ready to be sent to
  // `output`; this one, a client's first handshake message.
  PskSession(const PskContext& context, bool is_client, std::string& output);
  PskSession(const PskSession&) = delete;
  PskSession& operator=(const PskSession&) = delete;

  bool is_authenticated() const;
  // Returns the value of the cluster secret that the handshake has selected.
  const std::string& get_secret_value() const { return secret_value_; }

  // Advances the handshake and appends the plaintext that `ciphertext` completes.
  Result<> decrypt_bytes(Bytes ciphertext, std::string& plaintext);
  // Requires is_authenticated().
  Result<> encrypt_bytes(std::string_view plaintext);

 private:
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  std::string secret_value_;
};

}  // namespace pomona::net
