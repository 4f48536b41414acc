#include "port/descriptor_store.hpp"

#include <fmt/format.h>
#include <systemd/sd-daemon.h>

#include <cstdlib>

namespace pomona::port {

void store_descriptor(const std::string& name, const Descriptor& descriptor) {
  const int value = descriptor.get();
  sd_pid_notify_with_fds(0, 0, fmt::format("FDSTORE=1\nFDPOLL=0\nFDNAME={}", name).c_str(), &value, 1);
}

std::optional<Descriptor> take_stored_descriptor(const std::string& name) {
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(1, &names);
  std::optional<Descriptor> result;
  for (int index = 0; index < count; ++index) {
    Descriptor descriptor(SD_LISTEN_FDS_START + index);
    if (names[index] == name) {
      result.emplace(std::move(descriptor));
    } else {
      sd_notify(0, fmt::format("FDSTOREREMOVE=1\nFDNAME={}", names[index]).c_str());
    }
    std::free(names[index]);
  }
  std::free(names);
  return result;
}

}  // namespace pomona::port
