#include "conversion/linux/conversion.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "adoption/config_editing.h"
#include "common/text.h"
#include "conversion/linux/conversion_plan.h"
#include "conversion/linux/systemctl.h"
#include "conversion/linux/unit_text.h"
#include "loader/linux/control_group.h"
#include "loader/linux/loader_client.h"
#include "platform/clock.h"
#include "platform/linux/confinement/namespaces.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;
using loader_wire::Request;

constexpr Duration kAttachmentTimeout = std::chrono::seconds(60);

// A conversion is pending while this directory exists. It has the old programs, below /usr/lib
// because a unit's ExecPaths= allows that.
const Path kStateDirectory = "/usr/lib/tocsin-conversion";
const Path kUnitListPath = kStateDirectory / "units-to-start";
// The new files that are not yet in place, under their absolute paths. It exists once the wrapped
// units have stopped.
const Path kStagingDirectory = kStateDirectory / "new-files";
const Path kBackupDirectory = "/var/backups/tocsin-conversion";
// systemd.unit(5): its files take precedence over those of the same name in /etc/systemd/system.
const Path kOverrideDirectory = "/run/systemd/system.control";
// The new package lacks this unit, which identifies a wrapped unit's stop command.
const Path kStopRecordUnit = "tocsin-stop-record@.service";

Result<> create_file(const Path& path, ByteView content, unsigned mode = 0644) {
  filesystem::create_directories(path.parent_path());
  return write_file_atomically(path, content, mode);
}

std::vector<Path> list_regular_files(const Path& directory) {
  std::vector<Path> paths;
  std::error_code ignored_error;  // A missing directory is empty.
  for (const auto& entry : filesystem::recursive_directory_iterator(directory, ignored_error)) {
    if (entry.is_regular_file()) paths.push_back(entry);
  }
  return paths;
}

void remove_file_and_empty_parent(const Path& path) {
  filesystem::remove(path);
  if (path.parent_path().extension() == ".d") rmdir(path.parent_path().c_str());
}

// Attaches an empty cgroup with a loader of its own, because CHECK does not try the firewall.
Result<> probe_kernel() {
  const TemporaryDirectory directory("/run");
  const Path socket_path = directory.get_path() / "loader.sock";
  TOCSIN_ASSIGN_OR_RETURN(cgroup_mount, find_cgroup_mount());
  Request request;
  request.set_action(Request::ATTACH);
  request.mutable_service()->set_name("conversion");
  request.mutable_service()->set_cgroup_directory(cgroup_mount / "tocsin-conversion");
  request.mutable_service()->set_capture_bytes(ServiceConfig().capture_bytes);
  Result<> attached = call_loader(socket_path, request).map([](const LoaderReply&) {});
  request.set_action(Request::DETACH_OTHERS);
  std::ignore = call_loader(socket_path, request);
  // It removes its socket once it has unloaded the kernel programs.
  const TimePoint deadline = get_current_time() + kAttachmentTimeout;
  while (may_have_attachments(socket_path) && get_current_time() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return attached;
}

Result<> save_old_programs() {
  if (filesystem::exists(kStateDirectory)) return {};  // The package may be half unpacked by now.
  const Path temporary_directory = kStateDirectory.native() + ".new";
  filesystem::remove_all(temporary_directory);
  filesystem::create_directory(temporary_directory);
  for (const Path& path :
       {Path("/usr/lib/tocsin/tocsin"), Path("/usr/lib/tocsin/tocsin-supervisor"),
        "/lib/systemd/system" / kStopRecordUnit}) {
    if (filesystem::exists(path)) filesystem::copy(path, temporary_directory);
  }
  filesystem::rename(temporary_directory, kStateDirectory);
  return {};
}

Result<> redirect_wrapped_units(const ConversionPlan& plan) {
  for (const auto& [relative_path, text] : plan.wrapped_files) {
    TOCSIN_RETURN_IF_ERROR(
        create_file(kOverrideDirectory / relative_path, redirect_wrapper(text, kStateDirectory)));
  }
  if (const Result<Bytes> text = read_file(kStateDirectory / kStopRecordUnit))
    TOCSIN_RETURN_IF_ERROR(create_file(kOverrideDirectory / kStopRecordUnit, *text));
  TOCSIN_RETURN_IF_ERROR(run_systemctl({"daemon-reload"}));
  return {};
}

Result<> remove_redirections() {
  for (const Path& path : list_regular_files(kOverrideDirectory)) {
    if (path.filename() == kStopRecordUnit ||
        read_file(path).value_or("").find(kStateDirectory) != std::string::npos) {
      remove_file_and_empty_parent(path);
    }
  }
  TOCSIN_RETURN_IF_ERROR(run_systemctl({"daemon-reload"}));
  return {};
}

UnitNames read_units_to_start() {
  const std::vector<std::string> names = split_words(read_file(kUnitListPath).value_or(""), "\n");
  return {names.begin(), names.end()};
}

// Adds to the list, because an interrupted run or a reboot may have stopped a unit.
Result<> record_units_to_start(const ConversionPlan& plan) {
  UnitNames candidates = plan.unit_names;
  candidates.insert("tocsin.service");
  TOCSIN_ASSIGN_OR_RETURN(names, list_affected_units(candidates));
  // A stopped unit needs its gate too, and its start no longer pulls the agent in.
  if (!plan.unit_names.empty()) names.insert("tocsin.service");
  names.merge(read_units_to_start());
  return write_file_atomically(kUnitListPath, fmt::to_string(fmt::join(names, "\n")));
}

Result<> stop_units_and_stage_files() {
  TOCSIN_ASSIGN_OR_RETURN(plan, plan_conversion());
  TOCSIN_RETURN_IF_ERROR(record_units_to_start(plan));
  // Everything that needs disk space precedes the stop.
  const Path temporary_directory = kStagingDirectory.native() + ".new";
  filesystem::remove_all(temporary_directory);
  filesystem::create_directory(temporary_directory);
  for (const auto& [path, content] : plan.new_contents) {
    TOCSIN_ASSIGN_OR_RETURN(old_content, read_file(path));
    TOCSIN_RETURN_IF_ERROR(create_file(kBackupDirectory / path.relative_path(), old_content, 0600));
    TOCSIN_RETURN_IF_ERROR(create_file(temporary_directory / path.relative_path(), content, 0600));
  }
  if (!plan.unit_names.empty()) {
    // Until now the wrapped units have started the agent at boot.
    TOCSIN_RETURN_IF_ERROR(run_systemctl({"enable", "--no-reload"}, {"tocsin.service"}));
    // It fails for a drop-in file whose unit is gone, and still stops the others.
    std::ignore = run_systemctl({"stop"}, plan.unit_names);
  }
  TOCSIN_RETURN_IF_ERROR(
      run_systemctl({"stop"}, {"tocsin.service", "tocsin-guard.service", "tocsin-loader.service"}));
  filesystem::rename(temporary_directory, kStagingDirectory);
  return sync_file(kStateDirectory);
}

Result<> install_staged_files() {
  for (const Path& staged_path : list_regular_files(kStagingDirectory)) {
    const Path path = "/" / staged_path.lexically_relative(kStagingDirectory);
    TOCSIN_ASSIGN_OR_RETURN(content, read_file(staged_path));
    if (content.empty()) {
      remove_file_and_empty_parent(path);
    } else {
      TOCSIN_RETURN_IF_ERROR(write_config(path, content));
    }
  }
  sync();
  for (const Path& staged_path : list_regular_files(kStagingDirectory))
    filesystem::remove(staged_path);
  return {};
}

// The OpenSSH example's throwaway keys, which the observer opens as the agent's user.
Result<> grant_example_seeds() {
  TOCSIN_ASSIGN_OR_RETURN(user_id, find_user_id("tocsin"));
  for (const Path& path : list_regular_files("/var/lib/tocsin-seeds/openssh")) {
    if (lchown(path.c_str(), user_id, -1) != 0)
      return make_system_error("cannot change the owner of {}", path.native());
  }
  return {};
}

// A unit that started earlier would serve without its gate and its filters.
Result<> start_agent_and_attach_units() {
  TOCSIN_RETURN_IF_ERROR(run_systemctl({"start"}, {"tocsin.service"}));
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(kDefaultConfigPath));
  const TimePoint deadline = get_current_time() + kAttachmentTimeout;
  for (const ServiceConfig& service : config.services) {
    Request request;
    request.set_action(Request::SET_MODE);  // It fails until the service is attached.
    *request.mutable_service() = describe_service(describe_agent(config), service);
    while (service.target.is_set()) {
      const Result<LoaderReply> reply = call_loader(config.loader_socket, request);
      if (reply) break;
      if (get_current_time() > deadline) return forward_error(reply);
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }
  return {};
}

}  // namespace

