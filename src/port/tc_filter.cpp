#include "port/tc_filter.hpp"

#include <bpf/libbpf.h>

#include <cerrno>
#include <cstring>

#include "port/descriptor.hpp"

namespace pomona::port {
namespace {

struct FilterArguments {
  explicit FilterArguments(const TcFilter& filter) {
    // libbpf requires zeroed padding too.
    std::memset(&hook, 0, sizeof(hook));
    std::memset(&options, 0, sizeof(options));
    hook.sz = sizeof(hook);
    hook.ifindex = filter.interface_index;
    hook.attach_point = filter.direction == TcFilter::Direction::ingress ? BPF_TC_INGRESS : BPF_TC_EGRESS;
    options.sz = sizeof(options);
    options.handle = filter.handle;
    options.priority = 1;
  }

  bpf_tc_hook hook;
  bpf_tc_opts options;
};

}  // namespace

std::optional<std::uint32_t> TcFilter::find_program_id() const {
  auto [hook, options] = FilterArguments(*this);
  return bpf_tc_query(&hook, &options) == 0 ? std::optional(options.prog_id) : std::nullopt;
}

void TcFilter::install_program(int program_descriptor, std::string_view operation) const {
  auto [hook, options] = FilterArguments(*this);
  // libbpf would print an error if the qdisc exists, which is normal.
  const libbpf_print_fn_t print_message = libbpf_set_print(nullptr);
  const int result = bpf_tc_hook_create(&hook);
  libbpf_set_print(print_message);
  if (result != -EEXIST) check_system_call(result, operation);
  options.prog_fd = program_descriptor;
  options.flags = BPF_TC_F_REPLACE;
  check_system_call(bpf_tc_attach(&hook, &options), operation);
}

void TcFilter::remove_program(std::string_view operation) const {
  auto [hook, options] = FilterArguments(*this);
  check_system_call(bpf_tc_detach(&hook, &options), operation);
}

}  // namespace pomona::port
