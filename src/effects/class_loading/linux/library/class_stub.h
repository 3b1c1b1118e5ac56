#pragma once

#include <sys/socket.h>

#include "effects/class_loading/canary_class.h"

// In a replica, stands in for the HTTP server from which a class loader fetches a class.
namespace tocsin::hooks {

// Returns the response to a request for a class file or a JAR file. Its class reports the origin
// "http://HOST" when it is initialised.
[[nodiscard]] std::string answer_class_request(std::string_view request, CanaryClass canary);

// Starts a thread that answers one connection, and returns its loopback address for `socket`.
[[nodiscard]] bool serve_class(int socket, const CanaryClass& canary, sockaddr_storage& address,
                               socklen_t& address_length);

// These remember the latest TCP connection of any thread, for a service that fetches a class
// without a class loader. The origin is empty until there has been one.
void record_host_name(const char* host_name);
void record_connection(const sockaddr* address, socklen_t address_length);
[[nodiscard]] std::string get_latest_origin();

}  // namespace tocsin::hooks
