#pragma once

#include <sys/socket.h>

#include "effects/runtime_hooks/hook_message.h"

// Checks each lookup and definition of a class in a JVM. JNI's RegisterNatives binds the native
// methods behind Class.forName, ClassLoader.loadClass and ClassLoader.defineClass to hooks, which
// call the JDK's own implementation. No bytecode changes, so compiled code stays valid.
namespace tocsin::hooks {

// The calling thread must belong to the JVM and run native code.
[[nodiscard]] InstallResult install_jvm_hooks();

// For a replica: whether a class loader of the service runs on the calling thread.
[[nodiscard]] bool is_fetching_class();
// If so, returns the address of a stub that serves the class; see class_stub.h.
[[nodiscard]] bool start_class_stub(int socket, sockaddr_storage& address,
                                    socklen_t& address_length);

}  // namespace tocsin::hooks
