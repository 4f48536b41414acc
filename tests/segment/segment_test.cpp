#include "lab/segment/segment.hpp"

#include <gmock/gmock.h>

#include "lab/segment/tap_port.hpp"
#include "tests/support/bridge_namespace.hpp"
#include "tests/support/frames.hpp"
#include "tests/support/loopback.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::lab {
namespace {

using namespace pomona::test;
using testing::ElementsAre;

packet::EthernetHeader make_broadcast_header(std::uint8_t source) {
  return {packet::kBroadcastMac, make_mac_address(source)};
}

// Ports 0 and 1 are relays with three queues each, on separate threads of the segment. Port 2 is a host.
class SegmentTest : public testing::TestWithParam<port::SegmentTransport> {
 protected:
  SegmentTest() {
    segment.emplace(config);
    ports = {open_port(0, 3), open_port(1, 3), open_port(2, 1)};
    wait_for_attachments(7);
  }

  std::unique_ptr<port::Port> open_port(std::uint8_t index, std::size_t queue_count,
                                        port::SegmentTransport transport = GetParam()) const {
    return port::open_port({.queue_count = queue_count,
                            .segment = config.endpoint,
                            .mac_address = make_mac_address(index),
                            .transport = transport})
        .value();
  }

  void wait_for_attachments(std::size_t expected_count) {
    const TimePoint deadline = Clock::now() + 30s;
    while (segment->get_attached_queue_count() < expected_count && Clock::now() < deadline)
      std::this_thread::sleep_for(1ms);
    ASSERT_EQ(segment->get_attached_queue_count(), expected_count);
  }

  port::Queue& get_host_queue() { return ports[2]->get_queue(0); }

  void expect_delivery_to_host(const Frame& frame) {
    send_frames(ports[0]->get_queue(0), {frame});
    EXPECT_THAT(receive_frames(get_host_queue(), 1), ElementsAre(frame));
  }

  TemporaryDirectory directory;
  SegmentConfig config{.endpoint = allocate_loopback_endpoint(),
                       .switch_config = {{make_mac_address(0), make_mac_address(1)}, {{kGroup, {kVirtualAddress}}}},
                       .epoch_file = directory.get_path() / "epochs",
                       .attachment_file = directory.get_path() / "attachments",
                       .thread_count = 4,
                       .relay_thread_count = 3,
                       // These tests expect every frame, so none may expire during a stall of the machine.
                       .max_transit_delay = 1min};
  std::optional<Segment> segment;
  std::array<std::unique_ptr<port::Port>, 3> ports;
};

constexpr std::array kTransports{port::SegmentTransport::udp, port::SegmentTransport::shared_memory};
INSTANTIATE_TEST_SUITE_P(Transports, SegmentTest, testing::ValuesIn(kTransports),
                         [](const auto& test) { return std::string(get_transport_name(test.param)); });

TEST_P(SegmentTest, APortMayRestartWithEitherTransport) {
  for (const port::SegmentTransport transport : {kTransports[0], kTransports[1], kTransports[0]}) {
    ports[2].reset();
    ports[2] = open_port(2, 1, transport);
    const Frame frame = build_host_frame(make_broadcast_header(2));
    send_frames(get_host_queue(), {frame});
    EXPECT_THAT(receive_frames(ports[0]->get_queue(0), 1), ElementsAre(frame));
    expect_delivery_to_host(build_announcement(make_broadcast_header(0), 1));
  }
}

TEST_P(SegmentTest, APortThatDoesNotReadDisturbsNoOther) {
  // Broadcasts also go to port 1, and these exceed its receive buffer.
  const std::vector<Frame> frames(200, build_host_frame(make_broadcast_header(0)));
  for (int index = 0; index < 2'000; ++index) {
    send_frames(ports[0]->get_queue(0), frames);
    ASSERT_TRUE(receive_frames(get_host_queue(), frames.size()) == frames);
  }
  EXPECT_GT(ports[1]->get_counters().receive_drop_count, 0U);
}

TEST_P(SegmentTest, ServesAPortWithoutAConfiguredLoad) {
  config.port_loads[make_mac_address(9)] = 1;
  segment.emplace(config);
  const Frame frame = build_host_frame(make_broadcast_header(2), 2);
  send_frames(get_host_queue(), {frame});
  EXPECT_THAT(receive_frames(ports[0]->get_queue(1), 1), ElementsAre(frame));
}

TEST_P(SegmentTest, IdlePortsUseAlmostNoCpu) {
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 1));
  const std::clock_t start_time = std::clock();
  EXPECT_TRUE(receive_frames(get_host_queue(), 1, 500ms).empty());
  EXPECT_LT(std::clock() - start_time, CLOCKS_PER_SEC / 5);
}

