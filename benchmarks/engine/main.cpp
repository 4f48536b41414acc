// Sends real-time speech through the two-leg calls of one engine, and counts what returns. compare.py runs it.
//
// For pomona-engine it is the relay, and creates the calls once it has read a line. For rtpengine it is both parties of
// each call, and reads their ports from standard input. It prints a line at each step.
#include <CLI/CLI.hpp>
#include <iostream>
#include <numeric>
#include <random>

#include "audio/prompt_file.hpp"
#include "common/cpu_time.hpp"
#include "native/codecs.hpp"
#include "tests/engine/mock_relay.hpp"

namespace pomona {
namespace {

using test::Buffer;

constexpr int kPtimeMs = 20;

struct Options {
  std::string local_address;
  std::string engine_address;
  std::string speech_path;
  std::string codec_name = "PCMU";
  std::uint32_t call_count = 0;
  std::uint32_t port_count = 8;
  std::uint32_t duration_s = 3;
  bool is_recorded = false;
  bool is_rtpengine = false;
};

struct EncodedSpeech {
  proto::Leg leg;
  std::vector<Buffer> payloads;
  // For encoding and decoding one payload.
  Duration codec_time;
};

EncodedSpeech encode_speech(const std::filesystem::path& path, const std::string& codec_name) {
  const auto file = get_value_or_throw(audio::PromptFile::open_file(path.parent_path(), path.filename()));
  file->decode_all_blocks();
  EncodedSpeech speech{test::make_leg(codec_name == "AMR" ? "AMR-WB" : codec_name)};
  proto::Codec& format = *speech.leg.mutable_codec();
  format.set_name(codec_name);
  if (codec_name == "AMR") format.set_clock_rate(audio::kSampleRate);
  static const codec::CodecTable kCodecs = native::list_codecs();
  const auto codec = get_value_or_throw(find_codec_type(kCodecs, format)->create_codec(format, audio::kSampleRate));
  const Duration start_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  constexpr std::size_t kPacketSize = audio::count_samples(kPtimeMs * 1ms);
  for (auto samples = file->get_decoded_samples(); samples.size() >= kPacketSize;
       samples = samples.subspan(kPacketSize))
    codec->decode_payload(speech.payloads.emplace_back(codec->encode_samples(samples.first(kPacketSize))));
  speech.codec_time = (read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time) / speech.payloads.size();
  return speech;
}

class Load {
 public:
  explicit Load(const Options& options)
      : options_(options),
        local_address_(get_value_or_throw(parse_ipv4_address(options.local_address))),
        engine_address_(get_value_or_throw(parse_ipv4_address(options.engine_address))),
        speech_{encode_speech(options.speech_path, "PCMU"), encode_speech(options.speech_path, options.codec_name)} {}

  void run_benchmark() {
    if (options_.is_rtpengine) {
      open_party_sockets();
    } else {
      create_sessions();
    }
    exchange_packets(2s);
    print_line("started");
    sent_count_ = received_count_ = 0;
    exchange_packets(options_.duration_s * 1s);
    print_line(fmt::format(R"({{"sent_count": {}, "received_count": {}, "codec_us": {:.1f}}})", sent_count_,
                           received_count_, to_milliseconds(speech_[1].codec_time) * 1000));
  }

 private:
  static void print_line(std::string_view line) { std::cout << line << std::endl; }

  // The ports of the first two buckets are left out, because the first is the MockRelay's.
  LegSlot get_slot(std::uint32_t leg_number) const {
    return LegSlot{leg_number / options_.port_count * kSteeringBucketCount + leg_number % options_.port_count + 2};
  }

  void open_party_sockets() {
    std::uint16_t local_port = 0;
    for (std::uint16_t engine_port = 0;
         engine_ports_.size() < 2 * options_.call_count && std::cin >> local_port >> engine_port;) {
      sockets_.emplace_back(
          socket_set_, Endpoint{local_address_, local_port},
          [this, index = sockets_.size() % 2](const auto& datagram) { count_packet(index, datagram.bytes); });
      engine_ports_.push_back(engine_port);
    }
  }

