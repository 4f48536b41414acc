// Checks the statuses in docs/ng-compatibility.md against the front end.
#include <absl/strings/str_replace.h>

#include <fstream>
#include <regex>

#include "tests/ng/dialog_fixture.hpp"

namespace pomona::test {
namespace {

struct Entry {
  // The command of its section, or an empty string if `name` is a command.
  std::string command;
  std::string status;
  std::string name;
};

// Omits the notes after a full stop or a semicolon.
std::vector<Entry> read_entries() {
  const std::regex heading("## (?:Options of `(.*)`|.*)");
  const std::regex row(R"(\| (Supported|Accepted|Ignored|Error) \| (`[^`]+`(?:, `[^`]+`)*))");
  const std::regex name("`([^`]+)`");
  std::vector<Entry> entries;
  std::ifstream page("docs/ng-compatibility.md");
  std::string command;
  for (std::string line; std::getline(page, line);) {
    std::smatch match;
    if (std::regex_match(line, match, heading)) command = match[1];
    if (!std::regex_search(line, match, row)) continue;
    for (std::sregex_iterator item(match[2].first, match[2].second, name); item != std::sregex_iterator(); ++item)
      entries.push_back({command, match[1], absl::StrReplaceAll((*item)[1].str(), {{"…", "7"}})});
  }
  return entries;
}

TEST_F(Dialog, CompatibilityPageHasTheStatusOfEachCommandAndOption) {
  const Dictionary values{{"call-id", call_id},
                          {"from-tag", "a"},
                          {"to-tag", "b"},
                          {"sdp", make_sdp(4000, "0 8")},
                          {"flags", ""},
                          {"rtpp-flags", ""},
                          {"label", "a"},
                          {"from-label", "a"},
                          {"address", "198.18.0.10"},
                          {"sip-code", 0},
                          {"sip-message-type", "sip_request"},
                          {"via-branch", "1"},
                          {"received-from", "a"},
                          {"set-label", "a"},
                          {"to-label", "a"},
                          {"xmlrpc-callback", "a"}};
  const std::vector<Entry> entries = read_entries();
  ASSERT_GT(entries.size(), 250U);
  for (const auto& [command, status, name] : entries) {
    if (command.empty()) {
      EXPECT_EQ(get_sdp(send_command(name)).find("Unrecognized command") != std::string::npos, status == "Error")
          << name;
      continue;
    }
    send_command("offer", {"a"}, make_sdp(4000, "0 8"), {{"label", "a"}});
    send_answer({"a", "b"}, make_sdp(5000, "0 8"));
    const Dictionary options =
        values.contains(name) ? Dictionary{{name, values.at(name)}} : Dictionary{{"rtpp-flags", name}};
    const Dictionary reply =
        send_command(command, {"a", "b"}, command == "offer" ? make_sdp(4000, "0 8") : "", options);
    EXPECT_EQ(reply.at("result") == "error", status == "Error") << name << ": " << reply;
    EXPECT_EQ(reply.contains("warning"), status == "Ignored") << name << ": " << reply;
  }
}

}  // namespace
}  // namespace pomona::test
