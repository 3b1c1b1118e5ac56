// `tocsin selftest`: tries each assumption about Windows that Wine cannot show.
//   tocsin-selftest REPORT_FILE           starts the service, and writes the report
//   tocsin-selftest --service DIRECTORY   runs the checks with the installed agent's account
//   tocsin-selftest --parent DIRECTORY    is a service that debugs `--child DIRECTORY`, which
//                                         connects to the manager in its stead
#include <thread>

#include "drill/windows/selftest/checks.h"
#include "drill/windows/selftest/temporary_service.h"
#include "platform/clock.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/process/spawn_process.h"
#include "sandbox/windows/broker/broker.h"

namespace tocsin::selftest {
namespace {

constexpr const char* kLogName = "results";

// Killed processes release their files with a delay.
bool remove_directory(const Path& directory) {
  const TimePoint deadline = get_current_time() + kTimeout;
  for (std::error_code error; remove_all(directory, error), error;) {
    if (get_current_time() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return true;
}

// Each broker's worker stages its replicas in a directory below NAME.replicas\SLOT.
std::vector<std::string> list_package_names(const Path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().parent_path().parent_path().extension() != ".replicas") continue;
    entry.disable_recursion_pending();
    for (std::size_t index = 0; index < kMaxContainerCount; ++index)
      names.push_back(make_package_name(entry->path(), index));
  }
  return names;
}

void run_checks(const ResultLog& log, const Path& directory) {
  log.add_untried(Subject::Shutdown, "it would shut this machine down");
  check_sockets(log);
  check_faults(log);
  const Path fleet_directory = directory / "fleets";
  check_live_service(log, fleet_directory / "a");
  check_main_job(log, fleet_directory / "b");
  // The workers of those agents were killed, and have left their profiles.
  const std::vector<std::string> package_names = list_package_names(fleet_directory);
  remove_directory(fleet_directory);
  check_worker(log, directory / "worker", package_names);
}

Result<> run_as_service(const std::string& role, const Path& directory) {
  if (role == "--parent") {
    run_debugged_child({get_program_path().string(), "--child", directory.string()});
    return {};
  }
  TOCSIN_ASSIGN_OR_RETURN(file, open_for_append(directory / kLogName, 0600));
  const ResultLog log(file.get());
  return serve_temporary_service([&] {
    if (role == "--child")
      return log.add_result(Subject::AdoptedServices, "the manager accepts a debugged child");
    AllocConsole();  // As under the installed agent, it carries Ctrl-Break.
    run_checks(log, directory);
  });
}

std::string describe_system() {
  OSVERSIONINFOW version{.dwOSVersionInfoSize = sizeof(version)};
  find_system_function<LONG WINAPI(OSVERSIONINFOW*)>(L"ntdll", "RtlGetVersion")(&version);
  auto* const get_wine_version = find_system_function<const char*()>(L"ntdll", "wine_get_version");
  if (get_wine_version != nullptr) return fmt::format("Wine {}, not Windows", get_wine_version());
  return fmt::format("Windows {}.{}.{}", version.dwMajorVersion, version.dwMinorVersion,
                     version.dwBuildNumber);
}

// Returns whether Tocsin can protect services.
Result<bool> run_self_test(const Path& report_path) {
  TOCSIN_RETURN_IF_ERROR(write_file(report_path, ""));
  fmt::print("Testing. This takes about a minute.\n\n");
  std::fflush(stdout);
  std::signal(SIGINT, SIG_IGN);  // An interruption would leave the directory behind.
  const TemporaryDirectory temporary_directory;
  // TEMP can hold short names, which would change the names of packages.
  const Path log_path = temporary_directory.get_path() / kLogName;
  TOCSIN_ASSIGN_OR_RETURN(log_file, open_for_append(log_path, 0600));
  const Path directory = get_final_path(log_path).parent_path();
  if (directory.empty()) return make_win32_error("cannot resolve {}", log_path.string());
  const ResultLog log(log_file.get());
  const auto run_service = [&](const char* role) {
    return run_temporary_service({get_program_path().string(), role, directory.string()});
  };
  const Result<> service = run_service("--service");
  if (!service) {
    log.add_untried(Subject::AdoptedServices, service.error().message);
    run_checks(log, directory);
  } else if (const Result<> parent = run_service("--parent"); !parent) {
    log.add_result(Subject::AdoptedServices, forward_error(parent));
  }
  log_file.reset();
  const Report report = make_report(read_file(log_path).value_or(""));
  const std::string text = redact_user_names(fmt::format(
      "Self-test of Tocsin {} on {}\nIt ran {}.\n{}\n\nTocsin {} protect services on this host.\n",
      TOCSIN_VERSION, describe_system(),
      service ? "as a temporary service" : "as its caller: " + service.error().message, report.text,
      report.can_protect ? "can" : "CANNOT"));
  fmt::print("{}", text);
  TOCSIN_RETURN_IF_ERROR(write_file(report_path, text));
  fmt::print("This report is in {}\n", absolute(report_path).string());
  if (!remove_directory(directory)) return make_error("cannot remove {}", directory.string());
  return report.can_protect;
}

Result<bool> run_program(const std::vector<std::string>& arguments) try {
  if (get_broker_channel() >= 0) {
    run_worker_checks(ResultLog(HandleToLong(GetStdHandle(STD_OUTPUT_HANDLE))));
    return true;
  }
  if (arguments.size() == 2)
    return run_as_service(arguments[0], arguments[1]).map([] { return true; });
  if (arguments.size() == 1) return run_self_test(arguments[0]);
  return make_error("this program is a helper of `tocsin selftest`");
} catch (const std::exception& error) {
  return make_error("{}", error.what());
}

}  // namespace
}  // namespace tocsin::selftest

int main(int argument_count, char** arguments) {
  const tocsin::Result<bool> has_passed =
      tocsin::selftest::run_program({arguments + 1, arguments + argument_count});
  if (!has_passed) fmt::print(stderr, "tocsin: {}\n", has_passed.error().message);
  return has_passed.value_or(false) ? 0 : 1;
}
