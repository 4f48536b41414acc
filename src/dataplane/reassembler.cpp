#include "dataplane/reassembler.hpp"

namespace pomona::dataplane {

std::optional<std::vector<std::uint8_t>> Reassembler::add_fragment(const packet::Ipv4Packet& fragment) {
  const auto& [header, bytes] = fragment;
  const std::size_t end_offset = header.fragment_offset + bytes.size();
  if (end_offset > limits_.max_datagram_size) {
    context_.count_drop(DropReason::oversized);
    return std::nullopt;
  }
  expire_datagrams();
  const auto datagram = find_or_add_datagram(header);
  const bool has_valid_end =
      header.more_fragments ? end_offset % kBlockSize == 0 : end_offset >= datagram->payload.size();
  if (!has_valid_end || (datagram->has_last_fragment && end_offset > datagram->payload.size())) {
    erase_datagram(datagram);
    context_.count_drop(DropReason::malformed_frame);
    return std::nullopt;
  }

  datagram->has_last_fragment |= !header.more_fragments;
  datagram->payload.resize(std::max(datagram->payload.size(), end_offset));
  std::ranges::copy(bytes, datagram->payload.begin() + header.fragment_offset);
  for (std::size_t offset = header.fragment_offset; offset < end_offset; offset += kBlockSize) {
    datagram->received_blocks.set(offset / kBlockSize);
  }
  if (!datagram->has_last_fragment || datagram->received_blocks.count() * kBlockSize < datagram->payload.size()) {
    return std::nullopt;
  }
  std::vector<std::uint8_t> payload = std::move(datagram->payload);
  erase_datagram(datagram);
  return payload;
}

void Reassembler::expire_datagrams() {
  while (!datagrams_.empty() && datagrams_.front().deadline <= context_.now) drop_oldest_datagram();
}

void Reassembler::take_fragments(const std::function<void(const packet::Ipv4Packet&)>& handle_fragment) {
  datagrams_by_key_.clear();
  for (const Datagram& datagram : std::exchange(datagrams_, {})) {
    const Bytes payload = datagram.payload;
    packet::Ipv4Header header{.source = datagram.key.source,
                              .destination = datagram.key.destination,
                              .identification = datagram.key.identification};
    for (std::size_t start = 0, end = 0; start < payload.size(); start = end += kBlockSize) {
      while (end < payload.size() && datagram.received_blocks[end / kBlockSize]) end += kBlockSize;
      header.fragment_offset = start;
      header.more_fragments = end < payload.size() || !datagram.has_last_fragment;
      if (end > start) handle_fragment({header, payload.subspan(start, std::min(end, payload.size()) - start)});
    }
  }
}

std::list<Reassembler::Datagram>::iterator Reassembler::find_or_add_datagram(const packet::Ipv4Header& header) {
  const Key key{header.source, header.destination, header.identification};
  if (const auto found = datagrams_by_key_.find(key); found != datagrams_by_key_.end()) return found->second;
  if (datagrams_.size() == limits_.max_datagram_count) drop_oldest_datagram();
  return datagrams_by_key_[key] = datagrams_.insert(datagrams_.end(), Datagram{key, context_.now + limits_.timeout});
}

void Reassembler::erase_datagram(std::list<Datagram>::iterator datagram) {
  datagrams_by_key_.erase(datagram->key);
  datagrams_.erase(datagram);
}

void Reassembler::drop_oldest_datagram() {
  erase_datagram(datagrams_.begin());
  context_.count_drop(DropReason::incomplete_datagram);
}

}  // namespace pomona::dataplane
