#include "platform/local_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>

namespace tocsin {
namespace {

// Creates a socket and applies bind or connect to it.
Result<FileDescriptor> open_local_socket(const Path& path, decltype(&connect) operation,
                                         std::string_view operation_name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string name = path;
  FileDescriptor directory;
  if (name.size() >= sizeof(address.sun_path)) {
    directory.reset(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!directory.is_valid()) return make_system_error("cannot open the directory of {}", name);
    name = fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().native());
  }
  if (name.copy(address.sun_path, sizeof(address.sun_path) - 1) != name.size()) {
    return make_error("socket file name is too long: {}", path.native());
  }
  FileDescriptor result(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!result.is_valid() ||
      operation(result.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("cannot {} {}", operation_name, path.native());
  }
  return result;
}

}  // namespace

Result<std::pair<FileDescriptor, FileDescriptor>> create_socket_pair() {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error("socketpair failed");
  }
  return std::pair(FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1]));
}

Result<FileDescriptor> listen_local_socket(const Path& path, unsigned mode) {
  if (connect_local_socket(path)) return make_error("another process listens on {}", path.native());
  if (std::error_code error; std::filesystem::is_socket(path, error)) unlink(path.c_str());
  TOCSIN_ASSIGN_OR_RETURN(listener, open_local_socket(path, bind, "bind"));
  // Nobody can connect before listen, so there is no interval with the default mode.
  if (chmod(path.c_str(), mode) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on {}", path.native());
  }
  return listener;
}

Result<FileDescriptor> connect_local_socket(const Path& path) {
  return open_local_socket(path, connect, "connect to");
}

Result<bool> has_local_listener(const Path& path) {
  if (faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) != 0 && errno == EACCES)
    return make_system_error("cannot connect to {}", path.native());
  return connect_local_socket(path).has_value();
}

Result<> set_socket_timeout(int descriptor, Duration timeout) {
  const auto microseconds = std::chrono::ceil<std::chrono::microseconds>(timeout).count();
  const timeval value{.tv_sec = microseconds / 1'000'000, .tv_usec = microseconds % 1'000'000};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    if (setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof(value)) != 0) {
      return make_system_error("cannot set socket timeout_us={}", microseconds);
    }
  }
  return {};
}

Result<> send_all(int descriptor, ByteView data) {
  while (!data.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(send(descriptor, data.data(), data.size(), MSG_NOSIGNAL));
    if (count < 0) return make_system_error("send failed");
    data.remove_prefix(count);
  }
  return {};
}

Result<Bytes> receive_exactly(int descriptor, std::size_t length) {
  Bytes data(length, '\0');
  for (std::size_t offset = 0; offset < length;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(recv(descriptor, data.data() + offset, length - offset, 0));
    if (count < 0 && errno == EAGAIN) return make_error("receive timed out");
    if (count < 0) return make_system_error("receive failed");
    if (count == 0) return make_error("connection closed after {} of {} bytes", offset, length);
    offset += count;
  }
  return data;
}

}  // namespace tocsin
