#include "rules/batch_decoder.hpp"

#include <numeric>

#include "rules/snapshot.hpp"

namespace pomona::rules {
namespace {

// One task takes a few milliseconds, which is far more than the cost of its thread.
constexpr std::size_t kTaskSize = 384 << 10;
constexpr std::size_t kTaskCount = 5;

}  // namespace

struct BatchDecoder::Group {
  struct Batch {
    std::string_view payload;
    const proto::CommandBatch* commands = nullptr;
    std::size_t first_call_index = 0;
  };

  explicit Group(std::span<const std::string_view> payloads) {
    for (const std::string_view payload : payloads) {
      const proto::CommandBatch* commands = parse_batch(payload, arena).value_or(nullptr);
      if (commands == nullptr) continue;
      batches.push_back({payload, commands, calls.size()});
      for (const proto::Command& command : commands->commands()) {
        if (command.has_put_rule()) calls.push_back(parse_call_description(command.put_rule().call()));
      }
    }
    // The first touch of a rule's memory costs more than its parsing, so it is on this thread too.
    rules.resize(calls.size());
    for (const Batch& batch : batches) {
      for (std::size_t index = batch.first_call_index; const proto::Command& command : batch.commands->commands()) {
        if (!command.has_put_rule()) continue;
        const proto::PutRule& state = command.put_rule();
        if (state.revision() != 0 || state.version() == 1) decode_rule(state, calls[index], rules[index]);
        ++index;
      }
    }
  }

  google::protobuf::Arena arena;
  // Those that have not been applied.
  std::deque<Batch> batches;
  std::vector<CallDescription> calls;
  // By the index in `calls`. Only those of new rules are decoded.
  std::vector<Rule> rules;
};

BatchDecoder::BatchDecoder() = default;
BatchDecoder::~BatchDecoder() = default;

void BatchDecoder::expect_payloads(std::vector<std::string_view> payloads) {
  tasks_.clear();
  group_.reset();
  task_index_ = 0;
  payloads_ = std::move(payloads);
  const std::size_t size = std::transform_reduce(payloads_.begin(), payloads_.end(), std::size_t{0}, std::plus(),
                                                 [](std::string_view payload) { return payload.size(); });
  while (size > 2 * kTaskSize && tasks_.size() < kTaskCount && task_index_ < payloads_.size()) start_task({});
}

void BatchDecoder::start_task(std::unique_ptr<Group> used_group) {
  const std::size_t first_index = task_index_;
  for (std::size_t size = 0; size < kTaskSize && task_index_ < payloads_.size();) {
    size += payloads_[task_index_++].size();
  }
  if (first_index == task_index_) return;
  const auto payloads = std::span(payloads_).subspan(first_index, task_index_ - first_index);
  // Without a policy, a task that gets no thread runs on the caller's.
  tasks_.push_back(std::async([payloads, used_group = std::move(used_group)]() mutable {
    used_group.reset();
    return std::make_unique<Group>(payloads);
  }));
}

Result<> BatchDecoder::apply_payload(std::string_view payload, RuleTable& table, TableObserver& observer) {
  while (true) {
    for (; group_ && !group_->batches.empty(); group_->batches.pop_front()) {
      const Group::Batch batch = group_->batches.front();
      if (batch.payload != payload) continue;
      group_->batches.pop_front();
      table.apply_batch(*batch.commands, observer, std::span(group_->calls).subspan(batch.first_call_index),
                        std::span(group_->rules).subspan(batch.first_call_index));
      return {};
    }
    if (tasks_.empty()) return apply_chunk(payload, table, observer);
    start_task(std::move(group_));
    group_ = tasks_.front().get();
    tasks_.pop_front();
  }
}

}  // namespace pomona::rules
