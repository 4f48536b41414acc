#pragma once

#include <memory>

#include "engine/transport.hpp"
#include "lab/engine/batch_schedule.hpp"

namespace pomona::lab {

// Transmits only complete batches of `schedule`, and receives without delay.
class BatchingTransport final : public engine::Transport {
 public:
  BatchingTransport(std::unique_ptr<engine::Transport> transport, const BatchSchedule& schedule)
      : transport_(std::move(transport)), schedule_(schedule) {}

  std::span<const engine::Datagram> receive_datagrams() override { return transport_->receive_datagrams(); }

  std::uint8_t* allocate_datagram(const engine::PeerAddress& destination, std::uint16_t port,
                                  std::size_t size) override {
    return transport_->allocate_datagram(destination, port, size);
  }

  void transmit_datagrams() override {
    if (schedule_.is_batch_complete()) transport_->transmit_datagrams();
  }

  int get_descriptor() const override { return transport_->get_descriptor(); }

 private:
  std::unique_ptr<engine::Transport> transport_;
  const BatchSchedule& schedule_;
};

}  // namespace pomona::lab
