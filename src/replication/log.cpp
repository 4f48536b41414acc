#include "replication/log.hpp"

#include <algorithm>

namespace pomona::replication {

std::shared_ptr<const std::string> Log::store_payload(std::string payload) {
  // With the string's terminator, a power of two.
  constexpr std::size_t kBlockSize = (256 << 10) - 1;
  if (payload.size() > kBlockSize / 4) return std::make_shared<std::string>(std::move(payload));
  if (!open_block_ || open_block_->size() + payload.size() > kBlockSize) {
    open_block_ = std::make_shared<std::string>();
    open_block_->reserve(kBlockSize);
  }
  open_block_->append(payload);
  return open_block_;
}

void Log::append_entry(Term term, std::string payload, failover::RunningTime now) {
  const std::size_t size = payload.size();
  const std::uint64_t end_offset = get_offset(get_last_index()) + sizeof(Entry) + size;
  const std::shared_ptr<const std::string> block = store_payload(std::move(payload));
  entries_.push_back({std::string_view(*block).substr(block->size() - size), block, now, end_offset});
  if (term_ends_.back().term != term) {
    term_ends_.push_back({.term = term});
  }
  term_ends_.back().index = get_last_index();
}

void Log::truncate_after(LogIndex index) {
  const Term term = get_term_end(index).term;
  std::erase_if(term_ends_, [&](const EntryId& end) { return end.index >= index; });
  term_ends_.push_back({term, index});
  entries_.resize(index - base_index_);
}

void Log::discard_prefix(LogIndex max_index, std::size_t max_size) {
  while (base_index_ < max_index && get_size_after(base_index_) > max_size) {
    base_offset_ = entries_.front().end_offset;
    entries_.pop_front();
    ++base_index_;
  }
  std::erase_if(term_ends_, [&](const EntryId& end) { return end.index < base_index_; });
}

EntryId Log::get_term_end(LogIndex index) const {
  check_invariant(index >= base_index_ && index <= get_last_index(), "index is in the retained log");
  return *std::ranges::lower_bound(term_ends_, index, {}, &EntryId::index);
}

std::optional<LogIndex> Log::find_match(const std::vector<EntryId>& other_term_ends) const {
  std::optional<LogIndex> match;
  for (const EntryId& other_end : other_term_ends) {
    const auto end = std::ranges::find(term_ends_, other_end.term, &EntryId::term);
    if (end != term_ends_.end() && other_end.index >= base_index_) {
      match = std::min(end->index, other_end.index);
    }
  }
  return match;
}

}  // namespace pomona::replication
