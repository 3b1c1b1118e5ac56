#include "platform/datagram_batch.h"

#include <gmock/gmock.h>

#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

FileDescriptor open_loopback_socket() {
  return open_listener(Protocol::Udp, {asio::ip::address_v4::loopback(), 0}).value();
}

TEST(DatagramBatchTest, drops_only_the_datagrams_that_the_kernel_rejects) {
  const FileDescriptor source = open_loopback_socket();
  const FileDescriptor destination = open_loopback_socket();
  const Bytes oversized(65536, 'x');
  const DatagramAddresses valid{get_local_address(destination.get())};
  const DatagramAddresses without_port{{asio::ip::address_v4::loopback(), 0}};
  DatagramSender sender;
  for (const Datagram& datagram : std::vector<Datagram>{{"a", without_port},
                                                        {"bb", valid},
                                                        {"c", without_port},
                                                        {"", valid},
                                                        {"d", valid},
                                                        {oversized, valid}}) {
    sender.add_datagram(datagram);
  }
  EXPECT_TRUE(sender.is_full());
  const DatagramSender::Totals totals = sender.send_datagrams(source.get());
  EXPECT_EQ(totals.sent_bytes, 3U);
  EXPECT_EQ(totals.dropped_count, 3U);
  EXPECT_FALSE(sender.is_full());

  DatagramReceiver receiver;
  std::vector<Bytes> received;
  EXPECT_TRUE(wait_until([&] {
    for (const Datagram& datagram : receiver.receive_datagrams(destination.get())) {
      EXPECT_EQ(datagram.addresses.peer, get_local_address(source.get()));
      received.emplace_back(datagram.data);
    }
    return received.size() >= 3;
  }));
  EXPECT_THAT(received, testing::ElementsAre("bb", "", "d"));
}

}  // namespace
}  // namespace tocsin
