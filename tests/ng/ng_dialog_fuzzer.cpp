// The input selects a sequence of well-formed commands for one call.
#include <map>
#include <set>

#include "tests/ng/proxy.hpp"

namespace {

using namespace pomona;
using Ports = std::vector<std::uint32_t>;

// Derives from the commands and their replies which answers must take effect.
class AnswerModel {
 public:
  // Whether an answer with a new SDP may result in `ports`, which lack the port of that SDP.
  bool allows_ignored_answer(const test::DialogKeys& keys, std::string_view flag, const Ports& previous_ports,
                             const Ports& ports, int sender_index) const {
    // A dialog that is joining the call, or was replaced, is not connected. transfer_test.cpp checks when that ends.
    if (may_have_transfer_ && ports == previous_ports) return true;
    const TagPair dialog = sort_tags(keys);
    const auto offer = current_offers_.find({keys.from_tag, keys.to_tag});
    const bool may_be_accepted = accepted_dialogs_.contains(dialog);
    if (offer == current_offers_.end() || !matches_offer(keys, offer->second) ||
        (offer->second.is_answered && may_be_accepted && flag == "provisional")) {
      return allows_answer_without_offer(keys, flag, previous_ports, ports, sender_index);
    }
    if (flag == "final" && !may_be_accepted) return false;
    const bool may_have_lost =
        accepted_dialogs_.size() > (may_be_accepted ? 1U : 0U) && !winning_dialogs_.contains(dialog);
    return ports == previous_ports && (may_have_lost || offer->second.is_superseded);
  }

  // Call it for an answer before allows_ignored_answer().
  void record_answerer(const test::DialogKeys& keys) {
    may_have_transfer_ = may_have_transfer_ || (has_later_offer_ && may_start_transfer(keys));
  }

  void record_command(std::string_view command, const test::DialogKeys& keys, const std::string& sdp,
                      std::uint32_t port, std::string_view flag, bool is_ok, const Ports& previous_ports,
                      const Ports& ports) {
    if (command == "offer" && may_start_transfer(keys)) may_have_transfer_ = true;
    if (command == "delete") {
      current_offers_.clear();
      winning_dialogs_.clear();
      may_have_ended_dialog_ = true;
      // A rejection undoes provisional answers.
      for (auto& entry : answered_ports_) entry.second.reset();
    }
    if (is_ok && (command == "offer" || command == "answer")) signaled_ports_[sort_tags(keys)].insert(port);
    if (is_ok && command == "offer") {
      if (!caller_tag_) caller_tag_ = keys.from_tag;
      unanswered_offers_.insert({keys.from_tag, keys.to_tag});
      signaled_ports_[sort_tags({keys.from_tag})].insert(port);
    }
    if (is_ok && command == "answer" && keys.via_branch.empty() && ports != previous_ports)
      unanswered_offers_.erase({keys.from_tag, keys.to_tag});
    if (command == "offer" && is_established()) has_later_offer_ = true;
    if (command == "offer") record_offer(keys, sdp, is_ok);
    if (command == "answer" && is_ok)
      record_answer(keys, ports != previous_ports ? std::optional(ports) : std::nullopt);
    if (command != "delete" && is_ok && flag == "final") {
      known_dialogs_.insert(sort_tags(keys));
      accepted_dialogs_.insert(sort_tags(keys));
      (command == "query" ? renamed_dialogs_ : winning_dialogs_).insert(sort_tags(keys));
      supersede_other_dialogs(keys);
    }
    descriptions_.insert(sdp);
    if (ports.empty()) *this = {};
  }

 private:
  using TagPair = std::pair<std::string, std::string>;

  struct Offer {
    std::string via_branch;
    bool is_reoffer = false;
    bool is_answered = false;
    // Another dialog has been answered or accepted since. That does not affect the first answer to the first offer.
    bool is_superseded = false;
  };

  static TagPair sort_tags(const test::DialogKeys& keys) { return std::minmax(keys.from_tag, keys.to_tag); }

