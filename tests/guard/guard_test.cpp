#include <gmock/gmock.h>
#include <sys/mount.h>

#include "guard/kernel_guard.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/frames.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::guard {
namespace {

using namespace pomona::test;
using testing::HasSubstr;

// kVirtualAddress is the group's last address.
const std::vector<GuardedGroup> kGroups = {{kGroup, {kVirtualAddress + -3, 4}}};
constexpr packet::EthernetHeader kEthernet{packet::kBroadcastMac, make_mac_address(1)};

// The pure filter and the BPF filter must both satisfy this sequence.
void check_guard_rule(const std::function<bool(const Frame&)>& filter_frame) {
  packet::EthernetHeader tagged = kEthernet;
  tagged.vlan_id = 100;
  const auto build_ipv4_frame = [](packet::Ipv4Header header) {
    Frame frame = build_relay_frame(kEthernet, 0);
    header.destination = kHostAddress;
    packet::write_ipv4_header(&frame[packet::kEthernetHeaderSize], header, 8);
    return frame;
  };
  const std::vector<std::tuple<std::string_view, Frame, bool>> steps = {
      {"announcement of epoch 0", build_announcement(kEthernet, 0), false},
      {"first announcement", build_announcement(kEthernet, 5), true},
      {"repeated announcement", build_announcement(kEthernet, 5), true},
      {"older announcement", build_announcement(kEthernet, 4), false},
      {"older tagged announcement", build_announcement(tagged, 4), false},
      {"announcement of another group", build_announcement(kEthernet, 9, GroupId{8}), false},
      {"ARP without an epoch", build_arp_frame(kEthernet, {{.sender_address = kVirtualAddress}}), false},
      {"ARP from another address", build_arp_frame(kEthernet, {{.sender_address = kVirtualAddress + 1}}), true},
      {"current media", build_relay_frame(kEthernet, 5), true},
      {"current tagged media", build_relay_frame(tagged, 5), true},
      {"older media", build_relay_frame(kEthernet, 4), false},
      {"older tagged media", build_relay_frame(tagged, 4), false},
      {"unannounced media", build_relay_frame(kEthernet, 6), false},
      {"older media from the first address", build_ipv4_frame({.source = kVirtualAddress + -3}), false},
      {"IPv4 from another address", build_ipv4_frame({.source = kVirtualAddress + 1}), true},
      {"first fragment", build_ipv4_frame({.source = kVirtualAddress, .more_fragments = true}), true},
      {"last fragment", build_ipv4_frame({.source = kVirtualAddress, .fragment_offset = 8}), true},
      {"announcement beyond 16 bits", build_announcement(tagged, 0x10000), true},
      {"media beyond 16 bits", build_relay_frame(kEthernet, 0x10000), true},
      {"previous media", build_relay_frame(kEthernet, 5), false},
      {"previous announcement", build_announcement(kEthernet, 5), false},
  };
  for (const auto& [description, frame, expected] : steps) EXPECT_EQ(filter_frame(frame), expected) << description;
}

TEST(EpochFilter, FollowsTheRule) {
  EpochFilter filter(kGroups);
  EXPECT_FALSE(filter.filter_frame(build_relay_frame(kEthernet, 0))) << "media before any announcement";
  check_guard_rule([&](const Frame& frame) { return filter.filter_frame(frame); });
}

TEST(EpochStore, KeepsTheEpochAcrossARestart) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "new" / "state.toml";
  {
    EpochFilter filter(kGroups, load_epochs(path));
    const EpochWriter writer(path, [&] { return filter.get_epochs(); });
    ASSERT_TRUE(filter.filter_frame(build_announcement(kEthernet, 5)));
  }
  EpochFilter filter(kGroups, load_epochs(path));
  EXPECT_FALSE(filter.filter_frame(build_announcement(kEthernet, 4)));
  EXPECT_TRUE(filter.filter_frame(build_relay_frame(kEthernet, 5)));
}

