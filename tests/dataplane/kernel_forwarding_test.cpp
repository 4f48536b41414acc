// Compares a relay whose XDP program forwards with one whose workers forward everything.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>
#include <random>

#include "control/packet_filter.hpp"
#include "port/kernel_forwarder.hpp"
#include "tests/dataplane/relay_harness.hpp"
#include "tests/support/bridge_namespace.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::uint8_t kEventType = 101;
constexpr std::size_t kWorkerCount = 2;

// A RelayHarness behind the real XDP program. Only the frames that the program does not forward reach its workers.
class KernelRelay {
 public:
  KernelRelay(const test::BridgeNamespace& network, const DataplaneConfig& config, port::XdpMode mode)
      : port_(open_relay_port(network, config, mode)),
        hosts_(get_value_or_throw(
            port::open_port({.type = port::PortType::xdp,
                             .receive_buffer_size = 1 << 20,
                             .local_addresses = {{kBorder.address, 32}, config.endpoint_space.get_addresses()},
                             .interface_name = "hosts",
                             .xdp_mode = mode}))),
        harness(config, kWorkerCount, port_->get_kernel_forwarder()) {}

  void set_lease(Epoch epoch, TimePoint deadline) { port_->set_lease(epoch, deadline); }

  void inject_frame(const Frame& frame) {
    send_frames({frame});
    for (const TimePoint deadline = Clock::now() + 10s; !collect_frame();) {
      check_invariant(Clock::now() < deadline, "the XDP program forwards or moves every frame");
    }
  }

  // Makes `frame`, of the leg in `slot`, wait in its worker's queue. No queue is read until resume_workers().
  void queue_frame(const Frame& frame, LegSlot slot) {
    const std::atomic_ref ownership(forwarder_.get_legs()[port::get_leg_index(to_underlying(slot))].ownership);
    const std::uint64_t initial_ownership = ownership & ~port::kKernelBusy;
    reads_queues_ = false;
    send_frames({frame});
    for (const TimePoint deadline = Clock::now() + 10s; (ownership & ~port::kKernelBusy) == initial_ownership;) {
      check_invariant(Clock::now() < deadline, "the XDP program moves the frame to a queue");
    }
  }

  void resume_workers() {
    reads_queues_ = true;
    while (collect_frame()) harness.run_until_idle();
  }

  void overload_worker(std::size_t index) { forwarder_.get_worker(index).overload_end_time_ns = UINT64_MAX; }

  // Sends `frames` while no worker reads its queue, and returns how many of them the XDP program drops.
  std::uint64_t count_dropped_frames(const std::vector<Frame>& frames) {
    const std::uint64_t initial_count = port_->get_counters().receive_drop_count;
    const auto get_drop_count = [&] { return port_->get_counters().receive_drop_count - initial_count; };
    port::Queue& host_queue = hosts_->get_queue(0);
    send_frames(frames);
    const TimePoint deadline = Clock::now() + 10s;
    for (std::size_t count = 0; count + get_drop_count() < frames.size() && Clock::now() < deadline;) {
      count += port_->get_queue(0).receive_frames().size() + host_queue.receive_frames().size();
    }
    return get_drop_count();
  }

  // Sends `frames`, which all need worker 0, and returns how many of each FrameClass its queue has taken.
  std::vector<std::uint32_t> count_queued_frames(const std::vector<Frame>& frames) {
    send_frames(frames);
    std::vector<std::uint32_t> counts(port::kFrameClassCount);
    for (const TimePoint deadline = Clock::now() + 10s; Clock::now() < deadline;) {
      std::ranges::copy(forwarder_.get_worker(0).queued_frame_counts, counts.begin());
      if (std::reduce(counts.begin(), counts.end(), port_->get_counters().receive_drop_count) == frames.size()) break;
    }
    return counts;
  }

 private:
  void send_frames(const std::vector<Frame>& untagged_frames) {
    for (std::size_t index = 0; index < kWorkerCount; ++index) {
      forwarder_.get_worker(index).virtual_time_ns = port::to_kernel_time(harness.now);
    }
    port::Queue& queue = hosts_->get_queue(0);
    for (const Frame& untagged_frame : untagged_frames) {
      const Frame frame = harness.add_vlan_tag(untagged_frame);
      std::ranges::copy(frame, port::allocate_frame_or_transmit(queue, frame.size()));
    }
    queue.transmit_frames();
  }

  static std::unique_ptr<port::Port> open_relay_port(const test::BridgeNamespace& network,
                                                     const DataplaneConfig& config, port::XdpMode mode) {
    network.run_command(fmt::format("ip link add relay up address {} type veth peer name hosts && ip link set hosts up",
                                    pomona::to_string(kRelay.mac)));
    return get_value_or_throw(port::open_port(
        {.type = port::PortType::xdp,
         .receive_buffer_size = 1 << 20,
         .queue_count = kWorkerCount,
         .local_addresses = {config.endpoint_space.get_addresses(), {config.media_address}},
         .forwarded_group = {{config.group, config.endpoint_space, config.get_virtual_mac(), config.vlan_id, true}},
         .interface_name = "relay",
         .xdp_mode = mode}));
  }

