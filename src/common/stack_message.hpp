#pragma once

#include <google/protobuf/arena.h>

#include <array>

namespace pomona {

// A protobuf message whose first kSize bytes of submessages need no heap allocation.
template <typename Message, std::size_t kSize = 2048>
class StackMessage {
 public:
  Message& operator*() { return *message_; }
  Message* operator->() { return message_; }

 private:
  alignas(std::max_align_t) std::array<char, kSize> buffer_;
  google::protobuf::Arena arena_{buffer_.data(), buffer_.size()};
  Message* message_ = google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

}  // namespace pomona