TEST(EpochStore, ReadsAndWritesFormatVersion1) {
  // A released format: this text must stay readable.
  const std::string version_1_text =
      "version = 1\n\n[[groups]]\nid = 0\nepoch = 3\n\n[[groups]]\nid = 7\nepoch = 70000\n";
  const EpochTable epochs{{GroupId{0}, Epoch{3}}, {GroupId{7}, Epoch{70000}}};
  const TemporaryDirectory directory;
  EXPECT_EQ(load_epochs(directory.write_file("released.toml", version_1_text)), epochs);
  save_epochs(directory.get_path() / "saved.toml", epochs);
  EXPECT_EQ(config::load_file(directory.get_path() / "saved.toml"), version_1_text);
}

TEST(EpochStore, IgnoresAnUnreadableFileAndReportsAnUnwritableOne) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(load_epochs(directory.write_file("newer", "version = 2\n[[groups]]\nid = 7\nepoch = 5")).empty());
  EXPECT_TRUE(load_epochs(directory.write_file("corrupt", "\xff[[")).empty());
  EXPECT_THROW(save_epochs(directory.get_path() / "corrupt" / "state.toml", {}), std::system_error);
  EXPECT_THROW(EpochWriter(directory.get_path() / "corrupt" / "state.toml", [] { return EpochTable{}; }),
               std::system_error);
}

TEST(GuardConfig, ReadsTheExampleAndNamesMistakes) {
  const TemporaryDirectory directory;
  directory.write_file("cluster.secret", "0123456789abcdef");
  const auto path = directory.write_file("guard.toml", config::load_file("packaging/examples/guard.toml").value());
  const GuardConfig example = config::read_file(path, read_guard_config).value();
  EXPECT_TRUE(example.cluster_secret);
  EXPECT_EQ(example.interfaces.size(), 3U);
  EXPECT_EQ(example.groups.at(0).virtual_addresses.address_count, 16U);
  const auto result =
      config::read_text("groups = [{id = 1, first_address = '198.18.1.1'}, {id = 1, first_address = '198.18.1.16'}]",
                        "guard.toml", read_guard_config);
  EXPECT_THAT(result.error(), testing::AllOf(HasSubstr("at least one interface"), HasSubstr("listed twice"),
                                             HasSubstr("198.18.1.16 overlap")));
}

TEST(GuardConfig, NeedsASecretOrAnExplicitExemption) {
  const std::string text = "interfaces = ['swp1']\ngroups = [{id = 1, first_address = '198.18.1.1'}]\n";
  const auto result = config::read_text(text, "guard.toml", read_guard_config);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error(), HasSubstr("secret_file"));
  EXPECT_TRUE(config::read_text(text + "allow_unverified_tags = true", "guard.toml", read_guard_config));
}

class KernelGuardTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!bridge.is_available()) GTEST_SKIP() << "BPF and network namespaces need root";
    bridge.add_interface("host");
    host = bridge.open_port("host", kHostAddress);
    create_relay_interface();
    guard.emplace(config);
  }

  void create_relay_interface() {
    if (relay) bridge.run_command("ip link delete relay");
    bridge.add_interface("relay");
    relay = bridge.open_port("relay", kVirtualAddress);
  }

  // Returns whether `frame` crosses the bridge. A frame that always passes follows it, to show that the path works.
  bool filter_frame(const Frame& frame) {
    const Frame sentinel = build_arp_frame(kEthernet, {});
    send_frames(relay->get_queue(0), {frame, sentinel});
    const std::vector<Frame> frames = receive_frames(host->get_queue(0), 2, 50ms);
    EXPECT_THAT(frames, testing::Contains(sentinel));
    return std::ranges::count(frames, frame) == 1;
  }

  BridgeNamespace bridge;
  TemporaryDirectory directory;
  GuardConfig config{{"relay-port"}, kGroups, directory.get_path() / "state.toml"};
  std::unique_ptr<port::Port> host;
  std::unique_ptr<port::Port> relay;
  std::optional<KernelGuard> guard;
};