  bool is_established() const { return !answered_ports_.empty() || !accepted_dialogs_.empty(); }
  bool may_start_transfer(const test::DialogKeys& keys) const {
    return is_established() && !keys.to_tag.empty() &&
           (may_have_ended_dialog_ || !answered_ports_.contains(sort_tags(keys)));
  }

  static bool matches_offer(const test::DialogKeys& keys, const Offer& offer) {
    return keys.via_branch.empty() || keys.via_branch == offer.via_branch;
  }

  // Such an answer connects its dialog as it was, or changes nothing if another dialog may have priority.
  bool allows_answer_without_offer(const test::DialogKeys& keys, std::string_view flag, const Ports& previous_ports,
                                   const Ports& ports, int sender_index) const {
    const TagPair dialog = sort_tags(keys);
    const auto answered = answered_ports_.find(dialog);
    if (ports == previous_ports) {
      // It may be the 2xx of a fork, unless it may answer a re-offer.
      const bool must_connect = accepted_dialogs_.empty() && keys.via_branch.empty() && flag != "provisional" &&
                                keys.from_tag == caller_tag_ &&
                                !unanswered_offers_.contains({keys.from_tag, keys.to_tag});
      return !must_connect || answered == answered_ports_.end() || answered->second.value_or(ports) == ports;
    }
    if (renamed_dialogs_.contains(dialog)) return true;
    if (answered == answered_ports_.end()) return false;
    if (answered->second) return *answered->second == ports;
    // A further dialog starts from its caller's offer, whatever to-tag that has.
    return ports[sender_index] == 0 ||
           std::ranges::any_of(std::array{dialog, sort_tags({keys.to_tag})}, [&](const TagPair& tags) {
             return signaled_ports_.contains(tags) && signaled_ports_.at(tags).contains(ports[sender_index]);
           });
  }

  void record_offer(const test::DialogKeys& keys, const std::string& sdp, bool is_ok) {
    std::erase_if(current_offers_, [&](const auto& entry) {
      const auto& [tags, offer] = entry;
      return (tags.first == keys.from_tag && (keys.to_tag.empty() || tags.second == keys.to_tag)) ||
             (!keys.via_branch.empty() && offer.via_branch == keys.via_branch);
    });
    const bool is_reoffer = !known_dialogs_.insert(sort_tags(keys)).second;
    const bool has_known_sdp = descriptions_.contains(sdp);
    const bool has_known_branch = !keys.via_branch.empty() && !request_branches_.insert(keys.via_branch).second;
    const bool has_unknown_sender = keys.from_tag == keys.to_tag && (is_reoffer || known_dialogs_.size() > 1);
    if (!is_ok || has_known_sdp || has_known_branch || has_unknown_sender) return;
    current_offers_[{keys.from_tag, keys.to_tag}] = {keys.via_branch, is_reoffer};
  }

  void record_answer(const test::DialogKeys& keys, std::optional<Ports> ports) {
    supersede_other_dialogs(keys);
    known_dialogs_.insert(sort_tags(keys));
    answered_ports_[sort_tags(keys)] = std::move(ports);
    if (!keys.via_branch.empty()) request_branches_.insert(keys.via_branch);
    current_offers_.erase({keys.to_tag, keys.from_tag});
    const auto offer = current_offers_.find({keys.from_tag, keys.to_tag});
    if (offer == current_offers_.end()) return;
    offer->second.is_answered = true;
    // A further answer may be a late one of an ended dialog with these tags.
    if (may_have_ended_dialog_ || !matches_offer(keys, offer->second)) current_offers_.erase(offer);
  }

  void supersede_other_dialogs(const test::DialogKeys& keys) {
    for (auto& [tags, offer] : current_offers_) {
      const TagPair dialog = sort_tags({tags.first, tags.second});
      if (dialog != sort_tags(keys) && (offer.is_reoffer || answered_ports_.contains(dialog)))
        offer.is_superseded = true;
    }
  }

