#include "drill/trickle/socket_trickler.h"

#include <sys/socket.h>

#include <cassert>

#include "sim/hostile/behaviour.h"

namespace tocsin::drill {

// The symbol names are those of the linker's --wrap option.
ssize_t send_directly(int descriptor, const void* data, std::size_t byte_count,
                      int flags) asm("__real_send");
int close_directly(int descriptor) asm("__real_close");
ssize_t intercept_send(int descriptor, const void* data, std::size_t byte_count,
                       int flags) asm("__wrap_send");
int intercept_close(int descriptor) asm("__wrap_close");

namespace {

// The TLS flights, both Hellos and the answer to the peer's Hello.
constexpr std::size_t kAdmissionWriteCount = 3;

SocketTrickler* installed_trickler = nullptr;

}  // namespace

ssize_t intercept_send(int descriptor, const void* data, std::size_t byte_count, int flags) {
  const ByteView bytes(static_cast<const char*>(data), byte_count);
  if (installed_trickler != nullptr && installed_trickler->try_queue_bytes(descriptor, bytes)) {
    return static_cast<ssize_t>(byte_count);
  }
  return send_directly(descriptor, data, byte_count, flags);
}

int intercept_close(int descriptor) {
  if (installed_trickler != nullptr) installed_trickler->remove_socket(descriptor);
  return close_directly(descriptor);
}

SocketTrickler::SocketTrickler(asio::io_context& io_context) : timer_(io_context) {
  assert(installed_trickler == nullptr);
  installed_trickler = this;
}

SocketTrickler::~SocketTrickler() { installed_trickler = nullptr; }

void SocketTrickler::start_trickling() {
  is_trickling_ = true;
  send_next_bytes();
}

bool SocketTrickler::try_queue_bytes(int descriptor, ByteView bytes) {
  Socket& socket = sockets_[descriptor];
  if (++socket.write_count <= kAdmissionWriteCount || !is_trickling_) return false;
  socket.unsent_bytes += bytes;
  return true;
}

// After a failed write the transport's next read fails too, and it closes the socket.
void SocketTrickler::send_next_bytes() {
  for (auto& [descriptor, socket] : sockets_) {
    Bytes& bytes = socket.unsent_bytes;
    if (!bytes.empty() && send_directly(descriptor, bytes.data(), 1, MSG_NOSIGNAL) == 1) {
      bytes.erase(0, 1);
    }
  }
  timer_.expires_after(hostile::kTrickleByteInterval);
  timer_.async_wait([this](std::error_code error) {
    if (!error) send_next_bytes();
  });
}

}  // namespace tocsin::drill
