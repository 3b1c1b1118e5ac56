#pragma once

#include <map>
#include <mutex>

#include "network_hooks/linux/descriptor_store.h"

namespace tocsin {

// The store of FileDescriptorStoreMax= in systemd.service(5). It lasts through a crash or a restart
// of the unit, and ends at a stop. Without such a unit it keeps nothing.
class SystemdDescriptorStore final : public DescriptorStore {
 public:
  // Call it before the process has a second thread, because it changes the environment.
  SystemdDescriptorStore();

  [[nodiscard]] FileDescriptor take_descriptor(const std::string& name) override;
  void add_descriptor(const std::string& name, int descriptor) override;
  void remove_descriptor(const std::string& name) override;
  // Removes the earlier process's descriptors that take_descriptor has not returned.
  void remove_unused_descriptors();

 private:
  std::mutex mutex_;
  std::map<std::string, FileDescriptor> inherited_descriptors_;
};

}  // namespace tocsin
