#include "loader/linux/systemd_descriptor_store.h"

#include <systemd/sd-daemon.h>

#include <cstdlib>

namespace tocsin {

SystemdDescriptorStore::SystemdDescriptorStore() {
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/1, &names);
  for (int index = 0; index < count; ++index) {
    inherited_descriptors_[names[index]] = FileDescriptor(SD_LISTEN_FDS_START + index);
    std::free(names[index]);
  }
  std::free(names);
}

FileDescriptor SystemdDescriptorStore::take_descriptor(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  auto entry = inherited_descriptors_.extract(name);
  return entry ? std::move(entry.mapped()) : FileDescriptor();
}

// Without FDPOLL=0, systemd would close a socket that reports an overflow.
void SystemdDescriptorStore::add_descriptor(const std::string& name, int descriptor) {
  sd_pid_notify_with_fds(0, 0, ("FDSTORE=1\nFDPOLL=0\nFDNAME=" + name).c_str(), &descriptor, 1);
}

void SystemdDescriptorStore::remove_descriptor(const std::string& name) {
  sd_notify(0, ("FDSTOREREMOVE=1\nFDNAME=" + name).c_str());
}

void SystemdDescriptorStore::remove_unused_descriptors() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, descriptor] : inherited_descriptors_) remove_descriptor(name);
  inherited_descriptors_.clear();
}

}  // namespace tocsin
