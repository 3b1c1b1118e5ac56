#include "tls_hooks/linux/library_probes.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <cstdlib>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/tls_probe.h"
#include "tls_hooks/linux/probe_directory.h"
#include "tls_hooks/linux/probe_sites.h"
#include "tls_hooks/linux/tls_hooks.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

FileDescriptor open_pin(const Path& path) {
  return FileDescriptor(std::max(bpf_obj_get(path.c_str()), -1));
}

Result<FileDescriptor> create_probe(const Path& directory, const Path& file_path,
                                    const ProbeSite& site) {
  const FileDescriptor program = open_pin(
      directory / (site.program == ProbeSite::Program::LoggedSecret ? "export_logged_secret"
                                                                    : "export_expanded_secret"));
  const Result<Bytes> event_type = read_file("/sys/bus/event_source/devices/uprobe/type");
  if (!program.is_valid() || !event_type)
    return make_error("the kernel lacks BPF programs on uprobes (CONFIG_UPROBE_EVENTS)");
  perf_event_attr attributes{};
  attributes.size = sizeof(attributes);
  attributes.type = std::strtoul(event_type->c_str(), nullptr, 10);
  attributes.uprobe_path = reinterpret_cast<std::uintptr_t>(file_path.c_str());
  attributes.probe_offset = site.file_offset;
  // The program runs for all processes and CPUs, although the event names one CPU.
  const FileDescriptor event(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, -1, 0, -1, PERF_FLAG_FD_CLOEXEC)));
  if (!event.is_valid()) return make_system_error("cannot create a uprobe");
  bpf_link_create_opts options{.sz = sizeof(options)};
  options.perf_event.bpf_cookie = std::bit_cast<__u64>(site.cookie);
  const int link = bpf_link_create(program.get(), event.get(), BPF_PERF_EVENT, &options);
  if (link < 0) return make_system_error("cannot attach to hook=uprobe");
  return FileDescriptor(link);
}

// A pin is DIRECTORY/SERVICE_ID/NAME.
Result<> pin_probe(const Path& pin_path, const Path& file_path, const ProbeSite& site) {
  const Path directory = pin_path.parent_path().parent_path();
  const FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0)
    return make_system_error("cannot lock directory={}", directory.string());
  FileDescriptor link;
  std::error_code error;
  for (filesystem::directory_iterator entry(directory, error), end;
       !link.is_valid() && !error && entry != end; entry.increment(error))
    link = open_pin(entry->path() / pin_path.filename());
  if (!link.is_valid()) {
    TOCSIN_ASSIGN_OR_RETURN(new_link, create_probe(directory, file_path, site));
    link = std::move(new_link);
  }
  if (bpf_obj_pin(link.get(), pin_path.c_str()) != 0 && errno != EEXIST)
    return make_system_error("cannot create pin={}", pin_path.string());
  return {};
}

// Adds the paths of the pins to pin_paths.
Result<> probe_module(const Path& service_directory, int descriptor, std::set<Path>& pin_paths) {
  const Path file_path = fmt::format("/proc/self/fd/{}", descriptor);
  // A mapping that is not writable would show the breakpoints of existing probes.
  Result<ElfFile> file = ElfFile::open(file_path, ELF_C_READ_MMAP_PRIVATE);
  if (!file) return {};
  TOCSIN_ASSIGN_OR_RETURN(sites, find_probe_sites(ModuleImage(std::move(*file))));
  const FileMetadata metadata = read_file_metadata(descriptor);
  const char* const allowed_directory = std::getenv(kProbeDirectoryVariable);
  for (const ProbeSite& site : sites) {
    if (allowed_directory != nullptr &&
        !is_within_directory(read_descriptor_path(descriptor), allowed_directory))
      return make_error("it is outside {}={}", kProbeDirectoryVariable, allowed_directory);
    // A file that is overwritten in place keeps its inode.
    const Path pin_path =
        service_directory / fmt::format("{:x}_{:x}_{:x}_{:x}", metadata.device, metadata.inode,
                                        metadata.change_time_ns, site.file_offset);
    TOCSIN_RETURN_IF_ERROR(pin_probe(pin_path, file_path, site));
    pin_paths.insert(pin_path);
  }
  return {};
}

}  // namespace

Result<> LibraryProbes::replace_probes(const CodeFiles& files) const {
  const Path service_directory =
      tls_hooks::get_directory(pin_directory_) / std::to_string(service_id_);
  std::error_code error;
  if (!files.empty()) filesystem::create_directories(service_directory, error);
  std::set<Path> pin_paths;
  Result<> result = make_error(
      "its server has loaded neither OpenSSL nor GnuTLS, and helper programs are not probed");
  for (const auto& [path, file] : files) {
    if (const Result<> probed = probe_module(service_directory, file->get(), pin_paths); !probed)
      result = make_error("cannot probe library={}: {}", path, probed.error().message);
  }
  for (filesystem::directory_iterator entry(service_directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!pin_paths.contains(*entry)) unlink(entry->path().c_str());
  }
  return pin_paths.empty() ? result : tls_hooks::create_secret_table(pin_directory_, service_id_);
}

std::string LibraryProbes::follow_build(const ReplicaSpec& build) {
  const bool uses_tls =
      std::ranges::any_of(list_replica_listeners(build), &PrivateListener::uses_tls);
  // A service with a key may offer STARTTLS.
  const bool has_key = has_private_key(build);
  CodeFiles files;
  for (const auto& [path, file] : build.files) {
    if ((uses_tls || has_key) && file.role == FileRole::Code && file.descriptor)
      files[path] = file.descriptor;
  }
  if (std::exchange(probed_files_, files) != files) result_ = replace_probes(files);
  if (!result_ && !files.empty()) return result_.error().message;
  return build.requires_client_certificate
             ? "it requires a certificate that replays lack, so those alerts are unverifiable too"
             : "";
}

}  // namespace tocsin
