#pragma once

#include <memory>

#include "common/time.hpp"
#include "engine/transport.hpp"

namespace pomona::lab {

// Implements cluster.engine_batch_ms: transmits once per `interval`, and receives without delay.
class BatchingTransport final : public engine::Transport {
 public:
  BatchingTransport(std::unique_ptr<engine::Transport> transport, Duration interval)
      : transport_(std::move(transport)), interval_(interval) {}

  std::span<const engine::Datagram> receive_datagrams() override { return transport_->receive_datagrams(); }

  std::uint8_t* allocate_datagram(const engine::PeerAddress& destination, std::uint16_t port,
                                  std::size_t size) override {
    return transport_->allocate_datagram(destination, port, size);
  }

  void transmit_datagrams() override {
    const TimePoint now = Clock::now();
    if (now < next_transmit_time_) return;
    // Rounding up to the engine's tick must not lengthen the mean interval.
    next_transmit_time_ = std::max(next_transmit_time_, now - interval_ / 2) + interval_;
    transport_->transmit_datagrams();
  }

  int get_descriptor() const override { return transport_->get_descriptor(); }

 private:
  std::unique_ptr<engine::Transport> transport_;
  Duration interval_;
  TimePoint next_transmit_time_;
};

}  // namespace pomona::lab
