#pragma once

#include <array>

#include "common/result.h"

namespace tocsin::selftest {

// A row of the table "Untested" in docs/windows.md.
enum class Subject : std::uint8_t {
  Keys,
  Confinement,
  UnprivilegedWorkers,
  MainJob,  // Protection needs the subjects up to this one.
  NetworkService,
  FurtherPorts,
  AbsoluteLibraries,
  LocalService,
  UploadedLibraries,
  GracefulStop,
  Shutdown,
  AdoptedServices,
  SourceAddress,
  UrgentData,
  Rebinding,
  ControlFlowGuard,
  ShadowStacks,
};
inline constexpr std::array kSubjectNames = {"Keys",
                                             "Confinement",
                                             "Unprivileged workers",
                                             "Main job",
                                             "NetworkService",
                                             "Further ports, stubs",
                                             "DLLs named by absolute paths",
                                             "LocalService",
                                             "Uploaded DLLs",
                                             "Graceful stop",
                                             "Shutdown",
                                             "Adopted services",
                                             "Source address",
                                             "Urgent data",
                                             "Rebinding",
                                             "Control Flow Guard",
                                             "Shadow stacks"};

// Appends results to a file that all processes of the test share.
class ResultLog {
 public:
  explicit ResultLog(int descriptor) : descriptor_(descriptor) {}

  // The value of `result` says what was observed.
  void add_result(Subject subject, const Result<std::string>& result) const;
  void add_untried(Subject subject, std::string_view reason) const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  void add_line(Subject subject, std::string_view outcome, std::string_view reason) const;

  int descriptor_;
};

struct Report {
  std::string text;  // One line for each subject.
  bool can_protect = true;
};

// `log` is what ResultLog has written.
[[nodiscard]] Report make_report(const std::string& log);

// Replaces the name of each user's profile directory.
[[nodiscard]] std::string redact_user_names(const std::string& text);

}  // namespace tocsin::selftest
