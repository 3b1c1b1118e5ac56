#include "tls_hooks/linux/tls_hooks.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <unistd.h>

#include <memory>

#include "tls_hooks/linux/secret_table.h"
#include "tls_hooks/tls_hooks.skel.h"

namespace tocsin::tls_hooks {
namespace {

constexpr const char* kTableMapName = "tls_secrets";

FileDescriptor open_table_map(const Path& pin_directory) {
  return FileDescriptor(std::max(bpf_obj_get((pin_directory / kTableMapName).c_str()), -1));
}

}  // namespace

Path get_directory(const Path& pin_directory) { return pin_directory / "tls_probes"; }

Result<> load_programs(const Path& pin_directory) {
  const bpf_object_open_opts options{.sz = sizeof(options), .pin_root_path = pin_directory.c_str()};
  const std::unique_ptr<tls_hooks_bpf, decltype(&tls_hooks_bpf__destroy)> skeleton(
      tls_hooks_bpf__open_opts(&options), &tls_hooks_bpf__destroy);
  if (!skeleton || tls_hooks_bpf__load(skeleton.get()) != 0)
    return make_system_error("cannot load a program for hook=uprobe");
  std::error_code error;
  std::filesystem::create_directory(get_directory(pin_directory), error);
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, skeleton->obj) {
    const Path path = get_directory(pin_directory) / bpf_program__name(program);
    unlink(path.c_str());
    if (bpf_obj_pin(bpf_program__fd(program), path.c_str()) != 0)
      return make_system_error("cannot create pin={}", path.string());
  }
  return {};
}

void unload_programs(const Path& pin_directory) {
  std::error_code error;
  std::filesystem::remove_all(get_directory(pin_directory), error);
  std::filesystem::remove(pin_directory / kTableMapName, error);
}

void remove_service(const Path& pin_directory, std::uint32_t service_id) {
  std::error_code error;
  std::filesystem::remove_all(get_directory(pin_directory) / std::to_string(service_id), error);
  // A deletion waits for an RCU grace period, even without an entry.
  if (open_secret_table(pin_directory, service_id).is_valid())
    bpf_map_delete_elem(open_table_map(pin_directory).get(), &service_id);
}

FileDescriptor open_secret_table(const Path& pin_directory, std::uint32_t service_id) {
  std::uint32_t map_id = 0;
  if (bpf_map_lookup_elem(open_table_map(pin_directory).get(), &service_id, &map_id) != 0)
    return {};
  return FileDescriptor(std::max(bpf_map_get_fd_by_id(map_id), -1));
}

Result<> create_secret_table(const Path& pin_directory, std::uint32_t service_id) {
  if (open_secret_table(pin_directory, service_id).is_valid()) return {};
  const bpf_map_create_opts options{.sz = sizeof(options), .map_flags = BPF_F_MMAPABLE};
  const FileDescriptor table(std::max(bpf_map_create(BPF_MAP_TYPE_ARRAY, "tls_table", sizeof(__u32),
                                                     sizeof(SecretTable), 1, &options),
                                      -1));
  const int descriptor = table.get();
  if (!table.is_valid() ||
      bpf_map_update_elem(open_table_map(pin_directory).get(), &service_id, &descriptor, 0) != 0)
    return make_system_error("cannot create the table of session secrets");
  return {};
}

}  // namespace tocsin::tls_hooks
