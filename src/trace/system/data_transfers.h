#pragma once

#include <cstdint>
#include <vector>

#include "trace/execution/trace_state.h"
#include "trace/system/descriptor_table.h"
#include "trace/system/system_call_table.h"

namespace tocsin {

// Follows data through descriptors. Bytes from the client's socket, under any descriptor number,
// become input. Input-derived bytes that go anywhere but to the client can come back without their
// shadows, so they are pinned when the service reads from a descriptor that could return them.
class DataTransfers {
 public:
  DataTransfers(TraceState& state, const Replica& replica, DescriptorTable& descriptors,
                const Session& session);

  // Call after a successful system call whose signature has a TransferLayout.
  void complete_transfer(Task& task, const SystemCall& call, std::uint64_t result);
  // Call after any other successful call. It may have mapped or copied a file, or returned the exit
  // status of a program.
  void complete_indirect_read(const Task& task, const SystemCall& call);
  // For the arguments and the environment of an exec.
  void note_exported_bytes(const std::vector<Value>& bytes) { export_bytes({}, bytes); }
  [[nodiscard]] bool has_unread_input() const { return input_offset_ < input_.size(); }
  // An upper bound on what the next read from the client returns.
  [[nodiscard]] std::size_t get_max_read_bytes() const {
    return replica_.get_spec().settings.connection_preamble.size() + input_.size() - input_offset_;
  }

 private:
  using Peer = DescriptorTable::Peer;
  struct Segment {
    std::uint64_t address = 0;
    std::uint64_t size = 0;
  };
  struct Transfer {
    std::vector<Segment> segments;  // Only the bytes that were transferred.
    std::uint64_t requested_length = 0;
    std::uint64_t length = 0;
  };

  std::vector<Transfer> list_transfers(AddressSpace& memory, const SystemCall& call,
                                       std::uint64_t result);
  Transfer read_vector(AddressSpace& memory, std::uint64_t address, std::uint64_t count,
                       std::uint64_t length);
  static void add_segment(Transfer& transfer, Segment buffer, std::uint64_t total_length);
  void export_range(AddressSpace& memory, Segment segment, FileId file_id);
  void export_bytes(FileId file_id, const std::vector<Value>& bytes);
  void pin_exported_bytes(FileId file_id);
  // The results of such a program may depend on any exported byte.
  void pin_bytes_of_untraced_programs();
  void skip_preamble(Transfer& transfer, bool is_peek);
  void receive_input(AddressSpace& memory, Transfer transfer, std::uint64_t flags);
  void label_input(AddressSpace& memory, Segment segment, std::size_t input_offset);

  TraceState& state_;
  const Replica& replica_;
  DescriptorTable& descriptors_;
  Bytes input_;                            // The concatenated session.
  std::vector<std::size_t> message_ends_;  // Offsets into input_.
  std::size_t unread_preamble_bytes_ = 0;
  std::size_t input_offset_ = 0;    // Of the next unread byte.
  std::size_t datagram_count_ = 0;  // Datagrams read so far.
  std::map<FileId, std::vector<Value>> exported_bytes_by_file_;
  std::size_t exported_byte_count_ = 0;
};

}  // namespace tocsin
