#include "adoption/linux/replica_files.h"

#include <sys/stat.h>

#include "common/text.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

bool is_public(const Path& path) {
  const unsigned mode = read_file_metadata(path).mode;
  return mode == 0 || (mode & S_IROTH) != 0;
}

bool is_public_directory(const Path& directory) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (!is_public(*entry)) return false;
  }
  return !error && is_public(directory);
}

// The paths of a table are read with the agent's user.
void add_public_paths(const Path& path, std::set<std::string>& paths) {
  if (!S_ISDIR(read_file_metadata(path).mode) ? is_public(path) : is_public_directory(path)) {
    paths.insert(path);
    return;
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    if (!entry.is_directory(error) && is_public(entry.path())) paths.insert(entry.path());
  }
}

// The content of these depends on the host's other packages, and must not enter the build ID.
bool is_shared_directory(const Path& directory) {
  return directory.parent_path() == "/usr" || directory == "/usr/lib/x86_64-linux-gnu" ||
         directory == "/usr/lib/systemd";
}

}  // namespace

SessionFiles find_session_files(const std::string& unit_name, const Path& cgroup) {
  SessionFiles files{{"/etc/group", "/etc/hosts", "/etc/passwd"}};
  const auto add_configuration = [&](const Path& name) {
    if (const Path directory = "/etc" / name; is_public_directory(directory))
      files.paths.insert(directory);
  };
  add_configuration(unit_name.substr(0, unit_name.find_first_of("@.")));
  Path server;  // The kernel lists the process that entered the cgroup first before the others.
  for (const std::string& word :
       split_words(read_file(cgroup / "cgroup.procs").value_or(""), "\n")) {
    const int process_id = std::atoi(word.c_str());
    const Path executable = read_task_link(process_id, "exe");
    // With KillMode=process, the supervisor of a formerly wrapped unit may still trace a job.
    if (executable.empty() || executable.filename() == "tocsin-supervisor") continue;
    if (server.empty()) server = executable;
    add_configuration(executable.filename());
    for (const MemoryMapping& mapping : read_memory_mappings(process_id)) {
      if (mapping.path.find("/libpam.so") != std::string::npos)
        files.paths.insert({"/etc/pam.d", "/usr/lib/x86_64-linux-gnu/security"});
    }
    // A package's private directory holds further helpers, which run only on demand.
    if (executable == server || !executable.native().starts_with("/usr/lib")) continue;
    const Path directory = executable.parent_path();
    add_public_paths(is_shared_directory(directory) ? executable : directory, files.paths);
    files.has_helper_programs = true;
  }
  return files;
}

}  // namespace tocsin