TEST_P(SegmentTest, SteersInOrderFromAPortThatHasJustRestarted) {
  ports[2].reset();
  ports[2] = open_port(2, 1);
  std::array<std::vector<Frame>, 3> expected_frames;
  for (std::uint16_t port = 0; port < 200; ++port) {
    const Frame frame = build_host_frame(make_broadcast_header(2), port);
    send_frames(get_host_queue(), {frame});
    expected_frames[get_steering_bucket(port) % 3].push_back(frame);
  }
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(receive_frames(ports[0]->get_queue(index), expected_frames[index].size()) == expected_frames[index]);
  }
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 1));
}

TEST_P(SegmentTest, SilentPortsAttachToASegmentWithoutState) {
  config.attachment_file.clear();
  segment.emplace(config);
  wait_for_attachments(7);
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 1));
}

TEST_P(SegmentTest, QueuesThatAttachTogetherNeedOnlyOneDatagramEach) {
  constexpr std::uint8_t kPortCount = 200;
  std::deque<port::DatagramSocket> sockets;
  for (std::uint8_t index = 3; index < 3 + kPortCount; ++index) {
    sockets.emplace_back(port::kMinDatagramSize).connect_to(config.endpoint);
    const port::DatagramWriter writer({{make_mac_address(index), 0}, 1}, port::kMinDatagramSize);
    sockets.back().send_datagram(writer.get_datagram());
  }
  wait_for_attachments(7 + kPortCount);
}

TEST_P(SegmentTest, KeepsAttachmentsAndEpochAcrossARestart) {
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 5));
  segment.emplace(config);
  EXPECT_EQ(segment->get_attached_queue_count(), 7U);
  send_frames(ports[0]->get_queue(0), {build_announcement(make_broadcast_header(0), 4)});
  expect_delivery_to_host(build_relay_frame(make_broadcast_header(0), 5));
  EXPECT_EQ(segment->get_counters()[SegmentCounter::stale_epoch_frames], 1U);
}

TEST_P(SegmentTest, WithoutAGuardDropsAnOlderEpochOnlyAfterItsLease) {
  config.switch_config.fencing = Fencing::lease;
  segment.emplace(config);
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 5));
  const auto send_frame = [&](std::uint16_t epoch, TimePoint deadline) {
    const Frame frame = build_relay_frame(make_broadcast_header(0), epoch);
    port::Queue& queue = ports[1]->get_queue(0);
    ports[1]->set_lease(Epoch{epoch}, deadline);
    std::ranges::copy(frame, queue.allocate_frame(frame.size()));
    queue.transmit_frames_if({Epoch{epoch}});
  };
  send_frame(3, Clock::now() - 1min);
  send_frame(4, Clock::now() + 1h);
  EXPECT_THAT(receive_frames(get_host_queue(), 1), ElementsAre(build_relay_frame(make_broadcast_header(0), 4)));
}

// Only this transport keeps the frames that are sent while the segment is down.
class SharedMemorySegmentTest : public SegmentTest {};
INSTANTIATE_TEST_SUITE_P(, SharedMemorySegmentTest, testing::Values(port::SegmentTransport::shared_memory));

// A relay that hands over gives up its lease, but its queued frames still carry the deadline.
TEST_P(SharedMemorySegmentTest, QueuedFramesOfAnUnannouncedEpochDoNotFollowTheNextEpoch) {
  config.switch_config.fencing = Fencing::lease;
  config.relay_thread_count = 1;
  segment.reset();
  const Frame frame = build_relay_frame(make_broadcast_header(1), 4);
  port::Queue& queue = ports[1]->get_queue(0);
  ports[1]->set_lease(Epoch{4}, Clock::now() + 1h);
  for (int index = 0; index < 500; ++index) {
    std::ranges::copy(frame, queue.allocate_frame(frame.size()));
    queue.transmit_frames_if({Epoch{4}});
  }
  const Frame last_frame = build_host_frame(make_broadcast_header(1));
  const Frame announcement = build_announcement(make_broadcast_header(0), 5);
  send_frames(queue, {last_frame});
  send_frames(ports[0]->get_queue(0), {announcement});
  segment.emplace(config);
  EXPECT_THAT(receive_frames(get_host_queue(), 2), testing::UnorderedElementsAre(announcement, last_frame));
}

TEST_P(SegmentTest, RefusesAnEndpointInUse) { EXPECT_THROW(Segment{config}, std::system_error); }