Result<> prepare_conversion() {
  TOCSIN_ASSIGN_OR_RETURN(plan, plan_conversion());
  if (plan.needs_kernel_path) {
    if (const Result<> probed = probe_kernel(); !probed)
      return make_error("this kernel cannot attach services: {}", probed.error().message);
  }
  if (plan.new_contents.empty()) return {};
  TOCSIN_RETURN_IF_ERROR(save_old_programs());
  TOCSIN_RETURN_IF_ERROR(record_units_to_start(plan));
  TOCSIN_RETURN_IF_ERROR(redirect_wrapped_units(plan));
  for (const std::string& name : plan.unit_names)
    fmt::print("tocsin: {} will stop once, and start without `tocsin exec`\n", name);
  for (const std::string& note : plan.notes) fmt::print("tocsin: {}\n", note);
  fmt::print("tocsin: {} will have the old version of each changed file\n",
             kBackupDirectory.native());
  return {};
}

Result<> cancel_conversion() {
  if (!filesystem::exists(kStateDirectory)) return {};
  TOCSIN_RETURN_IF_ERROR(remove_redirections());
  filesystem::remove_all(kStateDirectory);
  return {};
}

Result<> apply_conversion() {
  if (!filesystem::exists(kStateDirectory)) return {};
  if (!filesystem::exists(kStagingDirectory)) TOCSIN_RETURN_IF_ERROR(stop_units_and_stage_files());
  TOCSIN_RETURN_IF_ERROR(install_staged_files());
  TOCSIN_RETURN_IF_ERROR(remove_redirections());
  Result<> result = grant_example_seeds();
  // The units start even if the agent does not, because one of them may be the operator's login.
  if (UnitNames names = read_units_to_start(); !names.empty()) {
    names.erase("tocsin.service");
    if (const Result<> attached = start_agent_and_attach_units(); !attached) result = attached;
    if (!names.empty()) {
      std::ignore = run_systemctl({"reset-failed"}, names);
      if (const auto started = run_systemctl({"start"}, names); !started)
        result = forward_error(started);
    }
  }
  filesystem::remove_all(kStateDirectory);
  return result;
}

}  // namespace tocsin
