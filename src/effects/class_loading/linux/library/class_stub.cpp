#include "effects/class_loading/linux/library/class_stub.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <mutex>

namespace tocsin::hooks {
namespace {

constexpr std::size_t kMaxRequestBytes = std::size_t{64} << 10;

struct Stub {
  int listener = -1;
  CanaryClass canary;
};

void* run_stub(void* argument) {
  const std::unique_ptr<Stub> stub(static_cast<Stub*>(argument));
  const int client = accept4(stub->listener, nullptr, nullptr, SOCK_CLOEXEC);
  close(stub->listener);
  std::string request;
  std::array<char, 1024> buffer{};
  // A TLS client gets the end of its connection.
  for (ssize_t length = 0; request.find("\r\n\r\n") == std::string::npos &&
                           request.size() < kMaxRequestBytes && !request.starts_with('\x16') &&
                           (length = read(client, buffer.data(), buffer.size())) > 0;) {
    request.append(buffer.data(), length);
  }
  const std::string response = answer_class_request(request, stub->canary);
  send(client, response.data(), response.size(), MSG_NOSIGNAL);
  close(client);
  return nullptr;
}

struct Connections {
  std::mutex mutex;
  std::string host_name;
  std::string origin;
};

Connections& get_connections() {
  static auto& connections = *new Connections;  // Threads outlive exit().
  return connections;
}

}  // namespace

std::string answer_class_request(std::string_view request, CanaryClass canary) {
  constexpr std::string_view kHostField = "\r\nHost: ";
  const std::size_t host_offset = request.find(kHostField);
  if (host_offset == std::string_view::npos) return "";
  const std::string_view host = request.substr(host_offset + kHostField.size());
  canary.text = "http://" + std::string(host.substr(0, host.find('\r')));
  const bool is_class = request.substr(0, request.find('\r')).find(".class") != request.npos;
  const std::string body = is_class ? write_canary_class(canary) : write_canary_archive(canary);
  return "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: " + std::to_string(body.size()) +
         "\r\n\r\n" + body;
}

bool serve_class(int socket, const CanaryClass& canary, sockaddr_storage& address,
                 socklen_t& address_length) {
  const auto get_option = [&](int option) {
    int value = 0;
    socklen_t length = sizeof(value);
    getsockopt(socket, SOL_SOCKET, option, &value, &length);
    return value;
  };
  const int family = get_option(SO_DOMAIN);
  if (get_option(SO_TYPE) != SOCK_STREAM || (family != AF_INET && family != AF_INET6)) return false;
  address.ss_family = family;
  if (family == AF_INET) {
    inet_pton(family, "127.0.0.1", &reinterpret_cast<sockaddr_in&>(address).sin_addr);
  } else {
    inet_pton(family, "::ffff:127.0.0.1", &reinterpret_cast<sockaddr_in6&>(address).sin6_addr);
  }
  auto stub = std::make_unique<Stub>(Stub{::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), canary});
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  pthread_t thread{};
  if (bind(stub->listener, generic_address, address_length) != 0 ||
      listen(stub->listener, 1) != 0 ||
      getsockname(stub->listener, generic_address, &address_length) != 0 ||
      pthread_create(&thread, nullptr, run_stub, stub.get()) != 0) {
    close(stub->listener);
    return false;
  }
  std::ignore = stub.release();
  pthread_detach(thread);
  return true;
}

void record_host_name(const char* host_name) {
  const std::lock_guard lock(get_connections().mutex);
  if (host_name != nullptr) get_connections().host_name = host_name;
}

void record_connection(const sockaddr* address, socklen_t address_length) {
  constexpr std::string_view kResolvedAddress = "192.0.2.1";  // Of every name in a replica.
  std::array<char, NI_MAXHOST> text{};
  std::array<char, NI_MAXSERV> port{};
  if (address == nullptr || (address->sa_family != AF_INET && address->sa_family != AF_INET6) ||
      getnameinfo(address, address_length, text.data(), text.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0)
    return;
  std::string_view host = text.data();
  if (host.starts_with("::ffff:")) host.remove_prefix(host.rfind(':') + 1);
  const std::lock_guard lock(get_connections().mutex);
  if (host == kResolvedAddress) host = get_connections().host_name;
  get_connections().origin = "http://" + std::string(host) + ':' + port.data();
}

std::string get_latest_origin() {
  const std::lock_guard lock(get_connections().mutex);
  return get_connections().origin;
}

}  // namespace tocsin::hooks