TEST_P(SegmentTest, SwitchoverLosesNoFrameAcrossThreads) {
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 2));
  for (std::uint32_t epoch = 3; epoch < 300; ++epoch) {
    const std::uint8_t active = epoch % 2;
    const std::vector<Frame> frames = {build_relay_frame(make_broadcast_header(1 - active), epoch - 1),
                                       build_announcement(make_broadcast_header(active), epoch),
                                       build_relay_frame(make_broadcast_header(active), epoch)};
    send_frames(ports[1 - active]->get_queue(1), {frames[0]});
    send_frames(ports[active]->get_queue(0), {frames[1]});
    send_frames(ports[active]->get_queue(2), {frames[2]});
    ASSERT_TRUE(receive_frames(get_host_queue(), 3) == frames) << "epoch " << epoch;
  }
}

TEST_P(SegmentTest, NoFrameOfAZombieFollowsTheAnnouncement) {
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 1));
  for (std::uint32_t epoch = 2; epoch < 200; ++epoch) {
    const Frame announcement = build_announcement(make_broadcast_header(0), epoch);
    const Frame sentinel = build_host_frame(make_broadcast_header(1));
    for (int index = 0; index < 100; ++index) {
      send_frames(ports[1]->get_queue(1), {build_relay_frame(make_broadcast_header(1), epoch - 1)});
      if (index == 10) send_frames(ports[0]->get_queue(0), {announcement});
    }
    send_frames(ports[1]->get_queue(1), {sentinel});
    for (bool has_announcement = false, has_sentinel = false; !has_announcement || !has_sentinel;) {
      const std::vector<Frame> frames = receive_frames(get_host_queue(), 1);
      ASSERT_FALSE(frames.empty());
      for (const Frame& frame : frames) {
        ASSERT_TRUE(!has_announcement || frame == sentinel) << "epoch " << epoch;
        has_announcement |= frame == announcement;
        has_sentinel |= frame == sentinel;
      }
    }
  }
}

// A queue that is filled before a segment with `config` starts, so that the test sets each frame's arrival time.
class PrefilledQueue {
 public:
  PrefilledQueue(const SegmentConfig& config, const MacAddress& mac_address) {
    const port::SharedFileAddress& address = link_.get_address();
    std::ofstream(config.attachment_file, std::ios::app)
        << fmt::format("{} {} {} 0 1 {} {} {}\n", to_string(config.endpoint), to_string(allocate_loopback_endpoint()),
                       pomona::to_string(mac_address), address.process_id, address.descriptor, address.token);
  }

  void append_frames(const Frame& frame, int frame_count, TimePoint arrival_time) {
    port::DatagramWriter writer({}, port::kMinDatagramSize);
    std::ranges::copy(frame, writer.allocate_frame(frame.size()));
    for (int index = 0; index < frame_count; ++index) {
      link_.get_writer().write_datagram(cursor_, writer.get_datagram(), arrival_time);
    }
  }

 private:
  port::SharedLink link_{1 << 20};
  port::RingWriter::Cursor cursor_;
};

// At peak load the previous active's input never becomes empty, and all relay workers are locked while it is drained.
TEST_P(SegmentTest, AnAnnouncementWaitsOnlyForFramesThatHaveAlreadyArrived) {
  expect_delivery_to_host(build_announcement(make_broadcast_header(0), 1));
  segment.reset();
  config.switch_config.relay_ports = {make_mac_address(3), make_mac_address(4)};
  PrefilledQueue previous_active(config, make_mac_address(3));
  PrefilledQueue successor(config, make_mac_address(4));
  // Several batches each. An arrival time in the future represents an arrival during the drain.
  constexpr int kFrameCount = 100;
  const Frame announcement = build_announcement(make_broadcast_header(4), 2);
  const Frame frame = build_relay_frame(make_broadcast_header(3), 1);
  previous_active.append_frames(frame, kFrameCount, Clock::now());
  previous_active.append_frames(frame, kFrameCount, Clock::now() + 1h);
  successor.append_frames(announcement, 1, Clock::now());
  segment.emplace(config);

  std::vector<Frame> frames;
  while (std::ranges::find(frames, announcement) == frames.end()) {
    const std::vector<Frame> batch = receive_frames(get_host_queue(), 1);
    ASSERT_FALSE(batch.empty());
    frames.insert(frames.end(), batch.begin(), batch.end());
  }
  const auto announcement_index = std::ranges::find(frames, announcement) - frames.begin();
  EXPECT_GE(announcement_index, kFrameCount);
  EXPECT_LT(announcement_index, 2 * kFrameCount);
}