TEST_F(KernelGuardTest, FollowsTheRule) {
  check_guard_rule([&](const Frame& frame) { return filter_frame(frame); });
  EXPECT_EQ(guard->get_group_state(kGroup).drop_count, 11U);
}

TEST_F(KernelGuardTest, PassesTheMediaOfARunningGroupAtItsFirstStart) {
  for (const std::uint32_t epoch : {5, 40000}) EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, epoch)));
}

TEST_F(KernelGuardTest, WrongGroupIdDoesNotSilenceTheGroup) {
  constexpr GroupId kActualGroup{8};
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 5, kActualGroup)));
  EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, 5)));
  EXPECT_EQ(guard->get_group_state(kGroup).epoch, 0U);
  EXPECT_EQ(guard->get_other_group_count(), 1U);
}

TEST_F(KernelGuardTest, WrongGroupIdWithAStoredEpochDoesNotSilenceTheGroup) {
  constexpr GroupId kActualGroup{8};
  ASSERT_TRUE(filter_frame(build_announcement(kEthernet, 50)));
  guard.reset();
  guard.emplace(config);
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 5, kActualGroup)));
  EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, 5)));
  EXPECT_FALSE(filter_frame(build_announcement(kEthernet, 49)));
  // The id was right after all.
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 50)));
  EXPECT_FALSE(filter_frame(build_announcement(kEthernet, 5, kActualGroup)));
  EXPECT_FALSE(filter_frame(build_relay_frame(kEthernet, 5)));
}

TEST_F(KernelGuardTest, StartsWithAFullDiskAndSavesItsEpochOnceThereIsSpace) {
  guard.reset();
  remove_filters(config);
  // The threads that start from here on share a new mount namespace.
  ASSERT_EQ(unshare(CLONE_NEWNS), 0);
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  ASSERT_EQ(mount("disk", directory.get_path().c_str(), "tmpfs", 0, "size=1m"), 0);
  const auto unmount = [](const char* path) { umount2(path, MNT_DETACH); };
  const std::unique_ptr<const char, decltype(unmount)> mount_point(directory.get_path().c_str());
  save_epochs(config.state_file, {{kGroup, Epoch{5}}});
  std::ofstream(directory.get_path() / "filler") << std::string(1 << 20, 'x');
  ASSERT_THROW(save_epochs(config.state_file, {}), std::system_error);

  ASSERT_NO_THROW(guard.emplace(config));
  EXPECT_FALSE(filter_frame(build_relay_frame(kEthernet, 4)));
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 6)));
  guard.reset();
  // This process starts with epoch 6 from the filter, so no later change causes the save.
  guard.emplace(config);
  std::filesystem::remove(directory.get_path() / "filler");
  guard.reset();
  EXPECT_EQ(load_epochs(config.state_file), (EpochTable{{kGroup, Epoch{6}}}));
}

TEST_F(KernelGuardTest, PassesNewerMediaAfterAStartFromAnOutdatedFile) {
  guard.reset();
  remove_filters(config);
  save_epochs(config.state_file, {{kGroup, Epoch{5}}});
  guard.emplace(config);
  EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, 6)));
  EXPECT_FALSE(filter_frame(build_relay_frame(kEthernet, 4)));
}

Frame build_signed_announcement(std::uint32_t epoch, const ClusterSecret& secret, GroupId group = kGroup) {
  return build_arp_frame(kEthernet,
                         packet::sign_arp({.sender_mac = kEthernet.source, .sender_address = kVirtualAddress}, group,
                                          Epoch{epoch}, {secret, packet::kArpKeyPurpose}));
}

