#include "dataplane/reassembler.hpp"

namespace pomona::dataplane {
namespace {

constexpr std::size_t kMaxDatagramCount = 64;
// Short, so that a reused Identification does not join fragments of two datagrams.
constexpr Duration kReassemblyTimeout = 500ms;

}  // namespace

std::optional<std::vector<std::uint8_t>> Reassembler::add_fragment(const packet::Ipv4Packet& fragment) {
  const auto& [header, bytes] = fragment;
  const std::size_t end_offset = header.fragment_offset + bytes.size();
  const auto datagram = find_or_add_datagram(header);
  const bool has_valid_end =
      header.more_fragments ? end_offset % kBlockSize == 0 : end_offset >= datagram->payload.size();
  if (!has_valid_end || end_offset > (datagram->has_last_fragment ? datagram->payload.size() : kMaxDatagramSize)) {
    datagrams_.erase(datagram);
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
  datagrams_.erase(datagram);
  return payload;
}

void Reassembler::expire_datagrams() {
  while (!datagrams_.empty() && datagrams_.front().deadline <= context_.now) drop_oldest_datagram();
}

void Reassembler::take_fragments(const std::function<void(const packet::Ipv4Packet&)>& handle_fragment) {
  for (const Datagram& datagram : std::exchange(datagrams_, {})) {
    const Bytes payload = datagram.payload;
    packet::Ipv4Header header{.source = datagram.source,
                              .destination = context_.config.endpoint_space.first_address,
                              .identification = datagram.identification};
    for (std::size_t start = 0, end = 0; start < payload.size(); start = end += kBlockSize) {
      while (end < payload.size() && datagram.received_blocks[end / kBlockSize]) end += kBlockSize;
      header.fragment_offset = start;
      header.more_fragments = end < payload.size() || !datagram.has_last_fragment;
      if (end > start) handle_fragment({header, payload.subspan(start, std::min(end, payload.size()) - start)});
    }
  }
}

std::list<Reassembler::Datagram>::iterator Reassembler::find_or_add_datagram(const packet::Ipv4Header& header) {
  const auto found = std::ranges::find_if(datagrams_, [&](const Datagram& datagram) {
    return datagram.source == header.source && datagram.identification == header.identification;
  });
  if (found != datagrams_.end()) return found;
  if (datagrams_.size() == kMaxDatagramCount) drop_oldest_datagram();
  return datagrams_.insert(datagrams_.end(),
                           Datagram{header.source, header.identification, context_.now + kReassemblyTimeout});
}

void Reassembler::drop_oldest_datagram() {
  datagrams_.pop_front();
  context_.count_drop(DropReason::incomplete_datagram);
}

}  // namespace pomona::dataplane