class SegmentWorkerTest : public testing::Test {
 protected:
  SegmentWorkerTest() {
    for (std::uint8_t index = 0; index < 2; ++index) {
      attachments[get_attachment_index(index, 0)] =
          std::make_unique<Attachment>(Attachment{.port = *shared_switch.attach_port(make_mac_address(index)),
                                                  .socket = std::make_unique<port::DatagramSocket>(1 << 20)});
    }
    Attachment& input = *attachments[0];
    input.remote = allocate_loopback_endpoint();
    input.socket->enable_timestamps();
    input.socket->bind_to(input.remote);
    input.socket->connect_to(input.remote);
    worker.add_input(input);
    // The kernel starts taking timestamps asynchronously.
    std::this_thread::sleep_for(200ms);
    const Frame frame = build_host_frame(make_broadcast_header(0));
    std::ranges::copy(frame, writer.allocate_frame(frame.size()));
  }

  Switch shared_switch{SwitchConfig{}};
  AttachmentTable attachments = AttachmentTable(get_attachment_index(2, 0));
  port::DatagramWriter writer{{}, port::kMinDatagramSize};
  RecordStore records;
  SegmentWorker worker{shared_switch, attachments, port::kDefaultDatagramSize, 1, records};
};

TEST_F(SegmentWorkerTest, DropsAStandingQueueBeforeTheTransitDelay) {
  const auto send_and_forward_one_batch = [&](int datagram_count, Duration delay) {
    for (int index = 0; index < datagram_count; ++index) attachments[0]->socket->send_datagram(writer.get_datagram());
    std::this_thread::sleep_for(delay);
    worker.forward_inputs(TimePoint::min());
    worker.flush_output();
    return worker.get_forwarder().get_counters()[SegmentCounter::expired_datagrams];
  };
  constexpr int kFullBatchCount = 16;
  send_and_forward_one_batch(kFullBatchCount, 0ms);
  std::this_thread::sleep_for(250ms);
  const std::uint64_t expired_count = send_and_forward_one_batch(kFullBatchCount, 0ms);
  EXPECT_EQ(send_and_forward_one_batch(1, 11ms), expired_count + 1);
}

TEST_F(SegmentWorkerTest, DropsFramesThatExceedTheTransitDelayBeforeOrAfterSwitching) {
  Attachment& input = *attachments[0];
  for (const Duration input_delay : {kMaxTransitDelay, Duration::zero()}) {
    input.socket->send_datagram(writer.get_datagram());
    std::this_thread::sleep_for(input_delay + 1ms);
    worker.forward_batch(input);
    std::this_thread::sleep_for(kMaxTransitDelay - input_delay);
    worker.flush_output();
  }
  EXPECT_EQ(worker.get_forwarder().get_counters()[SegmentCounter::expired_datagrams], 2U);
}

TEST_F(SegmentWorkerTest, OnlyABurstIsSentBeforeTheMinimumInterval) {
  attachments[get_attachment_index(1, 0)]->min_send_interval = 20ms;
  const auto count_sent_datagrams = [&](int frame_count, Duration time) {
    for (int index = 0; index < frame_count; ++index) attachments[0]->socket->send_datagram(writer.get_datagram());
    worker.forward_batch(*attachments[0]);
    return worker.flush_due_output(TimePoint{time});
  };
  for (Duration time = 0ms; time <= 1s; time += 20ms) ASSERT_EQ(count_sent_datagrams(3, time), 1U);
  EXPECT_EQ(count_sent_datagrams(4, 1001ms), 0U);
  EXPECT_EQ(count_sent_datagrams(5, 1002ms), 1U);
}

TEST(TapPort, ALinuxHostAnswersArp) {
  const BridgeNamespace network;
  if (!network.is_available()) GTEST_SKIP() << "a TAP interface needs root";
  network.run_command("ip link set lo up");
  Segment segment({.endpoint = allocate_loopback_endpoint()});
  const TapPort tap_port("tap0", segment.get_endpoint());
  network.run_command("ip address add 198.18.0.10/15 dev tap0 && ip link set tap0 up");
  const auto port = port::open_port({.segment = segment.get_endpoint(), .mac_address = make_mac_address(1)}).value();
  const packet::ArpMessage request{
      .sender_mac = make_mac_address(1), .sender_address = kVirtualAddress, .target_address = kHostAddress};
  send_frames(port->get_queue(0), {build_arp_frame(make_broadcast_header(1), {request})});
  const Frame reply = receive_frames(port->get_queue(0), 1).at(0);
  EXPECT_EQ(packet::parse_arp(packet::parse_ethernet(reply)->payload).value().message.sender_address, kHostAddress);
}

}  // namespace
}  // namespace pomona::lab
