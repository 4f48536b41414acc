// An ng request, decoded from its dictionary.
#pragma once

#include <boost/json/object.hpp>

#include "ng/media_options.hpp"
#include "ng/options.hpp"

namespace pomona::ng {

// The from-tag of an answer is the offerer's. A key that the request lacks is empty.
struct DialogKeys {
  std::string from_tag;
  std::string to_tag;
  std::string via_branch;
};

// What the proxy states about the SIP message of a command.
struct SipKeys {
  enum class Method : std::uint8_t { absent, invite, ack, prack, update, bye, other };

  // Of a response's CSeq. Unless it is absent, `cseq` is present too.
  Method method = Method::absent;
  std::optional<std::uint32_t> cseq;
  std::optional<std::uint32_t> status_code;
  // Of the key fork-branch, which names the proxy's own branch in a response. 0 if it is absent.
  std::uint64_t fork_hash = 0;
  // Likewise for the key fork-contact, which names the response's Contact.
  std::uint64_t contact_hash = 0;
  // From status_code or the key sip-message-type.
  bool is_response = false;
};

struct Command {
  enum class Type : std::uint8_t {
    ping,
    offer,
    answer,
    delete_call,
    rollback,
    query,
    list,
    start_recording,
    stop_recording,
    pause_recording,
    // The media commands.
    play_media,
    stop_media,
    play_dtmf,
    block_dtmf,
    unblock_dtmf,
    block_media,
    unblock_media
  };

  Type type = Type::ping;
  std::string call_id;
  DialogKeys keys;
  SipKeys sip;
  std::string sdp;
  Options options;
  MediaOptions media;

  bool is_initial_offer() const { return type == Type::offer && keys.to_tag.empty(); }
  // A query for a first INVITE reports that the proxy sends it to a further target.
  bool reports_further_target() const {
    return type == Type::query && sip.method == SipKeys::Method::invite && !sip.is_response && keys.to_tag.empty() &&
           !options.is_probe;
  }
  bool has_sdp() const { return type == Type::offer || type == Type::answer; }
  bool is_media_command() const { return type >= Type::play_media; }
  bool is_recording_command() const { return type >= Type::start_recording && type <= Type::pause_recording; }
  bool has_sip_keys() const { return sip.method != SipKeys::Method::absent; }
  // Returns `keys` with the tags of the message's From and To headers, which a proxy's module swaps for some commands.
  DialogKeys get_header_keys() const;
};

Result<Command> parse_command(const boost::json::object& dictionary);

}  // namespace pomona::ng
