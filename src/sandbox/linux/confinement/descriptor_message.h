#pragma once

#include <vector>

#include "platform/linux/io/open_file.h"

// Messages with open files on a Unix stream socket. A payload above 4 KiB travels in a memory file,
// so a message of any size takes little socket buffer and sending never blocks.
namespace tocsin {

inline constexpr std::size_t kMaxDescriptorMessageBytes = std::size_t{512} << 20;
inline constexpr std::size_t kMaxMessageDescriptorCount = 8192;

// Fails if the socket's buffer is full. With fewer than kMaxDescriptorsPerMessage descriptors,
// nothing has been sent then.
[[nodiscard]] Result<> send_descriptor_message(int socket, ByteView payload,
                                               std::vector<int> descriptors = {});
// For a readable socket: whether receive_descriptor_message would return without waiting.
[[nodiscard]] bool has_complete_message(int socket);
// Blocks, and reads nothing past the message.
[[nodiscard]] Result<DescriptorMessage> receive_descriptor_message(int socket);

}  // namespace tocsin
