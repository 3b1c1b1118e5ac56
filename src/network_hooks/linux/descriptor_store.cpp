#include "network_hooks/linux/descriptor_store.h"

#include <linux/netlink.h>

#include "network_hooks/linux/netlink_socket.h"

namespace tocsin {

Result<StoredDescriptor> open_stored_netfilter_socket(const std::shared_ptr<DescriptorStore>& store,
                                                      const std::string& name) {
  FileDescriptor socket = store->take_descriptor(name);
  if (!socket.is_valid()) {
    TOCSIN_ASSIGN_OR_RETURN(new_socket, open_netlink_socket(NETLINK_NETFILTER));
    socket = std::move(new_socket);
    store->add_descriptor(name, socket.get());
  }
  return StoredDescriptor(new FileDescriptor(std::move(socket)),
                          [store, name](const FileDescriptor* descriptor) {
                            store->remove_descriptor(name);
                            delete descriptor;
                          });
}

}  // namespace tocsin
