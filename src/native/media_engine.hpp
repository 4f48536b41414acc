#pragma once

#include "engine/capacity_estimator.hpp"
#include "engine/runtime.hpp"
#include "native/config.hpp"
#include "recording/recorder.hpp"
#include "service/session_table.hpp"

namespace pomona::native {

// Joins the sessions of each media thread to the engine library, and keeps the offered capacity current.
class MediaEngine {
 public:
  // `loop` must outlive this object, and must not run afterwards. Throws std::runtime_error.
  MediaEngine(net::EventLoop& loop, const Config& config);

  engine::Runtime& get_runtime() { return runtime_; }

 private:
  std::vector<engine::Shard> create_shards(const Config& config);
  void update_capacity();

  codec::CodecTable codecs_;
  audio::DiskThread disk_thread_;
  audio::PromptLibrary prompts_;
  recording::Recorder recorder_;
  service::LoadAccount load_account_;
  std::deque<service::SessionTable> session_tables_;
  std::vector<std::unique_ptr<port::Port>> ports_;
  engine::CapacityEstimator estimator_;
  std::uint32_t measured_capacity_;
  engine::Runtime runtime_;
  net::Timer timer_;
};

}  // namespace pomona::native
