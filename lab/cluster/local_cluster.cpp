#include "lab/cluster/local_cluster.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cmath>
#include <fstream>

#include "common/cpus.hpp"
#include "common/keyed_hash.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/cluster/load_estimate.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/node/scheduling.hpp"
#include "lab/scenario/reader.hpp"
#include "lab/segment/trunk.hpp"
#include "net/asio_address.hpp"

#include "common/random.hpp"

namespace pomona::lab {
namespace {

// Forwarded packets, with all nodes on one machine. See "Scenario files on veth" in journal/af-xdp.md.
constexpr double kScaledVethPacketsPerS = 50'000;

constexpr Ipv4Address kFirstLoopbackAddress = kLoopbackPrefix.address + 1;
constexpr std::uint32_t kLoopbackAddressCount = 65534;

std::string generate_secret() {
  return fmt::format("{:016x}{:016x}", generate_random_integer(), generate_random_integer());
}

// Without --scale, only a scenario that veth cannot carry is scaled.
double select_scale(const LabOptions& options, const Scenario& scenario) {
  if (options.scale || options.network != NetworkType::xdp) return options.scale.value_or(1);
  const double packets_per_s = estimate_load(scenario).get_forwarded_packets_per_s();
  const double max_packets_per_s = estimate_bridge_capacity(count_cores());
  if (packets_per_s <= max_packets_per_s) return 1;
  const double scale = std::stod(fmt::format("{:.2g}", kScaledVethPacketsPerS / packets_per_s));
  fmt::print(stderr,
             "The scenario needs {:.0f} packets/s, and veth carries about {:.0f} on this machine. Using --scale {}; "
             "pass --scale to choose another factor.\n",
             packets_per_s, max_packets_per_s, scale);
  return scale;
}

// Writeback to a disk can stall the threads that record packets, so tmpfs is preferred. A container's /dev/shm has only
// 64 MiB by default, which the records of one run can exceed.
std::filesystem::path select_scratch_parent() {
  constexpr std::uintmax_t kMinAvailableSize = 768 << 20;
  std::error_code error;
  const std::uintmax_t available_size = std::filesystem::space("/dev/shm", error).available;
  return !error && available_size >= kMinAvailableSize ? "/dev/shm" : std::filesystem::temp_directory_path();
}

LabSettings make_settings(const LabOptions& options, const Scenario& scenario, Ipv4Address local_address,
                          bool is_interactive) {
  LabSettings settings{.seed = options.seed.value_or(scenario.seed),
                       .network = options.network,
                       .transport = options.transport,
                       .hosts = options.hosts.empty() ? std::vector{local_address} : options.hosts,
                       .has_direct_links = options.has_direct_links,
                       .scale = select_scale(options, scenario),
                       .api_token = options.secret.empty() ? generate_secret() : options.secret};
  // Machines whose plans would differ get different secrets, and so cannot join one run.
  const auto derive_key = [&, plan_input = encode_json(settings) + options.scenario_text](std::string_view purpose) {
    return fmt::format("{:016x}", KeyedHash(settings.api_token, purpose).compute_tag(to_bytes(plan_input)));
  };
  settings.cluster_secret = derive_key("lab secret 0") + derive_key("lab secret 1");
  settings.scratch_directory =
      select_scratch_parent() / fmt::format("pomona-lab-{}-{}", derive_key("lab directory"), options.host_index);
  settings.core_count = count_cores();
  settings.is_interactive = is_interactive;
  if (!options.client_namespace.empty())
    settings.client_interface_name = fmt::format("pomona{:08x}", to_underlying(local_address));
  return settings;
}

void check_privileges(const LabOptions& options) {
  if (!options.client_namespace.empty()) check_namespace_name(options.client_namespace);
  if (::geteuid() == 0) return;
  if (options.network == NetworkType::xdp) throw_error(ExitCode::bad_input, "--network xdp needs root");
  if (!options.client_namespace.empty()) throw_error(ExitCode::bad_input, "--client-namespace needs root");
}

void remove_scratch_directory(const std::string& directory) {
  // After a crash of the orchestrator, dying nodes may still be creating files.
  for (int attempt = 0; attempt < 20; ++attempt) {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (!error) return;
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

// Reserves an address, and with it every port of the plan, by binding one port on it.
class LocalCluster::AddressLock {
 public:
  explicit AddressLock(const LabOptions& options) {
    boost::system::error_code error;
    for (int attempt = 0; attempt < 100; ++attempt) {
      address_ = options.hosts.empty() ? kFirstLoopbackAddress + generate_random_integer() % kLoopbackAddressCount
                                       : options.hosts[options.host_index];
      socket_.bind(net::to_asio_endpoint<boost::asio::ip::udp>({address_, kAddressLockPort}), error);
      if (!error) return;
    }
    throw_error(ExitCode::bad_input, "cannot bind {}: {}", pomona::to_string(Endpoint{address_, kAddressLockPort}),
                error.message());
  }

  Ipv4Address get_address() const { return address_; }

 private:
  boost::asio::io_context context_;
  boost::asio::ip::udp::socket socket_{context_, boost::asio::ip::udp::v4()};
  Ipv4Address address_{};
};

LocalCluster::LocalCluster(const LabOptions& options, bool is_interactive) {
  const Scenario scenario = require_valid(parse_scenario(options.scenario_text, options.scenario_path));
  if (!options.state_directory.empty() && !state_directory_lock_.emplace(options.state_directory).try_lock()) {
    throw_error(ExitCode::bad_input, "--state-dir: a lab is already running in {:?}", options.state_directory);
  }
  check_privileges(options);
  address_lock_ = std::make_unique<AddressLock>(options);
  const LabSettings settings = make_settings(options, scenario, address_lock_->get_address(), is_interactive);
  plan_ =
      require_valid(make_plan(scenario, settings,
                              std::filesystem::absolute(options.state_directory.empty() ? settings.scratch_directory
                                                                                        : options.state_directory)));

  cleanup_process_.emplace([&] {
    remove_scratch_directory(settings.scratch_directory);
    if (scenario.cluster.state_on_disk) remove_scratch_directory(plan_.get_disk_directory());
    if (!options.client_namespace.empty()) delete_namespace(options.client_namespace);
  });
  // A machine that returns during the run keeps what an external fault left of its records and vote files.
  if (!options.start_time || Clock::now() < *options.start_time) {
    remove_scratch_directory(settings.scratch_directory);
    for (const NodePlan* node : plan_.list_nodes()) {
      if (node->host_index == options.host_index) std::filesystem::remove_all(plan_.get_voter_state_directory(*node));
    }
  }
  std::filesystem::create_directories(plan_.get_record_directory());
  write_state_directory(plan_, options.scenario_text);

  // The relays raise their own threads to this priority, and would starve the nodes that stand for other machines.
  // Without the privilege, neither succeeds. The nodes inherit it. See journal/random-schedules.md.
  ::setpriority(PRIO_PROCESS, 0, std::min(-10, ::getpriority(PRIO_PROCESS, 0)));
  // A kernel that packs ordinary threads onto few vCPUs lets them wait for over 100 ms while others are idle. With few
  // cores, real-time threads would instead wait for each other's time slices. See journal/scheduling.md.
  request_real_time_scheduling(plan_.settings.core_count);
  proxy_.emplace();
  if (options.network == NetworkType::xdp) {
    expose_endpoints();
    enter_bridge_namespace(plan_);
  }
  supervisor_.emplace(plan_, options.host_index, *proxy_);
  if (options.host_index == 0 && plan_.groups.size() > 1 && !plan_.uses_bridge())
    trunk_thread_ = start_trunk_thread(plan_);
}

LocalCluster::~LocalCluster() = default;

// Listens in the current namespace, and forwards to the same endpoints in the bridge's namespace.
void LocalCluster::expose_endpoints() {
  std::vector<Endpoint> endpoints{{address_lock_->get_address(), kOrchestratorPort}};
  for (const GroupPlan& group : plan_.groups) {
    for (const RelayPlan& relay : group.relays) endpoints.push_back(relay.api_endpoint);
  }
  for (const Endpoint endpoint : endpoints) proxy_->add_link({"user", "user", endpoint, endpoint});
}

void LocalCluster::start_supervisor_thread() {
  supervisor_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) supervisor_->serve_command(20ms);
  });
}

}  // namespace pomona::lab
