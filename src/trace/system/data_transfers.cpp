#include "trace/system/data_transfers.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

namespace tocsin {
namespace {

bool is_file_mapped(AddressSpace& memory, FileId file_id) {
  return file_id != FileId() &&
         std::ranges::any_of(memory.get_modules().get_mappings(),
                             [&](const MemoryMapping& mapping) {
                               return FileId(mapping.device, mapping.inode) == file_id;
                             });
}

}  // namespace

DataTransfers::DataTransfers(TraceState& state, const Replica& replica,
                             DescriptorTable& descriptors, const Session& session)
    : state_(state), replica_(replica), descriptors_(descriptors) {
  if (descriptors.get_client_protocol() == Protocol::Tcp)
    unread_preamble_bytes_ = replica.get_spec().settings.connection_preamble.size();
  for (const Bytes& message : session) message_ends_.push_back(input_.append(message).size());
  state.trace.has_data_flow = state.options.tracks_input;
}

void DataTransfers::add_segment(Transfer& transfer, Segment buffer, std::uint64_t total_length) {
  transfer.requested_length += buffer.size;
  buffer.size = std::min(buffer.size, total_length - transfer.length);
  transfer.length += buffer.size;
  transfer.segments.push_back(buffer);
}

DataTransfers::Transfer DataTransfers::read_vector(AddressSpace& memory, std::uint64_t address,
                                                   std::uint64_t count, std::uint64_t length) {
  Transfer transfer;
  ShadowedBuffer<sizeof(iovec)> element;
  const auto pin_field = [&](std::size_t offset) {
    return state_.path.pin_value(state_.values.load(element.at(offset), 64));
  };
  for (std::uint64_t index = 0; index < std::min<std::uint64_t>(count, IOV_MAX); ++index) {
    if (!memory.load(address + index * sizeof(iovec), element.at(0), sizeof(iovec))) break;
    add_segment(transfer,
                {pin_field(offsetof(iovec, iov_base)), pin_field(offsetof(iovec, iov_len))},
                length);
  }
  return transfer;
}

std::vector<DataTransfers::Transfer> DataTransfers::list_transfers(AddressSpace& memory,
                                                                   const SystemCall& call,
                                                                   std::uint64_t result) {
  const auto read_message = [&](std::uint64_t header, std::uint64_t length) {
    return read_vector(memory, memory.load_word(header + offsetof(msghdr, msg_iov)),
                       memory.load_word(header + offsetof(msghdr, msg_iovlen)), length);
  };
  const std::uint64_t address = call.arguments[1];
  std::vector<Transfer> transfers;
  switch (get_system_call_signature(call.number).layout) {
    case TransferLayout::Vector:
      return {read_vector(memory, address, call.arguments[2], result)};
    case TransferLayout::Message:
      return {read_message(address, result)};
    case TransferLayout::Messages:
      for (std::uint64_t index = 0; index < result; ++index) {
        const std::uint64_t header = address + index * sizeof(mmsghdr);
        const std::uint32_t length = memory.load_word(header + offsetof(mmsghdr, msg_len));
        transfers.push_back(read_message(header, length));
      }
      return transfers;
    default:
      add_segment(transfers.emplace_back(), {address, call.arguments[2]}, result);
      return transfers;
  }
}

void DataTransfers::complete_transfer(Task& task, const SystemCall& call, std::uint64_t result) {
  const SystemCallSignature& signature = get_system_call_signature(call.number);
  const auto& [peer, file_id, duplicate] = descriptors_.get_entry(task.id, call.arguments[0]);
  if (signature.is_receive && peer == Peer::Unknown) {
    return state_.end_trace(
        TraceEnd::Unsupported,
        fmt::format("cannot inspect descriptor={}, which the service reads", call.arguments[0]));
  }
  AddressSpace& memory = task.get_memory();
  for (Transfer& transfer : list_transfers(memory, call, result)) {
    for (const auto [address, size] : transfer.segments) {
      if (!signature.is_receive) {
        if (peer != Peer::Client) export_range(memory, {address, size}, file_id);
      } else if (peer == Peer::RandomDevice) {
        memory.mark_nondeterministic(address, size);
      } else {
        memory.note_native_write(address, size);
      }
    }
    if (signature.is_receive && peer == Peer::Client) {
      receive_input(memory, std::move(transfer),
                    signature.flags_index == 0 ? 0 : call.arguments[signature.flags_index]);
    }
  }
  if (peer != Peer::Other) return;
  if (signature.is_receive) pin_bytes_of_untraced_programs();
  if (signature.is_receive ? result > 0 : is_file_mapped(memory, file_id))
    pin_exported_bytes(file_id);
}

void DataTransfers::pin_exported_bytes(FileId file_id) {
  if (const auto entry = exported_bytes_by_file_.extract(file_id))
    state_.pin_input_values(entry.mapped());
}

void DataTransfers::pin_bytes_of_untraced_programs() {
  while (state_.has_untraced_program && !exported_bytes_by_file_.empty())
    pin_exported_bytes(exported_bytes_by_file_.begin()->first);
}

void DataTransfers::complete_indirect_read(const Task& task, const SystemCall& call) {
  if (call.number == SYS_wait4 || call.number == SYS_waitid) pin_bytes_of_untraced_programs();
  const bool is_mapping = call.number == SYS_mmap && (call.arguments[3] & MAP_ANONYMOUS) == 0;
  const bool is_sendfile = call.number == SYS_sendfile &&
                           descriptors_.get_entry(task.id, call.arguments[0]).peer != Peer::Client;
  if (!is_mapping && !is_sendfile && call.number != SYS_splice && call.number != SYS_tee &&
      call.number != SYS_copy_file_range) {
    return;
  }
  const std::uint64_t source = is_mapping ? call.arguments[4] : call.arguments[is_sendfile ? 1 : 0];
  pin_exported_bytes(descriptors_.get_entry(task.id, source).file_id);
  pin_bytes_of_untraced_programs();
}

void DataTransfers::export_range(AddressSpace& memory, Segment segment, FileId file_id) {
  for (std::uint64_t offset = 0; offset < segment.size; offset += kPageSize) {
    const std::uint64_t size = std::min(kPageSize, segment.size - offset);
    if (!memory.may_have_shadows(segment.address + offset, size)) continue;
    export_bytes(file_id, state_.load_bytes(memory, segment.address + offset, size));
  }
}

void DataTransfers::export_bytes(FileId file_id, const std::vector<Value>& bytes) {
  for (const Value byte : bytes) {
    if (!byte.is_input_derived()) continue;
    exported_bytes_by_file_[file_id].push_back(byte);
    state_.enforce_limit("expression_count", ++exported_byte_count_,
                         state_.options.max_expression_count);
  }
}

void DataTransfers::skip_preamble(Transfer& transfer, bool is_peek) {
  std::uint64_t remaining_bytes = unread_preamble_bytes_;
  for (auto& [address, size] : transfer.segments) {
    const std::uint64_t skipped_bytes = std::min(size, remaining_bytes);
    address += skipped_bytes;
    size -= skipped_bytes;
    transfer.length -= skipped_bytes;
    transfer.requested_length -= skipped_bytes;
    remaining_bytes -= skipped_bytes;
  }
  if (!is_peek) unread_preamble_bytes_ = remaining_bytes;
}

void DataTransfers::receive_input(AddressSpace& memory, Transfer transfer, std::uint64_t flags) {
  Trace& trace = state_.trace;
  const bool is_peek = (flags & MSG_PEEK) != 0;
  const bool is_stream = replica_.get_spec().protocol == Protocol::Tcp;
  const bool is_end_of_file = transfer.length == 0 && transfer.requested_length > 0;
  skip_preamble(transfer, is_peek);
  if (is_stream && transfer.length == 0 && !is_end_of_file) return;

  trace.reads.push_back({input_offset_, transfer.requested_length, transfer.length, is_peek,
                         trace.conditions.size(), state_.point.get_context().caller});
  std::size_t end_offset = input_offset_;
  for (const Segment segment : transfer.segments) {
    // On a stream, MSG_TRUNC discards the bytes.
    if (!is_stream || (flags & MSG_TRUNC) == 0) label_input(memory, segment, end_offset);
    end_offset += segment.size;
  }
  std::size_t message_count = datagram_count_ + 1;
  if (is_stream) {
    const auto last = std::lower_bound(message_ends_.begin(), message_ends_.end(), end_offset);
    message_count = end_offset == 0 ? 0 : last - message_ends_.begin() + 1;
  } else if (!is_peek && datagram_count_ < message_ends_.size()) {
    end_offset = message_ends_[datagram_count_++];  // The rest of a truncated datagram is lost.
  }
  trace.consumed_message_count =
      std::clamp(message_count, trace.consumed_message_count, message_ends_.size());
  if (!is_peek) input_offset_ = end_offset;
}

void DataTransfers::label_input(AddressSpace& memory, Segment segment, std::size_t input_offset) {
  if (!state_.options.tracks_input) return;
  std::vector<Shadow> shadows;
  for (const Value byte : state_.load_bytes(memory, segment.address, segment.size)) {
    const std::size_t offset = input_offset + shadows.size();
    if (offset >= input_.size() || static_cast<std::uint8_t>(input_[offset]) != byte.bits) {
      return state_.end_trace(
          TraceEnd::Unsupported,
          fmt::format("the service's port received bytes that differ from the session at "
                      "input_offset={}",
                      offset));
    }
    const Shadow shadow = make_shadow(state_.values.make_input_byte(offset, byte.bits).symbol, 0);
    memory.set_shadow(segment.address + shadows.size(), shadow);
    shadows.push_back(shadow);
  }
  state_.copies.record_store(segment.address, shadows, CopyRecorder::Writer::Kernel);
}

}  // namespace tocsin
