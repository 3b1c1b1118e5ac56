#include "sandbox/linux/confinement/descriptor_message.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"

// A message is a header (payload length and descriptor count, 32 bits each) with the first
// descriptors, the payload if it is small, and one byte for each further batch of descriptors.
namespace tocsin {
namespace {

constexpr std::size_t kHeaderBytes = 8;
constexpr std::size_t kMaxInlinePayloadBytes = 4096;
constexpr Duration kBatchTimeout = std::chrono::milliseconds(100);

Result<> check_limits(std::size_t payload_bytes, std::size_t descriptor_count) {
  if (payload_bytes > kMaxDescriptorMessageBytes || descriptor_count > kMaxMessageDescriptorCount) {
    return make_error("payload_bytes={} exceeds {}, or descriptor_count={} exceeds {}",
                      payload_bytes, kMaxDescriptorMessageBytes, descriptor_count,
                      kMaxMessageDescriptorCount);
  }
  return {};
}

}  // namespace

Result<> send_descriptor_message(int socket, ByteView payload, std::vector<int> descriptors) {
  FileDescriptor payload_file;
  if (payload.size() > kMaxInlinePayloadBytes) {
    TOCSIN_ASSIGN_OR_RETURN(file, create_memory_file(payload));
    payload_file = std::move(file);
    descriptors.push_back(payload_file.get());
  }
  TOCSIN_RETURN_IF_ERROR(check_limits(payload.size(), descriptors.size()));
  Bytes data;
  append_big_endian<std::uint32_t>(data, payload.size());
  append_big_endian<std::uint32_t>(data, descriptors.size());
  if (!payload_file.is_valid()) data += payload;
  std::span<const int> unsent = descriptors;
  do {
    const std::size_t batch_count = std::min(unsent.size(), kMaxDescriptorsPerMessage);
    TOCSIN_RETURN_IF_ERROR(send_with_descriptors(socket, data, unsent.first(batch_count)));
    unsent = unsent.subspan(batch_count);
    data = "+";
  } while (!unsent.empty());
  return {};
}

bool has_complete_message(int socket) {
  std::array<char, kHeaderBytes> header{};
  pollfd hangup{socket, POLLRDHUP, 0};
  int queued_bytes = 0;
  // A header is sent at once, so a part of one is an error.
  if (recv(socket, header.data(), header.size(), MSG_PEEK | MSG_DONTWAIT) != kHeaderBytes ||
      poll(&hangup, 1, 0) != 0 || ioctl(socket, FIONREAD, &queued_bytes) != 0) {
    return true;
  }
  const auto payload_bytes = load_big_endian<std::uint32_t>({header.data(), 4});
  const auto count = load_big_endian<std::uint32_t>({header.data() + 4, 4});
  if (count == 0 || !check_limits(payload_bytes, count)) return true;
  return static_cast<std::size_t>(queued_bytes) >=
         kHeaderBytes + (payload_bytes <= kMaxInlinePayloadBytes ? payload_bytes : 0) +
             (count - 1) / kMaxDescriptorsPerMessage;
}

Result<DescriptorMessage> receive_descriptor_message(int socket) {
  TOCSIN_ASSIGN_OR_RETURN(message, receive_with_descriptors(socket, kHeaderBytes));
  ByteReader header(message.payload);
  TOCSIN_ASSIGN_OR_RETURN(payload_bytes, header.read_big_endian<std::uint32_t>("payload_bytes"));
  TOCSIN_ASSIGN_OR_RETURN(count, header.read_big_endian<std::uint32_t>("descriptor_count"));
  TOCSIN_RETURN_IF_ERROR(check_limits(payload_bytes, count));
  const bool is_inline = payload_bytes <= kMaxInlinePayloadBytes;
  Result<Bytes> payload = receive_exactly(socket, is_inline ? payload_bytes : 0);
  std::vector<FileDescriptor>& descriptors = message.descriptors;
  while (payload && descriptors.size() < count) {
    if (descriptors.empty() || descriptors.size() % kMaxDescriptorsPerMessage != 0)
      return make_error("descriptor_count={} is too large", count);
    std::ignore = wait_until_readable(socket, kBatchTimeout);  // The socket may be non-blocking.
    TOCSIN_ASSIGN_OR_RETURN(batch, receive_with_descriptors(socket, 1));
    if (batch.descriptors.empty()) return make_error("descriptor_count={} is too large", count);
    std::move(batch.descriptors.begin(), batch.descriptors.end(), std::back_inserter(descriptors));
  }
  if (!is_inline) {
    // Only a memory file has seals. Reading another file could block.
    if (descriptors.empty() || fcntl(descriptors.back().get(), F_GET_SEALS) < 0)
      return make_error("payload_bytes={} lacks its file", payload_bytes);
    payload = read_open_file(descriptors.back().get(), 0, payload_bytes);
    descriptors.pop_back();
  }
  if (!payload) return forward_error(payload);
  message.payload = std::move(*payload);
  return message;
}

}  // namespace tocsin
