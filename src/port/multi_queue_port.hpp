#pragma once

#include <deque>

#include "port/port.hpp"

namespace pomona::port {

// What the implementations of Port share. `QueueType` is a Queue with a thread-safe get_counters().
template <typename QueueType, typename Base = Port>
class MultiQueuePort : public Base {
 public:
  explicit MultiQueuePort(const MacAddress& mac_address) : mac_address_(mac_address) {}

  MacAddress get_mac_address() const override { return mac_address_; }
  std::size_t get_queue_count() const override { return queues.size(); }
  Queue& get_queue(std::size_t index) override { return queues.at(index); }

  PortCounters get_counters() const override {
    PortCounters counters;
    for (const QueueType& queue : queues) counters += queue.get_counters();
    return counters;
  }

 protected:
  std::deque<QueueType> queues;

 private:
  MacAddress mac_address_;
};

}  // namespace pomona::port