TEST_F(KernelGuardTest, OnlyAValidTagRaisesTheEpoch) {
  config.cluster_secret = ClusterSecret(std::vector<std::string>{"current", "accepted"});
  guard.emplace(config);
  for (const auto& [secret, epoch, expected_epoch] :
       {std::tuple("current", 5U, 5U), {"other", 900, 5}, {"accepted", 6, 6}, {"", UINT32_MAX, 6}}) {
    filter_frame(build_signed_announcement(epoch, secret));
    EXPECT_EQ(guard->get_group_state(kGroup).epoch, expected_epoch);
    EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, expected_epoch)));
    EXPECT_FALSE(filter_frame(build_relay_frame(kEthernet, expected_epoch - 1)));
  }
  EXPECT_EQ(guard->get_invalid_tag_count(), 2U);
}

TEST_F(KernelGuardTest, OnlyAValidTagOfAnotherGroupSuspendsAStoredEpoch) {
  ASSERT_TRUE(filter_frame(build_announcement(kEthernet, 50)));
  config.cluster_secret = "current";
  guard.emplace(config);
  for (const auto& [secret, is_valid] : {std::pair("other", false), {"current", true}}) {
    EXPECT_EQ(filter_frame(build_signed_announcement(5, secret, GroupId{8})), is_valid);
    EXPECT_EQ(filter_frame(build_relay_frame(kEthernet, 5)), is_valid);
  }
}

TEST_F(KernelGuardTest, OutdatedSecretDoesNotSilenceTheNextActive) {
  config.cluster_secret = "previous";
  guard.emplace(config);
  ASSERT_TRUE(filter_frame(build_signed_announcement(5, "previous")));
  EXPECT_TRUE(filter_frame(build_signed_announcement(6, "next")));
  EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, 6)));
  EXPECT_FALSE(filter_frame(build_signed_announcement(4, "next")));
}

TEST_F(KernelGuardTest, FiltersAndLearnsWithoutItsProcess) {
  ASSERT_TRUE(filter_frame(build_announcement(kEthernet, 5)));
  guard.reset();
  EXPECT_FALSE(filter_frame(build_relay_frame(kEthernet, 4)));
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 6)));
  guard.emplace(config);
  EXPECT_FALSE(filter_frame(build_announcement(kEthernet, 5)));
  EXPECT_EQ(load_epochs(config.state_file), (EpochTable{{kGroup, Epoch{6}}}));
}

TEST_F(KernelGuardTest, RestoresTheEpochFromItsFileWhenTheKernelHasNone) {
  ASSERT_TRUE(filter_frame(build_announcement(kEthernet, 5)));
  guard.reset();
  remove_filters(config);
  EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, 4)));
  guard.emplace(config);
  EXPECT_FALSE(filter_frame(build_announcement(kEthernet, 4)));
  EXPECT_TRUE(filter_frame(build_relay_frame(kEthernet, 5)));
}

TEST_F(KernelGuardTest, StartsUnlessEveryInterfaceIsAbsent) {
  guard.reset();
  remove_filters(config);
  config.interfaces = {"absent-port"};
  EXPECT_THAT([&] { guard.emplace(config); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("absent-port")));
  config.interfaces.emplace_back("relay-port");
  guard.emplace(config);
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 5)));
  EXPECT_FALSE(filter_frame(build_announcement(kEthernet, 4)));
}

// The procedure of docs/runbook.md.
TEST_F(KernelGuardTest, ForgetsTheEpochWithoutItsFiltersAndItsFile) {
  ASSERT_TRUE(filter_frame(build_announcement(kEthernet, 50)));
  guard.reset();
  remove_filters(config);
  ASSERT_TRUE(std::filesystem::remove(config.state_file));
  guard.emplace(config);
  EXPECT_TRUE(filter_frame(build_announcement(kEthernet, 1)));
}

TEST_F(KernelGuardTest, FiltersAnInterfaceThatIsCreatedAgain) {
  ASSERT_TRUE(filter_frame(build_announcement(kEthernet, 5)));
  create_relay_interface();
  guard->restore_filters();
  EXPECT_FALSE(filter_frame(build_announcement(kEthernet, 4)));
}

}  // namespace
}  // namespace pomona::guard
