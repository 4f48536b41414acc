// Creates secrets and certificates. All functions throw std::runtime_error.
#pragma once

#include <string>

#include "common/address.hpp"

namespace pomona::install {

// Both in PEM format.
struct TlsIdentity {
  std::string certificate;
  std::string key;
};

// Returns 256 random bits in hexadecimal.
std::string generate_secret();
// It is valid for 20 years.
TlsIdentity create_certificate_authority();
// Returns a server's identity for `host_name`, `address` and `url_host`, which is an address or a name. It is valid for
// two years.
TlsIdentity issue_certificate(const TlsIdentity& authority, const std::string& host_name, Ipv4Address address,
                              const std::string& url_host);

}  // namespace pomona::install
