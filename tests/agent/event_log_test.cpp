#include "agent/event_log.h"

#include <gmock/gmock.h>

#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(EventLog, keeps_an_alert_through_a_flood_of_blocked_input) {
  const TemporaryDirectory directory;
  const std::string path = (directory.get_path() / "events.jsonl").string();
  EventLog log(path, "host", [](const nlohmann::json& /*event*/) {});
  log.write_event("alert_raised");
  const std::string sample =
      R"("event":"alert_raised")" + std::string(EventLog::kMaxFileBytes / 2, 'x');
  for (int count = 0; count < 8; ++count) log.write_event("input_blocked", {{"a_sample", sample}});
  log.write_event("gate_opened");
  ASSERT_TRUE(
      wait_until([&] { return read_file(path).value_or("").find("gate_opened") != Bytes::npos; }));

  const Bytes archive = read_file(path + ".2").value_or("");
  EXPECT_THAT(archive, HasSubstr("alert_raised"));
  EXPECT_THAT(archive, Not(HasSubstr("input_blocked")));
}

}  // namespace
}  // namespace tocsin