  // By from-tag and to-tag, each offer that no later command can have replaced or rejected.
  std::map<TagPair, Offer> current_offers_;
  // The remote ports after each dialog's last answer. Unknown if that answer left the call as it was.
  std::map<TagPair, std::optional<Ports>> answered_ports_;
  // The from-tag and to-tag of each accepted offer, until an answer with only these keys takes effect.
  std::set<TagPair> unanswered_offers_;
  std::optional<std::string> caller_tag_;
  std::set<TagPair> known_dialogs_;
  // The tags of each command with the flag "final", and those of them whose dialog is known to exist.
  std::set<TagPair> accepted_dialogs_;
  std::set<TagPair> winning_dialogs_;
  // The tags of each final query, which may continue a dialog that had another tag.
  std::set<TagPair> renamed_dialogs_;
  // The ports of the accepted offers and answers with each pair of tags, and of all offers under their from-tag alone.
  std::map<TagPair, std::set<std::uint32_t>> signaled_ports_;
  // An offer that repeats one of these may be a retransmission.
  std::set<std::string> request_branches_;
  std::set<std::string> descriptions_;
  bool may_have_ended_dialog_ = false;
  // An offer has followed an answer or a 2xx.
  bool has_later_offer_ = false;
  bool may_have_transfer_ = false;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::array kCommands = {"offer", "answer", "delete", "query"};
  constexpr std::array kTags = {"", "a", "b", "c"};
  constexpr std::array kFormats = {"0", "8 0 13\na=sendonly", "96 9\na=rtpmap:96 opus/48000/2\na=rtcp-mux",
                                   "18 101\na=rtpmap:101 telephone-event/8000\na=rtcp:9"};
  constexpr std::array kFlags = {"", "codec-mask-all", "codec-transcode-PCMA", "codec-strip-PCMU"};
  constexpr std::array kResponseFlags = {"", "final", "", "provisional"};
  test::Proxy proxy;
  AnswerModel model;
  std::set<std::uint32_t> signaled_ports = {0};
  for (; size >= 3; data += 3, size -= 3) {
    const test::DialogKeys keys{kTags[data[0] >> 2 & 3], kTags[data[0] >> 4 & 3], kTags[data[0] >> 6]};
    const std::string_view command = kCommands[data[0] & 3];
    const int variant = data[1] >> 6;
    const std::uint32_t port = variant == 0 ? 0 : 1000 + size % 60000;
    const std::string sdp = test::make_sdp(port, kFormats[data[1] & 3], variant == 1 ? "0.0.0.0" : "198.18.0.10");
    const char* const response_flag = kResponseFlags[data[2] & 3];
    const auto previous_ports = proxy.get_remote_ports();
    const auto reply = proxy.send_command(
        command, keys, sdp,
        {{"flags", boost::json::array{kFlags[data[1] >> 2 & 3], kFlags[data[1] >> 4 & 3], response_flag}}});
    check_invariant(reply.at("result") == "ok" || proxy.get_remote_ports() == previous_ports,
                    "an error changes no leg");
    if (reply.contains("sdp")) signaled_ports.insert(port);
    const auto ports = proxy.get_remote_ports();
    for (const std::uint32_t remote_port : ports) {
      check_invariant(signaled_ports.contains(remote_port), "a leg has the port of an accepted SDP");
    }
    if (command == "answer") model.record_answerer(keys);
    if (command == "answer" && reply.contains("sdp") && variant >= 2) {
      const Endpoint local = to_endpoint(sdp::parse_description(reply.at("sdp").as_string()).value().audio.endpoint());
      const int offerer_index = proxy.backend.find_record(proxy.call_id)->legs[0].local == local ? 0 : 1;
      check_invariant(ports[offerer_index] != port, "an answer's endpoint is not on the leg of its receiver");
      check_invariant(ports[1 - offerer_index] == port ||
                          model.allows_ignored_answer(keys, response_flag, previous_ports, ports, 1 - offerer_index),
                      "an answer connects the other leg to its sender, unless its offer is gone or its fork has lost");
    }
    model.record_command(command, keys, sdp, port, response_flag, reply.at("result") == "ok", previous_ports, ports);
  }
  return 0;
}
