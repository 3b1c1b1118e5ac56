#include "platform/windows/io/descriptor_pipe.h"

#include <map>
#include <mutex>

#include "platform/child_process.h"
#include "platform/descriptor_transfer.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/network/winsock.h"

namespace tocsin {
namespace {

struct DescriptorRecord {
  int number;
  HANDLE handle;  // Null for a socket.
  WSAPROTOCOL_INFOW socket;
};

std::mutex pipes_mutex;
// The key is the ports of the parent's and of the child's end of the channel.
std::map<std::pair<std::uint16_t, std::uint16_t>, const DescriptorPipe*> pipes_by_channel;

// The child's end.
class DescriptorReceiver {
 public:
  DescriptorReceiver() {
    if (const char* value = std::getenv(kDescriptorPipeVariable)) pipe_ = std::atoi(value);
    SetEnvironmentVariableA(kDescriptorPipeVariable, nullptr);
    receive_records();  // The parent has sent the numbered ones before it resumed this process.
  }

  [[nodiscard]] int find_numbered_descriptor(int number) const {
    const auto entry = numbered_descriptors_.find(number);
    return entry == numbered_descriptors_.end() ? -1 : entry->second;
  }

  void take_descriptors(std::vector<FileDescriptor>& descriptors) {
    receive_records();
    std::ranges::move(other_descriptors_, std::back_inserter(descriptors));
    other_descriptors_.clear();
  }

 private:
  void receive_records() {
    DescriptorRecord record{};
    DWORD available_bytes = 0;
    while (pipe_ >= 0 &&
           PeekNamedPipe(to_handle(pipe_), nullptr, 0, nullptr, &available_bytes, nullptr) &&
           available_bytes >= sizeof(record) && read_exactly(pipe_, &record, sizeof(record))) {
      FileDescriptor descriptor =
          record.handle != nullptr
              ? adopt_handle(record.handle)
              : adopt_socket(WSASocketW(FROM_PROTOCOL_INFO, FROM_PROTOCOL_INFO, FROM_PROTOCOL_INFO,
                                        &record.socket, 0, kSocketCreationFlags));
      if (record.number < 0) {
        other_descriptors_.push_back(std::move(descriptor));
      } else {
        numbered_descriptors_[record.number] = descriptor.release();
      }
    }
  }

  int pipe_ = -1;
  std::map<int, int> numbered_descriptors_;
  std::vector<FileDescriptor> other_descriptors_;
};

DescriptorReceiver& get_receiver() {
  static DescriptorReceiver receiver;
  return receiver;
}

}  // namespace

DescriptorPipe::DescriptorPipe(FileDescriptor pipe, HANDLE process, int channel)
    : pipe_(std::move(pipe)), process_(process) {
  const std::lock_guard lock(pipes_mutex);
  pipes_by_channel[{get_peer_address(channel).port(), get_local_address(channel).port()}] = this;
}

DescriptorPipe::~DescriptorPipe() {
  const std::lock_guard lock(pipes_mutex);
  std::erase_if(pipes_by_channel, [this](const auto& entry) { return entry.second == this; });
}

Result<> DescriptorPipe::send_descriptor(int descriptor, int number) const {
  DescriptorRecord record{.number = number};
  if (get_option(descriptor, SO_TYPE)
          ? WSADuplicateSocketW(descriptor, GetProcessId(process_), &record.socket) != 0
          : !DuplicateHandle(GetCurrentProcess(), to_handle(descriptor), process_, &record.handle,
                             0, FALSE, DUPLICATE_SAME_ACCESS)) {
    return make_win32_error("cannot pass descriptor={} to a child", descriptor);
  }
  return write_all(pipe_.get(), {reinterpret_cast<const char*>(&record), sizeof(record)});
}

int get_inherited_descriptor(int number) { return get_receiver().find_numbered_descriptor(number); }

const bool kCanPassDescriptorsByPath = false;

SocketResult<std::size_t> send_some_with_descriptors(int socket, ByteView payload,
                                                     std::span<const int> descriptors) {
  // The caller repeats a send that would block, which must not repeat its descriptors.
  if (!wait_until_writable(socket, Duration::zero()))
    return tl::make_unexpected(SocketError::WouldBlock);
  const std::lock_guard lock(pipes_mutex);
  const auto entry =
      pipes_by_channel.find({get_local_address(socket).port(), get_peer_address(socket).port()});
  for (const int descriptor : descriptors) {
    if (entry == pipes_by_channel.end() || !entry->second->send_descriptor(descriptor))
      return tl::make_unexpected(SocketError::Failed);
  }
  return send_some(socket, payload);
}

SocketResult<std::size_t> receive_some_with_descriptors(int socket, std::span<char> buffer,
                                                        std::vector<FileDescriptor>& descriptors,
                                                        bool may_block) {
  if (may_block) std::ignore = wait_until_readable(socket, Duration::max());
  const SocketResult<std::size_t> length = receive_some(socket, buffer);
  if (length && socket == get_inherited_descriptor(kChannelDescriptor))
    get_receiver().take_descriptors(descriptors);
  return length;
}

}  // namespace tocsin
