#include "guard/kernel_guard.hpp"

#include <bpf/bpf.h>
#include <epoch_filter.skel.h>
#include <fmt/ranges.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include "common/key_derivation.hpp"
#include "packet/arp.hpp"
#include "port/interface.hpp"
#include "port/tc_filter.hpp"

namespace pomona::guard {
namespace {

using port::check_system_call;
using port::Descriptor;

port::TcFilter get_filter(int interface_index) {
  constexpr std::uint32_t kHandle = 0x504f4d;
  return {interface_index, port::TcFilter::Direction::ingress, kHandle};
}

std::optional<Descriptor> find_map(std::uint32_t program_id, std::string_view name) {
  constexpr std::string_view kOperation = "read the installed filter (needs CAP_SYS_ADMIN)";
  const auto read_information = [&](const Descriptor& object, auto& information) {
    std::uint32_t size = sizeof(information);
    check_system_call(bpf_obj_get_info_by_fd(object.get(), &information, &size), kOperation);
  };
  std::array<std::uint32_t, 8> map_ids{};
  bpf_prog_info program{.nr_map_ids = map_ids.size(), .map_ids = reinterpret_cast<std::uintptr_t>(map_ids.data())};
  read_information(Descriptor(check_system_call(bpf_prog_get_fd_by_id(program_id), kOperation)), program);
  for (const std::uint32_t map_id : map_ids) {
    if (map_id == 0) break;
    Descriptor map(check_system_call(bpf_map_get_fd_by_id(map_id), kOperation));
    bpf_map_info information{};
    read_information(map, information);
    if (information.name == name) return map;
  }
  return std::nullopt;
}

// The port of a stopped virtual machine is absent, which must not leave the other ports without a filter.
std::vector<std::string> list_present_interfaces(std::vector<std::string> names) {
  const std::string all_names = fmt::format("{}", names);
  std::erase_if(names, [](const std::string& name) {
    const bool is_absent = if_nametoindex(name.c_str()) == 0;
    if (is_absent) spdlog::error("event=guard_interface_absent interface={:?}", name);
    return is_absent;
  });
  if (names.empty()) throw std::runtime_error(fmt::format("none of the interfaces {} exists", all_names));
  return names;
}

}  // namespace

KernelGuard::KernelGuard(GuardConfig config)
    : config_(std::move(config)), skeleton_(epoch_filter_bpf__open(), epoch_filter_bpf__destroy) {
  check_system_call(skeleton_ ? 0 : -1, "open the BPF filter");
  const std::vector<std::string> names = list_present_interfaces(config_.interfaces);
  load_program(names);
  epoch_writer_.emplace(config_.state_file, [this] { return get_epochs(); });
  for (const std::string& name : names) install_filter(name);
}

bool KernelGuard::adopt_group_states(const std::vector<std::string>& interface_names) {
  bpf_map* group_states = skeleton_->maps.group_states_v1;
  for (const std::string& name : interface_names) {
    const auto program_id = get_filter(port::find_interface(name).index).find_program_id();
    const auto map = program_id ? find_map(*program_id, bpf_map__name(group_states)) : std::nullopt;
    if (!map) continue;
    check_system_call(bpf_map__reuse_fd(group_states, map->get()), "reuse the installed filter's state");
    return true;
  }
  return false;
}

void KernelGuard::load_program(const std::vector<std::string>& interface_names) {
  const auto update_map = [](const bpf_map* map, std::uint32_t key, const auto& value) {
    check_system_call(bpf_map__update_elem(map, &key, sizeof(key), &value, sizeof(value), BPF_ANY), "update a BPF map");
  };
  // A running filter's state is at least as new as the file.
  const EpochTable saved_epochs = adopt_group_states(interface_names) ? EpochTable{} : load_epochs(config_.state_file);
  std::uint32_t address_count = 0;
  for (const GuardedGroup& group : config_.groups) address_count += group.virtual_addresses.address_count;
  bpf_map__set_max_entries(skeleton_->maps.address_groups, address_count);
  if (config_.cluster_secret) {
    auto& variables = *skeleton_->bss;
    for (const std::string& secret : config_.cluster_secret->get_values()) {
      check_invariant(variables.key_count < std::size(variables.keys), "cluster_secret has at most two values");
      const auto key = derive_hash_key(secret, packet::kArpKeyPurpose);
      std::memcpy(variables.keys[variables.key_count++], key.data(), key.size());
    }
  }
  check_system_call(epoch_filter_bpf__load(skeleton_.get()),
                    "load the BPF filter (needs CAP_SYS_ADMIN and CAP_NET_ADMIN)");

  for (const auto& [id, addresses] : config_.groups) {
    for (std::uint32_t index = 0; index < addresses.address_count; ++index) {
      update_map(skeleton_->maps.address_groups, to_underlying(addresses.first_address + index),
                 std::uint32_t{to_underlying(id)});
    }
  }
  for (const auto& [id, epoch] : saved_epochs) {
    update_map(skeleton_->maps.group_states_v1, to_underlying(id), GroupState{.epoch = to_underlying(epoch)});
  }
}

void KernelGuard::install_filter(const std::string& interface_name) {
  const std::string operation = fmt::format("install the filter on interface {:?}", interface_name);
  get_filter(port::find_interface(interface_name).index)
      .install_program(bpf_program__fd(skeleton_->progs.filter_frame), operation);
  spdlog::info("event=guard_filter_installed interface={:?}", interface_name);
}

void KernelGuard::restore_filters() {
  for (const std::string& name : config_.interfaces) {
    const int index = if_nametoindex(name.c_str());
    if (index != 0 && !get_filter(index).find_program_id()) install_filter(name);
  }
}

GroupState KernelGuard::get_group_state(GroupId group) const {
  const std::uint32_t key = to_underlying(group);
  GroupState state;
  check_system_call(bpf_map__lookup_elem(skeleton_->maps.group_states_v1, &key, sizeof(key), &state, sizeof(state), 0),
                    "read a group's state");
  return state;
}

std::uint64_t KernelGuard::get_invalid_tag_count() const { return std::atomic_ref(skeleton_->bss->invalid_tag_count); }

std::uint64_t KernelGuard::get_other_group_count() const { return std::atomic_ref(skeleton_->bss->other_group_count); }

EpochTable KernelGuard::get_epochs() const {
  EpochTable epochs;
  for (const GuardedGroup& group : config_.groups)
    epochs[group.id] = static_cast<Epoch>(get_group_state(group.id).epoch);
  return epochs;
}

void remove_filters(const GuardConfig& config) {
  for (const std::string& name : config.interfaces) {
    const port::TcFilter filter = get_filter(if_nametoindex(name.c_str()));
    if (filter.interface_index == 0 || !filter.find_program_id()) continue;
    const std::string operation = fmt::format("remove the filter from interface {:?}", name);
    filter.remove_program(operation);
    spdlog::info("event=guard_filter_removed interface={:?}", name);
  }
}

}  // namespace pomona::guard
