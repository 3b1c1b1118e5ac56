#include "platform/descriptor_transfer.h"

#include <sys/socket.h>

#include <array>
#include <cassert>
#include <cstring>

#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

using ControlBuffer = std::array<char, CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))>;

tl::unexpected<SocketError> get_socket_error() {
  return tl::make_unexpected(errno == EAGAIN ? SocketError::WouldBlock : SocketError::Failed);
}

}  // namespace

const bool kCanPassDescriptorsByPath = true;

SocketResult<std::size_t> send_some_with_descriptors(int socket, ByteView payload,
                                                     std::span<const int> descriptors) {
  assert(!payload.empty() && descriptors.size() <= kMaxDescriptorsPerMessage);
  iovec data{const_cast<char*>(payload.data()), payload.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  alignas(cmsghdr) ControlBuffer control{};
  if (!descriptors.empty()) {
    message.msg_control = control.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  const ssize_t length = sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
  if (length < 0) return get_socket_error();
  return length;
}

SocketResult<std::size_t> receive_some_with_descriptors(int socket, std::span<char> buffer,
                                                        std::vector<FileDescriptor>& descriptors,
                                                        bool may_block) {
  iovec data{buffer.data(), buffer.size()};
  alignas(cmsghdr) ControlBuffer control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t length = TEMP_FAILURE_RETRY(
      recvmsg(socket, &message, MSG_CMSG_CLOEXEC | (may_block ? 0 : MSG_DONTWAIT)));
  if (length < 0) return get_socket_error();
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header && header->cmsg_type == SCM_RIGHTS) {
    for (std::size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(header) + offset, sizeof(int));
      descriptors.emplace_back(descriptor);
    }
  }
  if ((message.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) == 0) return length;
  errno = EMSGSIZE;
  return get_socket_error();
}

}  // namespace tocsin
