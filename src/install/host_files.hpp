// Derives the files of one host from the group file.
#pragma once

#include <map>

#include "install/group_file.hpp"

namespace pomona::install {

inline constexpr std::string_view kSecretFileName = "cluster.secret";
inline constexpr std::string_view kAcceptedSecretFileName = "accepted.secret";

struct HostFiles {
  // Such as "relay", which has the file relay.toml and the unit pomona-relay.
  std::vector<std::string> services;
  // By file name. A host gets only the credentials that its services need.
  std::map<std::string, std::string> contents;
};

// Issues a new certificate for a relay. Throws std::runtime_error.
HostFiles generate_host_files(const GroupFile& group, std::size_t host_index, std::uint32_t core_count);

// Returns whether `text` is a TOML file of generate_host_files that nobody has changed.
bool is_generated_text(std::string_view text);

// Returns the top-level keys in which two files of an engine, agent or witness differ, and that SIGHUP does not apply.
std::vector<std::string> list_restart_keys(std::string_view current_text, std::string_view next_text);

}  // namespace pomona::install
