#include "dataplane/frame_pool.hpp"

#include <utility>

namespace pomona::dataplane {

void FramePool::hold_rtp_frame(FrameList& list, Bytes frame, Bytes rtp, std::uint32_t max_frame_count) {
  if (frame.size() > port::kMaxFrameSize) return context_.count_drop(DropReason::oversized);
  if (list.frame_count >= max_frame_count) expire_frames(list);
  const auto offset = list.frame_count < max_frame_count ? allocate_cell(frame.size()) : std::nullopt;
  if (!offset) return context_.count_drop(DropReason::hold_overflow);
  get_cell(*offset) = {get_arrival_time(frame), 0, static_cast<std::uint16_t>(frame.size()),
                       static_cast<std::uint16_t>(rtp.empty() ? 0 : rtp.data() - frame.data())};
  std::memcpy(get_frame(*offset), frame.data(), frame.size());
  insert_cell(list, *offset);
  ++list.frame_count;
  ++frame_count_;
}

void FramePool::insert_cell(FrameList& list, std::uint32_t offset) {
  std::uint32_t* link = &list.first_offset;
  for (std::uint32_t index = 0; get_cell(offset).rtp_offset != 0 && index < list.frame_count; ++index) {
    if (precedes_frame(offset, *link)) {
      get_cell(offset).next_offset = std::exchange(*link, offset);
      return;
    }
    link = &get_cell(*link).next_offset;
  }
  (list.is_empty() ? list.first_offset : get_cell(list.last_offset).next_offset) = offset;
  list.last_offset = offset;
}

bool FramePool::precedes_frame(std::uint32_t left_offset, std::uint32_t right_offset) const {
  const auto read_header = [&](std::uint32_t offset) {
    return packet::read_rtp_header(get_frame(offset) + get_cell(offset).rtp_offset);
  };
  return get_cell(right_offset).rtp_offset != 0 &&
         continuity::precedes_packet(read_header(left_offset), read_header(right_offset));
}

TimePoint FramePool::get_arrival_time(Bytes frame) const {
  const std::uintptr_t offset =
      std::bit_cast<std::uintptr_t>(frame.data()) - std::bit_cast<std::uintptr_t>(get_frame(0));
  return offset < allocated_size_ ? get_cell(offset).arrival_time : context_.now;
}

void FramePool::prepend_frames(FrameList& source, FrameList& destination) {
  if (source.is_empty()) return;
  get_cell(source.last_offset).next_offset = destination.first_offset;
  if (destination.is_empty()) destination.last_offset = source.last_offset;
  destination.first_offset = source.first_offset;
  destination.frame_count += std::exchange(source.frame_count, 0);
}

void FramePool::expire_frames(FrameList& list, DropReason reason) {
  while (!list.is_empty() && has_expired(get_cell(list.first_offset))) {
    remove_frames(list, 1);
    context_.count_drop(reason);
  }
}

void FramePool::drop_frames(FrameList& list, DropReason reason) {
  context_.count_drop(reason, list.frame_count);
  remove_frames(list, list.frame_count);
}

std::span<const MutableBytes> FramePool::peek_frames(const FrameList& list, std::span<MutableBytes> frames) const {
  const std::size_t max_count = std::min<std::size_t>(frames.size(), list.frame_count);
  std::size_t count = 0;
  for (std::uint32_t offset = list.first_offset; count < max_count; ++count) {
    const Cell& cell = get_cell(offset);
    if (has_expired(cell)) break;
    frames[count] = {get_frame(offset), cell.frame_size};
    offset = cell.next_offset;
  }
  return frames.first(count);
}

void FramePool::remove_frames(FrameList& list, std::size_t frame_count) {
  for (std::size_t index = 0; index < frame_count; ++index) {
    Cell& cell = get_cell(list.first_offset);
    FrameList removed{list.first_offset, list.first_offset, 1};
    list.first_offset = cell.next_offset;
    prepend_frames(removed, free_cells_[get_line_count(cell.frame_size)]);
  }
  list.frame_count -= frame_count;
  frame_count_ -= frame_count;
  if (frame_count != 0 && frame_count_ == 0) {
    // Undoes the division into size classes.
    allocated_size_ = 0;
    free_cells_ = {};
  }
}

bool FramePool::continue_prefault() {
  constexpr std::size_t kMaxStepSize = 2 << 20;
  const std::size_t step_size = std::min(prefault_size_ - prefault_offset_, kMaxStepSize);
  if (step_size == 0) return false;
  region_.prefault_range(prefault_offset_, step_size);
  prefault_offset_ += step_size;
  return true;
}

std::optional<std::uint32_t> FramePool::allocate_cell(std::size_t frame_size) {
  const std::size_t line_count = get_line_count(frame_size);
  if (FrameList& free_cells = free_cells_[line_count]; !free_cells.is_empty()) {
    --free_cells.frame_count;
    return std::exchange(free_cells.first_offset, get_cell(free_cells.first_offset).next_offset);
  }
  const std::size_t end_offset = allocated_size_ + line_count * kCacheLineSize;
  if (end_offset > region_.get_size()) return std::nullopt;
  return std::exchange(allocated_size_, end_offset);
}

}  // namespace pomona::dataplane
