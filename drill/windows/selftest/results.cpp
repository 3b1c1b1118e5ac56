#include "drill/windows/selftest/results.h"

#include <algorithm>
#include <regex>

#include "platform/files.h"

namespace tocsin::selftest {
namespace {

constexpr std::string_view kPassed = "passed";
constexpr std::string_view kUntried = "not tried";
constexpr std::size_t kMaxReasonBytes = 2000;

std::string format_prefix(std::size_t subject_index) {
  return fmt::format("\n{}: ", kSubjectNames.at(subject_index));
}

}  // namespace

void ResultLog::add_result(Subject subject, const Result<std::string>& result) const {
  add_line(subject, result ? kPassed : "FAILED", result ? *result : result.error().message);
}

void ResultLog::add_untried(Subject subject, std::string_view reason) const {
  add_line(subject, kUntried, reason);
}

void ResultLog::add_line(Subject subject, std::string_view outcome, std::string_view reason) const {
  std::string text(reason.substr(0, kMaxReasonBytes));
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' '; }, ' ');
  std::ignore = write_all(
      descriptor_,
      fmt::format("{}{} ({})", format_prefix(static_cast<std::size_t>(subject)), outcome, text));
}

Report make_report(const std::string& log) {
  Report report;
  for (std::size_t index = 0; index < kSubjectNames.size(); ++index) {
    const std::string prefix = format_prefix(index);
    const std::size_t offset = log.find(prefix);
    const std::string line = offset == std::string::npos
                                 ? fmt::format("{}{} (the test ended before it)", prefix, kUntried)
                                 : log.substr(offset, log.find('\n', offset + 1) - offset);
    report.text += line;
    if (static_cast<Subject>(index) <= Subject::MainJob)
      report.can_protect &= line.substr(prefix.size()).starts_with(kPassed);
  }
  return report;
}

std::string redact_user_names(const std::string& text) {
  const std::regex profile(R"(([\\/]users[\\/]+)[^\\/\n]+)", std::regex::icase);
  return std::regex_replace(text, profile, "$1USER");
}

}  // namespace tocsin::selftest
