#pragma once

#include <boost/asio/ssl/context.hpp>

#include "common/result.hpp"

namespace pomona::net {

// Loads a PEM certificate chain and its unencrypted private key into `context`.
inline Result<> load_tls_identity(boost::asio::ssl::context& context, const std::string& certificate_file,
                                  const std::string& key_file) {
  // OpenSSL's default would wait for a pass phrase on the terminal.
  SSL_CTX_set_default_passwd_cb(context.native_handle(), [](char*, int, int, void*) { return 0; });
  boost::system::error_code error;
  if (context.use_certificate_chain_file(certificate_file, error)) {
    return make_error("cannot load certificate_file {:?}: {}", certificate_file, error.message());
  }
  if (context.use_private_key_file(key_file, boost::asio::ssl::context::pem, error)) {
    return make_error("cannot load key_file {:?}: {}", key_file, error.message());
  }
  // Loading a key compares it only with a certificate of the same key type.
  if (SSL_CTX_check_private_key(context.native_handle()) == 1) return {};
  ERR_clear_error();
  return make_error("key_file {:?} does not belong to certificate_file {:?}", key_file, certificate_file);
}

}  // namespace pomona::net