  bool collect_frame() {
    for (const Bytes frame : hosts_->get_queue(0).receive_frames()) {
      port::Queue& queue = harness.port.get_queue(0);
      std::ranges::copy(frame, queue.allocate_frame(frame.size()));
      queue.transmit_frames();
      return true;
    }
    for (std::size_t index = 0; reads_queues_ && index < kWorkerCount; ++index) {
      const auto frames = port_->get_queue(index).receive_frames();
      for (const Bytes frame : frames) harness.port.inject_frame(frame);
      if (!frames.empty()) return true;
    }
    return false;
  }

  std::unique_ptr<port::Port> port_;
  std::unique_ptr<port::Port> hosts_;
  port::KernelForwarder& forwarder_ = *port_->get_kernel_forwarder();
  bool reads_queues_ = true;

 public:
  RelayHarness harness;
};

struct Variant {
  port::XdpMode mode;
  std::uint16_t vlan_id;
};

class KernelForwardingTest : public testing::TestWithParam<Variant> {
 protected:
  struct Source {
    SetLeg* leg;
    bool is_engine;
    packet::RtpHeader header;
    std::optional<Frame> delayed_frame;
  };

  void SetUp() override {
    if (!network.is_available()) GTEST_SKIP() << "XDP and network namespaces need root";
    config.vlan_id = GetParam().vlan_id;
    config.endpoint_space.port_count = 128;
    kernel.emplace(network, config, GetParam().mode);
    reference.emplace(config, kWorkerCount);
    relays = {&kernel->harness, &*reference};
    submit_command(SetGroupClock{{reference->now}});
    for (SetLeg& leg : legs) {
      leg.pin_token = PinToken{0x0123'4567'0000'0000U + 1000 * to_underlying(leg.slot)};
      leg.leg_index = to_underlying(leg.slot) % 2;
      leg.payload_types.add_payload_type(kEventType, {8000, true});
      leg.remote_payload_types = leg.payload_types;
      submit_command(leg);
      for (const bool is_engine : {false, true})
        sources.push_back({&leg, is_engine, {false, 0, 65400, 0xffff'0000, Ssrc{9}}});
    }
    start_epoch();
  }

  void submit_command(const Command& command) {
    for (RelayHarness* relay : relays) relay->submit_command(command);
  }

  void set_lease(TimePoint deadline) {
    kernel->set_lease(epoch, deadline);
    for (RelayHarness* relay : relays) relay->dataplane.set_lease(epoch, deadline);
  }

  void start_epoch() {
    epoch = Epoch{to_underlying(epoch) + 2};
    set_lease(TimePoint::max());
    submit_command(SetRole{true, epoch});
  }

  void advance_time(Duration duration) {
    for (RelayHarness* relay : relays) {
      relay->run_until_idle();
      relay->advance_time(duration);
    }
    for (Source& source : sources) source.header.timestamp += duration / 125us;
  }

  void inject_frame(const Frame& frame) {
    kernel->inject_frame(frame);
    reference->inject_frame(frame);
  }

  Frame make_frame(const Source& source, Bytes media) const {
    const SetLeg& leg = *source.leg;
    if (!source.is_engine) {
      return packet::build_udp_frame(
          {{config.get_virtual_mac(), kBorder.mac}, leg.remote, config.endpoint_space.get_endpoint(leg.slot)}, media);
    }
    const Frame payload = test::make_tunnel_packet({{}, leg.leg_index, kGroup, epoch, leg.slot, leg.pin_token}, media);
    return make_udp_frame(kEngine, kFirstTunnelPort, {kFirstVirtualAddress, get_tunnel_port(leg.slot)}, payload);
  }

  Frame make_audio(Source& source, std::size_t payload_size = kAudioSize) {
    Frame payload(payload_size);
    std::ranges::generate(payload, std::ref(random));
    ++source.header.sequence_number;
    return test::make_rtp(source.header, payload);
  }

  void exchange_audio(int round_count) {
    for (int round = 0; round < round_count; ++round, advance_time(20ms)) {
      for (Source& source : sources) inject_frame(make_frame(source, make_audio(source)));
    }
  }

  bool draw_event(int one_in) { return random() % one_in == 0; }

  void send_digit(Source& source) {
    const auto code = static_cast<std::uint8_t>(random() % 10);
    for (int index = 0; index < 3; ++index) {
      ++source.header.sequence_number;
      packet::RtpHeader header = source.header;
      header.marker = index == 0;
      header.payload_type = kEventType;
      Frame payload(packet::kTelephoneEventSize);
      packet::write_telephone_event(payload.data(), {code, index > 0, 10, 160});
      inject_frame(make_frame(source, test::make_rtp(header, payload)));
    }
  }

  // Flips one bit of the headers. The IPv4 protocol and destination stay, or the frame would be the kernel stack's.
  Frame corrupt_frame(Frame frame) {
    const std::size_t offset = random() % std::min<std::size_t>(frame.size(), 80);
    if (offset / 2 != 6 && offset != 23 && (offset < 30 || offset >= 34)) frame[offset] ^= 1 << random() % 8;
    return frame;
  }

  void send_irregular_packets(Source& source) {
    if (draw_event(300)) source.header.ssrc = Ssrc{static_cast<std::uint32_t>(random())};
    if (draw_event(300)) source.header.timestamp += random() % 8000 - 4000;
    if (draw_event(200)) source.header.payload_type ^= 8;
    if (draw_event(100)) return send_digit(source);
    source.header.marker = draw_event(20);
    Frame media = make_audio(source, draw_event(4) ? random() % 1441 : kAudioSize);
    // Padding, an extension or a CSRC list, which may not fit.
    if (draw_event(8) && media.size() > 24) {
      media[0] |= random() & 0x31;
      packet::store_big_endian<std::uint16_t>(&media[14 + 4 * (media[0] & 1)], random() % 42);
      media.back() %= 8;
    }
    Frame frame = make_frame(source, media);
    if (draw_event(2)) frame[40] = frame[41] = 0;
    if (draw_event(100)) frame.resize(std::min<std::size_t>(frame.size() + 3, 1514));
    if (draw_event(15)) inject_frame(corrupt_frame(frame));
    if (draw_event(100)) return;
    if (draw_event(100)) return void(source.delayed_frame = frame);
    for (int count = draw_event(100) ? 2 : 1; count > 0; --count) inject_frame(frame);
    if (source.delayed_frame) inject_frame(*std::exchange(source.delayed_frame, {}));
  }

  std::uint64_t get_kernel_packet_count() { return kernel->harness.dataplane.get_counters().kernel_packet_count; }

  // Returns the frames that were sent since the previous call, by stream.
  static auto take_streams(RelayHarness& relay) {
    std::map<std::pair<bool, std::uint32_t>, std::vector<Frame>> streams;
    for (const SentDatagram& datagram : relay.sent.to_remote) {
      streams[{false, datagram.header.destination.port}].push_back(datagram.frame);
    }
    for (const SentDatagram& datagram : relay.sent.to_engine) {
      streams[{true, to_underlying(packet::parse_tunnel(datagram.payload)->header.slot)}].push_back(datagram.frame);
    }
    relay.sent = {};
    return streams;
  }

  void expect_same_output() { EXPECT_EQ(take_streams(kernel->harness), take_streams(*reference)); }

  // `change_route` changes some of `legs`, and returns them.
  void compare_irregular_traffic(double min_kernel_share, const std::function<std::vector<SetLeg>()>& change_route) {
    for (int round = 0; round < 3000 && !HasFailure(); ++round) {
      SCOPED_TRACE(round);
      if (draw_event(150)) {
        submit_command(ExpectRepin{EngineIndex{0}});
        for (Source& source : sources) send_irregular_packets(source);
        const std::vector<SetLeg> changed_legs = change_route();
        advance_time(5ms);
        for (const SetLeg& leg : changed_legs) submit_command(leg);
        advance_time(15ms);
      }
      if (draw_event(300)) {
        submit_command(SetRole{false, epoch});
        advance_time(draw_event(2) ? 600ms : 20ms);
        start_epoch();
      }
      set_lease(draw_event(100) ? TimePoint::min() : TimePoint::max());
      for (Source& source : sources) send_irregular_packets(source);
      advance_time(20ms);
      expect_same_output();
    }
    const Counters counters = reference->dataplane.get_counters();
    EXPECT_GT(get_kernel_packet_count(),
              min_kernel_share * (counters.to_engine_packet_count + counters.to_remote_packet_count));
    EXPECT_EQ(kernel->harness.dataplane.get_counters().drop_counts, counters.drop_counts);
    submit_command(QueryLegStatistics{1, legs[1].slot});
    const auto get_counts = [](const RelayHarness& relay) {
      const LegStatistics statistics = relay.get_events<LegStatisticsReply>().at(0).statistics;
      return std::tuple(statistics.received_packet_count, statistics.received_byte_count, statistics.lost_packet_count,
                        statistics.sent_packet_count);
    };
    EXPECT_EQ(get_counts(kernel->harness), get_counts(*reference));
  }

  void expect_takeover_without_a_worker() {
    exchange_audio(5);
    submit_command(SetRole{false, epoch});
    // As on a standby, which has seen only the rules and the mappings.
    for (const SetLeg& leg : legs) {
      submit_command(ClearLeg{leg.slot});
      submit_command(leg);
    }
    for (const MappingProposal& proposal : reference->get_events<MappingProposal>()) {
      submit_command(SetMapping{proposal.slot, proposal.mapping});
    }
    advance_time(20s);
    for (Source& source : sources) source.header.sequence_number += 1000;
    start_epoch();
    const std::uint64_t initial_count = get_kernel_packet_count();
    exchange_audio(500);
    EXPECT_EQ(get_kernel_packet_count() - initial_count, 500 * sources.size());
    expect_same_output();
  }

  test::BridgeNamespace network;
  DataplaneConfig config = make_config();
  std::optional<KernelRelay> kernel;
  std::optional<RelayHarness> reference;
  std::array<RelayHarness*, 2> relays{};
  std::array<SetLeg, 4> legs{make_leg(0), make_leg(1), make_leg(130), make_leg(1023)};
  std::vector<Source> sources;
  Epoch epoch = kEpoch;
  std::mt19937 random{GetParam().vlan_id + 1U};
};

const auto kVariants = testing::Values(Variant{port::XdpMode::native, 0}, Variant{port::XdpMode::generic, 100});

std::string get_variant_name(const testing::TestParamInfo<Variant>& variant) {
  return boost::describe::enum_to_string(variant.param.mode, "");
}

INSTANTIATE_TEST_SUITE_P(Modes, KernelForwardingTest, kVariants, get_variant_name);

TEST_P(KernelForwardingTest, EmitsTheSameBytesInTheSameOrderAsTheWorkers) {
  compare_irregular_traffic(0.5, [&] {
    SetLeg& leg = legs[random() % legs.size()];
    leg.pin_token = PinToken{to_underlying(leg.pin_token) + 1};
    leg.sends_rtp_to_remote = !draw_event(8);
    return std::vector{leg};
  });
}

TEST_P(KernelForwardingTest, PacketsThatTheKernelForwardsKeepACandidateFromBeingReported) {
  SetLeg candidate = legs[0];
  candidate.remote.port = 9000;
  legs[0].candidates[1] = candidate.remote;
  submit_command(legs[0]);
  Source source{&candidate, false, {}};
  for (int round = 0; round < 30; ++round, exchange_audio(1)) inject_frame(make_frame(source, make_audio(source)));
  EXPECT_THAT(kernel->harness.get_events<CandidateHeard>(), testing::IsEmpty());
  EXPECT_GT(get_kernel_packet_count(), 25 * sources.size());
  submit_command(CheckHolder{legs[1].slot, {.source = legs[1].remote}});
  EXPECT_THAT(kernel->harness.get_events<CandidateHeard>(), testing::IsEmpty());
  for (int round = 0; round < 11; ++round, advance_time(20ms)) inject_frame(make_frame(source, make_audio(source)));
  EXPECT_THAT(kernel->harness.get_events<CandidateHeard>(), testing::SizeIs(1));
  expect_same_output();
}

// A relay that restarts can do nothing until the verifier is done, which takes about 5 us per instruction.
TEST_P(KernelForwardingTest, LoadsWithoutALongVerification) {
  std::vector<int> instruction_counts;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
    std::ifstream file(entry.path());
    for (std::string word; file >> word;) {
      if (word == "verified_insns:") file >> instruction_counts.emplace_back();
    }
  }
  ASSERT_FALSE(instruction_counts.empty());
  EXPECT_LT(std::ranges::max(instruction_counts), 40'000);
}

TEST_P(KernelForwardingTest, ResumesEveryStreamAfterATakeoverWithoutAWorker) { expect_takeover_without_a_worker(); }

TEST_P(KernelForwardingTest, StopsWithTheLeaseWhileTheWorkersArePaused) {
  exchange_audio(5);
  const std::uint64_t initial_count = get_kernel_packet_count();
  kernel->set_lease(epoch, kernel->harness.now);
  for (Source& source : std::span(sources).first(2)) inject_frame(make_frame(source, make_audio(source)));
  kernel->set_lease(Epoch{to_underlying(epoch) + 1}, TimePoint::max());
  for (Source& source : std::span(sources).subspan(2, 2)) inject_frame(make_frame(source, make_audio(source)));
  EXPECT_EQ(get_kernel_packet_count(), initial_count);
  // Only the legs without frames in the workers' queues continue.
  kernel->set_lease(epoch, TimePoint::max());
  for (Source& source : sources) inject_frame(make_frame(source, make_audio(source)));
  EXPECT_EQ(get_kernel_packet_count(), initial_count + 4);
}

TEST_P(KernelForwardingTest, LeavesTheEndOfTheLeaseUnusedWhileTheWorkerIsStopped) {
  exchange_audio(5);
  const std::uint64_t initial_count = get_kernel_packet_count();
  kernel->harness.port.get_kernel_forwarder()->get_worker(0).poll_time_ns =
      port::to_kernel_time(kernel->harness.now - 2ms);
  inject_frame(make_frame(sources[0], make_audio(sources[0])));
  kernel->set_lease(epoch, kernel->harness.now + 6ms);
  inject_frame(make_frame(sources[0], make_audio(sources[0])));
  EXPECT_EQ(get_kernel_packet_count(), initial_count + 1);
}

TEST_P(KernelForwardingTest, ForwardsOnlyNewPacketsToTheSuccessor) {
  exchange_audio(5);
  submit_command(SetRole{false, epoch, kPeer.mac});
  for (Source& source : sources) {
    const Frame duplicate = make_frame(source, test::make_rtp(source.header, Frame(kAudioSize)));
    inject_frame(make_frame(source, make_audio(source)));
    if (source.is_engine) inject_frame(duplicate);
  }
  advance_time(20ms);
  EXPECT_EQ(kernel->harness.port.get_kernel_forwarder()->get_kernel_counters().to_successor_frame_count,
            sources.size());
  for (RelayHarness* relay : relays) std::ranges::sort(relay->sent.to_peer);
  EXPECT_EQ(kernel->harness.sent.to_peer, reference->sent.to_peer);
}

TEST_P(KernelForwardingTest, AcceptsThePreviousEpochOnlyFromThePredecessorInASwitchover) {
  for (const bool follows_switchover : {true, false}) {
    exchange_audio(5);
    submit_command(SetRole{false, epoch});
    advance_time(600ms);
    for (Source& source : sources) source.header.sequence_number += 30;
    std::array frames{make_frame(sources[1], make_audio(sources[1])), make_frame(sources[3], make_audio(sources[3]))};
    packet::set_mac_addresses(frames[0].data(), kRelay.mac, kPeer.mac);
    epoch = Epoch{to_underlying(epoch) + 1};
    set_lease(TimePoint::max());
    submit_command(SetRole{.is_active = true, .epoch = epoch, .follows_switchover = follows_switchover});
    const std::uint64_t initial_count = get_kernel_packet_count();
    for (const Frame& frame : frames) inject_frame(frame);
    advance_time(20ms);
    EXPECT_EQ(get_kernel_packet_count() - initial_count, follows_switchover ? 1U : 0U);
    expect_same_output();
  }
}

TEST_P(KernelForwardingTest, FloodFromAnotherSourceNeitherDelaysNorDisplacesACall) {
  exchange_audio(5);
  const std::uint64_t initial_count = get_kernel_packet_count();
  Source& source = sources[0];
  std::vector frames(3000, make_udp_frame(kBorder, 9, config.endpoint_space.get_endpoint(legs[0].slot), make_rtp(1)));
  frames.push_back(make_frame(source, make_audio(source)));
  source.header.payload_type = kEventType;
  frames.push_back(make_frame(source, make_audio(source, 4)));
  const std::uint64_t drop_count = kernel->count_dropped_frames(frames);
  EXPECT_GT(drop_count, 1000U);
  EXPECT_LE(drop_count, 3000 - port::get_max_queued_count(port::FrameClass::other));
  EXPECT_EQ(get_kernel_packet_count(), initial_count + 1);
}

TEST_P(KernelForwardingTest, FloodOfArpOrAtTheOwnAddressLeavesRoomForEnginesAndPeers) {
  exchange_audio(5);
  const auto make_own_frame = [&](const Host& host) {
    return make_udp_frame(host, 9, {config.media_address, 128}, make_rtp(1));
  };
  const Frame request = test::build_arp_frame({packet::kBroadcastMac, kBorder.mac}, {});
  const Frame digit = make_frame(sources[0], test::make_rtp({.payload_type = kEventType}, Frame(4)));
  std::vector<Frame> frames;
  for (const Frame& frame : {request, make_own_frame(kBorder), digit}) frames.insert(frames.end(), 1100, frame);
  frames.insert(frames.end(), {make_own_frame(kEngine), make_own_frame(kPeer)});
  EXPECT_THAT(kernel->count_queued_frames(frames), testing::ElementsAre(1024, 256, 2, port::kMaxPendingCount));
}

TEST_P(KernelForwardingTest, ForwardsOneDirectionWhileTheOtherWaitsForTheWorker) {
  exchange_audio(5);
  const std::uint64_t initial_count = get_kernel_packet_count();
  send_digit(sources[0]);
  for (Source& source : std::span(sources).first(2)) inject_frame(make_frame(source, make_audio(source)));
  EXPECT_EQ(get_kernel_packet_count(), initial_count + 1);
  advance_time(20ms);
  expect_same_output();
}

TEST_P(KernelForwardingTest, ForwardsFragmentedPacketsBetweenWholeOnes) {
  exchange_audio(5);
  take_streams(kernel->harness);
  take_streams(*reference);
  for (std::uint16_t identification = 0; identification < 3 * sources.size(); exchange_audio(1)) {
    for (Source& source : sources) {
      const Frame frame = make_frame(source, make_audio(source, 640));
      for (const Frame& fragment : split_frame(frame, 552, identification++)) kernel->inject_frame(fragment);
      reference->inject_frame(frame);
    }
    advance_time(20ms);
  }
  EXPECT_EQ(reference->sent.to_engine.size() + reference->sent.to_remote.size(), 6 * sources.size());
  expect_same_output();
}

TEST_P(KernelForwardingTest, ForwardsNoBlockedPacketAndAllOthersWithoutAWorker) {
  exchange_audio(5);
  for (const int index : {0, 1}) {
    auto filter = std::make_shared<PacketFilter>();
    filter->blocked_types.set(index == 0 ? 0 : kEventType);
    legs[index].filter = filter;
    submit_command(legs[index]);
  }
  for (int takeover_count = 0; takeover_count < 2; ++takeover_count, start_epoch()) {
    exchange_audio(5);
    const std::uint64_t initial_count = get_kernel_packet_count();
    exchange_audio(5);
    EXPECT_EQ(get_kernel_packet_count() - initial_count, 5 * (sources.size() - 1));
    send_digit(sources[2]);
    advance_time(20ms);
  }
  EXPECT_EQ(kernel->harness.get_drop_count(DropReason::blocked), 2 * (10 + 3));
  expect_same_output();
}

TEST_P(KernelForwardingTest, ForwardsNothingOfADeletedLeg) {
  exchange_audio(5);
  const std::uint64_t initial_count = get_kernel_packet_count();
  for (const SetLeg& leg : legs) submit_command(ClearLeg{leg.slot});
  exchange_audio(2);
  EXPECT_EQ(get_kernel_packet_count(), initial_count);
}

TEST_P(KernelForwardingTest, OvertakesPendingPacketsOfAnOverloadedWorkerWithoutAStepBack) {
  exchange_audio(5);
  take_streams(kernel->harness);
  Source& source = sources[1];
  kernel->set_lease(epoch, TimePoint::min());
  inject_frame(make_frame(source, make_audio(source)));
  kernel->set_lease(epoch, TimePoint::max());
  kernel->overload_worker(0);
  source.header.timestamp += 160;
  inject_frame(make_frame(source, make_audio(source)));
  advance_time(20ms);
  ASSERT_EQ(kernel->harness.sent.to_remote.size(), 1U);
  EXPECT_EQ(kernel->harness.sent.to_remote[0].get_rtp_header().sequence_number, source.header.sequence_number);
}

TEST_P(KernelForwardingTest, DropsAudioThatItHasOvertakenHoweverOldThatIs) {
  exchange_audio(5);
  take_streams(kernel->harness);
  const auto leg_sources = std::span(sources).first(2);
  kernel->set_lease(epoch, TimePoint::min());
  for (int round = 0; round < 3; ++round, advance_time(20ms)) {
    for (Source& source : leg_sources) kernel->queue_frame(make_frame(source, make_audio(source)), legs[0].slot);
  }
  kernel->set_lease(epoch, TimePoint::max());
  kernel->overload_worker(0);
  // By Source::is_engine.
  std::array<std::vector<Frame>, 2> expected_payloads;
  const auto send_audio = [&](int round_count) {
    for (int round = 0; round < round_count; ++round, advance_time(20ms)) {
      for (Source& source : leg_sources) {
        const Frame media = make_audio(source);
        expected_payloads[source.is_engine].emplace_back(media.end() - kAudioSize, media.end());
        kernel->inject_frame(make_frame(source, media));
      }
    }
  };
  send_audio(50);
  kernel->resume_workers();
  advance_time(20ms);
  // These need the worker.
  for (Source& source : leg_sources) source.header.payload_type = 8;
  send_audio(5);

  const SentFrames& sent = kernel->harness.sent;
  for (const bool is_engine : {false, true}) {
    std::vector<Frame> payloads;
    for (const SentDatagram& datagram : is_engine ? sent.to_remote : sent.to_engine) {
      payloads.emplace_back(datagram.payload.end() - kAudioSize, datagram.payload.end());
    }
    EXPECT_TRUE(payloads == expected_payloads[is_engine]) << payloads.size() << " packets, is_engine=" << is_engine;
  }
  EXPECT_EQ(kernel->harness.get_drop_count(DropReason::late_or_duplicate), 6U);
}

TEST_P(KernelForwardingTest, PassesNoAudioThatItHasOvertakenToTheSuccessor) {
  exchange_audio(5);
  const auto leg_sources = std::span(sources).first(2);
  kernel->set_lease(epoch, TimePoint::min());
  for (Source& source : leg_sources) kernel->queue_frame(make_frame(source, make_audio(source)), legs[0].slot);
  submit_command(SetRole{false, epoch, kPeer.mac});
  kernel->overload_worker(0);
  advance_time(20ms);
  for (Source& source : leg_sources) kernel->inject_frame(make_frame(source, make_audio(source)));
  kernel->resume_workers();
  advance_time(20ms);
  EXPECT_EQ(kernel->harness.sent.to_peer.size(), 2U);
  EXPECT_EQ(kernel->harness.get_drop_count(DropReason::late_or_duplicate), 2U);
}

TEST_P(KernelForwardingTest, KeepsALegWithTheWorkerWhileItsReleasedFramesWait) {
  exchange_audio(5);
  RelayHarness& relay = kernel->harness;
  // More packets than two polls handle wait behind a gap. The lease lapses with another packet unsent.
  std::vector<Frame> frames{make_frame(sources[0], make_audio(sources[0]))};
  for (const std::size_t source_index : {1, 5}) {
    Source& source = sources[source_index];
    make_audio(source);
    for (int count = 0; count < 100; ++count, source.header.timestamp += 8) {
      frames.push_back(make_frame(source, make_audio(source)));
    }
  }
  for (const Frame& frame : frames) relay.inject_frame(frame);
  relay.port.run_before_next_receive([&] { relay.dataplane.set_lease(epoch, TimePoint::min()); });
  relay.dataplane.poll_worker(0);
  relay.dataplane.poll_worker(0);
  relay.dataplane.set_lease(epoch, TimePoint::max());
  relay.now += 100ms;
  relay.dataplane.poll_worker(0);
  for (const SetLeg& leg : {legs[0], legs[2]}) {
    const port::KernelLeg& entry =
        relay.port.get_kernel_forwarder()->get_legs()[port::get_leg_index(to_underlying(leg.slot))];
    EXPECT_EQ(entry.ownership & port::kKernelOwned, 0U) << "slot=" << to_underlying(leg.slot);
  }
}

TEST_P(KernelForwardingTest, StillSendsADigitThatItHasOvertaken) {
  exchange_audio(5);
  const auto leg_sources = std::span(sources).first(2);
  for (Source& source : leg_sources) {
    packet::RtpHeader header = source.header;
    header.marker = true;
    header.payload_type = kEventType;
    header.sequence_number = ++source.header.sequence_number;
    kernel->queue_frame(make_frame(source, test::make_rtp(header, Frame{7, 0x80, 0, 160})), legs[0].slot);
  }
  kernel->overload_worker(0);
  for (int round = 0; round < 50; ++round) {
    advance_time(20ms);
    for (Source& source : leg_sources) kernel->inject_frame(make_frame(source, make_audio(source)));
  }
  advance_time(20ms);
  take_streams(kernel->harness);
  kernel->resume_workers();
  advance_time(20ms);
  EXPECT_EQ(kernel->harness.sent.to_engine.size(), 1U);
  ASSERT_EQ(kernel->harness.sent.to_remote.size(), 1U);
  EXPECT_EQ(kernel->harness.sent.to_remote[0].get_rtp_header().payload_type, kEventType);
}

// Two direct calls. The legs of the first belong to different workers, and those of the second to one.
class DirectKernelForwardingTest : public KernelForwardingTest {
 protected:
  void SetUp() override {
    legs[3] = make_leg(1022);
    KernelForwardingTest::SetUp();
    if (IsSkipped()) return;
    std::erase_if(sources, [](const Source& source) { return source.is_engine; });
    for (const std::size_t index : {0, 2}) {
      for (const SetLeg& leg : connect_call(index)) submit_command(leg);
    }
  }

  // Gives the call of `legs[index]` and the next leg a new direct token.
  std::vector<SetLeg> connect_call(std::size_t index) {
    connect_legs(legs[index], legs[index + 1], PinToken{to_underlying(legs[index].pin_token) + 1});
    return {legs[index], legs[index + 1]};
  }

  // Returns whether the kernel has forwarded the next packet from the first leg. No worker runs.
  bool is_forwarded_by_kernel() {
    const std::uint64_t initial_count = get_kernel_packet_count();
    inject_frame(make_frame(sources[0], make_audio(sources[0])));
    return get_kernel_packet_count() > initial_count;
  }

  port::KernelForwarder& get_forwarder() { return *kernel->harness.port.get_kernel_forwarder(); }
};

INSTANTIATE_TEST_SUITE_P(Modes, DirectKernelForwardingTest, kVariants, get_variant_name);

TEST_P(DirectKernelForwardingTest, EmitsTheSameBytesInTheSameOrderAsTheWorkers) {
  // Every packet needs a steady stream here, not only those from an engine.
  compare_irregular_traffic(0.15, [&] {
    const std::size_t index = 2 * (random() % 2);
    connect_call(index);
    legs[index].sends_rtp_to_remote = !draw_event(8);
    if (draw_event(2)) legs[index].peer->payload_types.add_payload_type(0, 97);
    return std::vector{legs[index], legs[index + 1]};
  });
}

TEST_P(DirectKernelForwardingTest, TimesASampleOfTheForwardedPackets) {
  exchange_audio(1000);
  std::uint64_t timed_count = 0;
  for (const port::KernelCounters& counters : get_forwarder().read_cpu_counters()) {
    timed_count += counters.timed_packet_count;
    EXPECT_GE(counters.timed_duration_ns, counters.timed_packet_count);
  }
  EXPECT_GT(timed_count, 0U);
  EXPECT_LT(timed_count, get_kernel_packet_count() / 30);
}

TEST_P(DirectKernelForwardingTest, ResumesEveryStreamAfterATakeoverWithoutAWorker) {
  expect_takeover_without_a_worker();
}

TEST_P(DirectKernelForwardingTest, RenumbersThePayloadType) {
  legs[0].peer->payload_types.add_payload_type(0, 97);
  submit_command(legs[0]);
  exchange_audio(5);
  EXPECT_TRUE(is_forwarded_by_kernel());
  advance_time(20ms);
  EXPECT_EQ(kernel->harness.sent.to_remote.back().get_rtp_header().payload_type, 97);
  expect_same_output();
}

TEST_P(DirectKernelForwardingTest, SendsNothingToAnotherCallOnThePeersSlot) {
  exchange_audio(5);
  // That call's stream would accept the packet.
  SetLeg other_leg = make_leg(4);
  connect_legs(other_leg, legs[1], PinToken{5});
  for (const SetLeg& leg : {other_leg, legs[1]}) submit_command(leg);
  Source other_source{&other_leg, false, sources[0].header};
  for (int round = 0; round < 3; ++round, advance_time(20ms)) {
    other_source.header.timestamp = sources[0].header.timestamp;
    inject_frame(make_frame(other_source, make_audio(other_source)));
  }
  sources[0].header.sequence_number = other_source.header.sequence_number;
  EXPECT_FALSE(is_forwarded_by_kernel());
  advance_time(20ms);
  EXPECT_EQ(kernel->harness.get_drop_count(DropReason::stale_pin), 1U);
}

TEST_P(DirectKernelForwardingTest, NeedsThePermissionOfThePeersWorker) {
  exchange_audio(5);
  get_forwarder().get_worker(1).permission = 0;
  EXPECT_FALSE(is_forwarded_by_kernel());
}

TEST_P(DirectKernelForwardingTest, StaysBehindAFrameThatWaitsForThePeersWorker) {
  exchange_audio(5);
  // A digit on a second SSRC leaves no gap in the audio's sequence numbers.
  inject_frame(make_frame(sources[0], test::make_rtp({true, kEventType, 1, 0, Ssrc{10}}, Frame{7, 0x80, 0, 160})));
  kernel->harness.dataplane.poll_worker(0);
  EXPECT_FALSE(is_forwarded_by_kernel());
  advance_time(20ms);
  exchange_audio(5);
  EXPECT_TRUE(is_forwarded_by_kernel());
}

TEST_P(DirectKernelForwardingTest, DropsQueuedAudioThatItHasOvertaken) {
  exchange_audio(5);
  take_streams(kernel->harness);
  kernel->set_lease(epoch, TimePoint::min());
  EXPECT_FALSE(is_forwarded_by_kernel());
  kernel->set_lease(epoch, TimePoint::max());
  kernel->harness.dataplane.poll_worker(0);
  kernel->overload_worker(1);
  sources[0].header.timestamp += 160;
  EXPECT_TRUE(is_forwarded_by_kernel());
  advance_time(20ms);
  ASSERT_EQ(kernel->harness.sent.to_remote.size(), 1U);
  EXPECT_EQ(kernel->harness.sent.to_remote[0].get_rtp_header().sequence_number, sources[0].header.sequence_number);
}

TEST_P(DirectKernelForwardingTest, PassesPacketsToTheSuccessorUnchanged) {
  exchange_audio(5);
  submit_command(SetRole{false, epoch, kPeer.mac});
  exchange_audio(1);
  EXPECT_EQ(get_forwarder().get_kernel_counters().to_successor_frame_count, sources.size());
  for (RelayHarness* relay : relays) std::ranges::sort(relay->sent.to_peer);
  EXPECT_EQ(kernel->harness.sent.to_peer, reference->sent.to_peer);
}

}  // namespace
}  // namespace pomona::dataplane