  void create_sessions() {
    relay_.emplace(loop_, Endpoint{local_address_, 7402}, engine_address_);
    for (std::uint32_t bucket = 2; bucket < kSteeringBucketCount; ++bucket) {
      sockets_.emplace_back(socket_set_, Endpoint{local_address_, get_tunnel_port(LegSlot{bucket})},
                            [this](const auto& datagram) {
                              const packet::TunnelPacket tunnel = packet::parse_tunnel(datagram.bytes).value();
                              count_packet(tunnel.header.leg_index, tunnel.payload);
                            });
    }
    if (!test::run_until(loop_, [&] { return relay_->offer.quota() != 0; }))
      throw std::runtime_error("the engine has not registered");
    print_line("registered");
    std::cin.get();
    for (std::uint32_t index = 0; index < options_.call_count; ++index) {
      proto::Call call = test::make_call({speech_[0].leg, speech_[1].leg});
      call.set_id(fmt::format("call-{}", index));
      call.mutable_service()->set_record(options_.is_recorded);
      proto::RelayMessage message = test::make_session(index + 1, call);
      for (const int leg_index : {0, 1})
        message.mutable_session_batch()->mutable_sessions(0)->set_leg_slots(
            leg_index, to_underlying(get_slot(2 * index + leg_index)));
      relay_->send_unchanged_message(message);
    }
  }

  void count_packet(std::size_t leg_index, Bytes bytes) {
    const auto rtp = packet::parse_rtp(bytes);
    if (rtp && rtp->header.payload_type == speech_[leg_index].leg.codec().payload_type()) ++received_count_;
  }

  void send_packet(std::uint32_t leg_number, std::uint32_t packet_index) {
    const auto& [leg, payloads, codec_time] = speech_[leg_number % 2];
    const Buffer rtp = test::make_rtp(
        {false, static_cast<std::uint8_t>(leg.codec().payload_type()), static_cast<std::uint16_t>(packet_index),
         packet_index * leg.codec().clock_rate() / 1000 * kPtimeMs, Ssrc{leg_number + 1}},
        payloads[(packet_index + 7 * leg_number) % payloads.size()]);
    ++sent_count_;
    if (options_.is_rtpengine)
      return sockets_[leg_number].send_datagram({engine_address_, engine_ports_[leg_number]}, rtp);
    const packet::TunnelHeader header{.leg_index = static_cast<std::uint8_t>(leg_number % 2),
                                      .epoch = Epoch{1},
                                      .slot = get_slot(leg_number),
                                      .pin_token = PinToken{leg_number / 2 + 1}};
    // As from a relay, the source port is that of the leg, and the destination port that of the call's first leg.
    sockets_[leg_number % options_.port_count].send_datagram(
        {engine_address_, get_tunnel_port(get_slot(leg_number & ~1U))}, test::make_tunnel_packet(header, rtp));
  }

  // Each millisecond has a twentieth of the legs, drawn at random so that their ports are in no order.
  void exchange_packets(Duration duration) {
    std::vector<std::uint32_t> leg_numbers(2 * options_.call_count);
    std::iota(leg_numbers.begin(), leg_numbers.end(), 0);
    std::ranges::shuffle(leg_numbers, std::minstd_rand());
    const TimePoint start_time = Clock::now();
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms, ++tick_count_) {
      std::this_thread::sleep_until(start_time + elapsed);
      for (std::size_t index = tick_count_ % kPtimeMs; index < leg_numbers.size(); index += kPtimeMs) {
        send_packet(leg_numbers[index], tick_count_ / kPtimeMs);
      }
      loop_.run_ready_handlers(0s);
      while (socket_set_.receive_datagrams()) continue;
    }
  }

  Options options_;
  Ipv4Address local_address_;
  Ipv4Address engine_address_;
  std::array<EncodedSpeech, 2> speech_;
  net::EventLoop loop_;
  std::optional<test::MockRelay> relay_;
  engine::SocketSet socket_set_;
  std::deque<engine::SocketSet::Socket> sockets_;
  std::vector<std::uint16_t> engine_ports_;
  std::uint32_t tick_count_ = 0;
  std::uint64_t sent_count_ = 0;
  std::uint64_t received_count_ = 0;
};

}  // namespace
}  // namespace pomona

int main(int argc, char** argv) try {
  pomona::Options options;
  CLI::App app("Load for one engine");
  app.add_option("--local-address", options.local_address)->required();
  app.add_option("--engine-address", options.engine_address)->required();
  app.add_option("--speech", options.speech_path, "An audio file")->required();
  app.add_option("--codec", options.codec_name, "Of the second leg; the first has PCMU");
  app.add_option("--calls", options.call_count)->required();
  app.add_option("--ports", options.port_count, "Tunnel ports, an even number")->check(CLI::Range(2, 62));
  app.add_option("--duration-s", options.duration_s);
  app.add_flag("--record", options.is_recorded);
  app.add_flag("--rtpengine", options.is_rtpengine);
  CLI11_PARSE(app, argc, argv);
  pomona::Load(options).run_benchmark();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
