#include "dataplane/direct_queue.hpp"

namespace pomona::dataplane {

DirectQueue::DirectQueue(WorkerContext& context, FlowTable& table) : context_(context), table_(table) {
  for (std::uint32_t bucket = 0; bucket < kSteeringBucketCount; ++bucket)
    worker_indexes_[bucket] = bucket % worker_count_;
}

std::uint8_t* DirectQueue::append_frame(const InboundFlow& flow, Bytes received_frame, packet::TunnelType type,
                                        Bytes media) {
  const LegSlot slot = flow.target_slot;
  const std::uint32_t worker_index = get_worker_index(slot);
  Output& output = outputs_[worker_index];
  const std::size_t size = frame_template_.get_header_size() + packet::kTunnelHeaderSize + media.size();
  if ((output.batch == nullptr && !start_batch(output, context_.shared.channels[worker_index])) ||
      output.batch->bytes.size() + size > output.max_size || !table_.add_pending_frame(slot)) [[unlikely]] {
    context_.count_drop(DropReason::hold_overflow);
    return nullptr;
  }
  DirectBatch& batch = *output.batch;
  batch.frames.push_back({slot, static_cast<std::uint32_t>(size)});
  batch.bytes.resize(batch.bytes.size() + size, boost::container::default_init);
  return write_frame(batch.bytes.data() + batch.bytes.size() - size, flow, received_frame, type, media);
}

std::uint8_t* DirectQueue::write_frame(std::uint8_t* frame, const InboundFlow& flow, Bytes received_frame,
                                       packet::TunnelType type, Bytes media) const {
  const LegSlot slot = flow.target_slot;
  const std::size_t payload_size = packet::kTunnelHeaderSize + media.size();
  const DataplaneConfig& config = context_.config;
  const std::uint16_t port = get_tunnel_port(slot);
  std::uint8_t* cursor = frame_template_.write_header(frame, context_.mac, {config.media_address, port},
                                                      {config.endpoint_space.first_address, port}, payload_size);
  // The Ethernet source tells whether the previous active has passed the packet on.
  std::memcpy(frame + sizeof(MacAddress), received_frame.data() + sizeof(MacAddress), sizeof(MacAddress));
  const auto leg_index = static_cast<std::uint8_t>(flow.leg_index ^ 1);
  cursor =
      packet::write_tunnel_header(cursor, {type, leg_index, config.group, context_.role.epoch, slot, flow.pin_token});
  std::memcpy(cursor, media.data(), media.size());
  return cursor;
}

bool DirectQueue::start_batch(Output& output, WorkerChannel& receiver) {
  const std::size_t capacity = context_.config.hold_capacity_bytes / worker_count_;
  const std::size_t queued_size = receiver.queued_direct_size;
  if (queued_size >= capacity || receiver.direct_batches[context_.worker_index].write_available() == 0) return false;
  output.max_size = capacity - queued_size;
  output.batch = std::make_shared<DirectBatch>(context_.now);
  output.batch->bytes.reserve(2 * output.previous_size);
  output.batch->frames.reserve(2 * output.previous_frame_count);
  return true;
}

bool DirectQueue::publish_batches() {
  bool has_published = false;
  for (std::size_t index = 0; index < worker_count_; ++index) {
    Output& output = outputs_[index];
    if (output.batch == nullptr) continue;
    WorkerChannel& receiver = context_.shared.channels[index];
    output.previous_size = output.batch->bytes.size();
    output.previous_frame_count = output.batch->frames.size();
    receiver.queued_direct_size += output.previous_size;
    check_invariant(receiver.direct_batches[context_.worker_index].push(std::exchange(output.batch, nullptr)),
                    "start_batch() has checked for space in the queue");
    if (index != context_.worker_index) context_.shared.port.get_queue(index).wake();
    has_published = true;
  }
  return has_published;
}

DirectBatch* DirectQueue::find_batch() {
  for (std::size_t count = 0; count < worker_count_; ++count) {
    if (++sender_index_ == worker_count_) sender_index_ = 0;
    auto& batches = context_.channel.direct_batches[sender_index_];
    if (batches.read_available() > 0) return batches.front().get();
  }
  return nullptr;
}

void DirectQueue::pop_batch() {
  auto& batches = context_.channel.direct_batches[sender_index_];
  context_.channel.queued_direct_size -= batches.front()->bytes.size();
  batches.pop();
}

}  // namespace pomona::dataplane
