#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/result.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// Keeps duplicates of descriptors outside this process, for its successor. This base class keeps
// none. The names are shared with other versions of the loader. Implementations are thread-safe.
class DescriptorStore {
 public:
  virtual ~DescriptorStore() = default;

  // Returns the one that an earlier process has added, at most once. It stays in the store.
  [[nodiscard]] virtual FileDescriptor take_descriptor(const std::string& /*name*/) { return {}; }
  virtual void add_descriptor(const std::string& /*name*/, int /*descriptor*/) {}
  virtual void remove_descriptor(const std::string& /*name*/) {}
};

// Destruction also removes it from the store. The end of the process does not.
using StoredDescriptor = std::unique_ptr<FileDescriptor, std::function<void(FileDescriptor*)>>;

// Returns the NETLINK_NETFILTER socket of an earlier process, or else a new one of the calling
// thread's network namespace.
[[nodiscard]] Result<StoredDescriptor> open_stored_netfilter_socket(
    const std::shared_ptr<DescriptorStore>& store, const std::string& name);

}  // namespace tocsin
