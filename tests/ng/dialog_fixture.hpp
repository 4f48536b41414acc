#pragma once

#include <gmock/gmock.h>

#include "tests/ng/proxy.hpp"

namespace pomona::test {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Dialog : public testing::Test, protected Proxy {
 protected:
  void establish_call(const std::string& via_branch = "") {
    send_offer({"a", "", via_branch}, make_sdp(4000));
    send_answer({"a", "b", via_branch}, make_sdp(5000));
  }

  void fork_call() {
    EXPECT_EQ(find_leg(send_offer({"a", "", "via-1"}, make_sdp(4000))), 1);
    EXPECT_EQ(find_leg(send_offer({"a", "", "via-2"}, make_sdp(4000))), 1);
  }

  Dictionary send_final_command(std::string_view name, const DialogKeys& keys, std::string_view sdp = "") {
    return send_command(name, keys, sdp, {{"flags", boost::json::array{"final"}}});
  }

  void accept_two_forks() {
    send_offer({"a", "", "invite"}, make_sdp(4000));
    send_final_command("answer", {"a", "b", "invite"}, make_sdp(5000));
    send_final_command("answer", {"a", "c", "invite"}, make_sdp(6000));
  }

  // Starts the call "newer" with its caller on `port`.
  void start_newer_call(std::uint32_t port) {
    const std::string older_call_id = std::exchange(call_id, "newer");
    send_offer({"x"}, make_sdp(port));
    call_id = older_call_id;
  }

  void send_media(const std::string& id, int leg_index, std::uint16_t port) { backend.send_media(id, leg_index, port); }

  bool is_detached(const std::string& id, int leg_index) {
    return backend.find_record(id).value().legs[leg_index].is_detached;
  }

  // Returns the index of the leg whose virtual endpoint `text` names.
  std::ptrdiff_t find_leg(const std::string& text) {
    const Result<sdp::Description> description = sdp::parse_description(text);
    EXPECT_TRUE(description) << text;
    const auto legs = backend.find_record(call_id).value().legs;
    return std::ranges::find(legs, to_endpoint(description.value().audio.endpoint()), &control::LegRecord::local) -
           legs.begin();
  }
};

}  // namespace pomona::test
