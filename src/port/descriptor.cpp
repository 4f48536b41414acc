#include "port/descriptor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include <sys/resource.h>

namespace pomona::port {

int check_system_call(int result, std::string_view operation) {
  if (result < 0) throw fmt::system_error(errno, "cannot {}", operation);
  return result;
}

std::size_t reserve_descriptor_table() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "read RLIMIT_NOFILE");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "raise RLIMIT_NOFILE");
  // Takes 512 KiB of kernel memory.
  constexpr rlim_t kMaxTableSize = 65536;
  const int size = static_cast<int>(std::min(limit.rlim_max, kMaxTableSize));
  const Descriptor last_descriptor(fcntl(create_epoll().get(), F_DUPFD_CLOEXEC, size - 1));
  return limit.rlim_max;
}

Descriptor create_epoll() {
  return Descriptor(check_system_call(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance"));
}

void add_to_epoll(const Descriptor& epoll, int descriptor, void* context) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = context}};
  check_system_call(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event), "add a descriptor to epoll");
}

Waiter::Waiter() : event_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")) {}

void Waiter::wait_until_readable(int descriptor, Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
  std::array<pollfd, 2> entries{{{event_.get(), POLLIN, 0}, {descriptor, POLLIN, 0}}};
  if (ppoll(entries.data(), entries.size(), &limit, nullptr) > 0 && entries[0].revents != 0) {
    eventfd_t wake_count = 0;
    eventfd_read(event_.get(), &wake_count);
  }
}

bool Waiter::wait_unless_stopped(Duration timeout, const std::stop_token& stop) {
  const std::stop_callback wake_on_stop(stop, [this] { wake(); });
  wait_until_readable(-1, timeout);
  return !stop.stop_requested();
}

void Waiter::wake() { eventfd_write(event_.get(), 1); }

}  // namespace pomona::port
