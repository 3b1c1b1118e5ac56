#include "platform/datagram_batch.h"

#include <cassert>

namespace tocsin {

DatagramReceiver::DatagramReceiver(std::size_t max_datagram_count)
    : buffers_(std::make_unique_for_overwrite<char[]>(max_datagram_count * kReceiveBufferBytes)),
      datagrams_(max_datagram_count) {}

void DatagramSender::add_datagram(const Datagram& datagram) {
  assert(!is_full());
  entries_.push_back({data_.size(), datagram.data.size(), datagram.addresses});
  data_ += datagram.data;
}

bool DatagramSender::is_full() const {
  constexpr std::size_t kFullBatchBytes = 65536;
  return entries_.size() == kMaxDatagramBatchCount || data_.size() >= kFullBatchBytes;
}

}  // namespace tocsin
