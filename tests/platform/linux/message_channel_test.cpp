#include "platform/message_channel.h"

#include <gtest/gtest.h>

#include "platform/child_process.h"
#include "platform/descriptor_transfer.h"
#include "platform/linux/io/open_file.h"
#include "platform/local_socket.h"
#include "tests/support/result_matchers.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

class MessageChannelTest : public testing::Test {
 protected:
  asio::io_context io_context_;
  std::pair<FileDescriptor, FileDescriptor> sockets_ = require_value(create_socket_pair());
  std::vector<Bytes> received_;
  std::string close_reason_;
  MessageChannel channel_{
      io_context_,
      std::move(sockets_.first),
      {.on_message = [this](ByteView payload) { received_.emplace_back(payload); },
       .on_close = [this](const Error& reason) { close_reason_ = reason.message; }}};
};

TEST_F(MessageChannelTest, preserves_messages_echoed_by_a_child_process) {
  const int socket = sockets_.second.get();
  const ChildProcess child = require_value(
      ChildProcess::spawn({.arguments = {"cat"}, .descriptors = {{0, socket}, {1, socket}}}));
  const std::vector<Bytes> expected = {"a", "", Bytes(3'000'000, 'x'), "b"};
  for (const Bytes& message : expected) channel_.send_message(message);
  ASSERT_TRUE(wait_until(io_context_, [&] { return received_.size() == expected.size(); }));
  EXPECT_EQ(received_, expected);
}

TEST_F(MessageChannelTest, sends_descriptors_in_order_while_the_socket_is_full) {
  channel_.send_message(Bytes(1'000'000, 'x'));
  for (const char* content : {"first", "second"})
    channel_.send_message(
        "", std::make_shared<FileDescriptor>(require_value(create_memory_file(content))));
  Bytes buffer(65536, '\0');
  std::vector<FileDescriptor> descriptors;
  std::size_t received_bytes = 0;
  ASSERT_TRUE(wait_until(io_context_, [&] {
    received_bytes += receive_some_with_descriptors(sockets_.second.get(), buffer, descriptors,
                                                    /*may_block=*/false)
                          .value_or(0);
    return received_bytes == 1'000'000 + 3 * kMessageHeaderBytes;
  }));
  ASSERT_EQ(descriptors.size(), 2);
  EXPECT_EQ(require_value(read_open_file(descriptors[0].get())), "first");
  EXPECT_EQ(require_value(read_open_file(descriptors[1].get())), "second");
}

TEST_F(MessageChannelTest, closes_on_an_oversized_header_after_earlier_messages) {
  require_value(send_message(sockets_.second.get(), "first"));
  require_value(send_all(sockets_.second.get(), "\xff\xff\xff\xff"));
  ASSERT_TRUE(wait_until(io_context_, [&] { return !close_reason_.empty(); }));
  EXPECT_THAT(received_, testing::ElementsAre("first"));
  EXPECT_THAT(close_reason_, testing::HasSubstr("message_bytes=4294967295 exceeds"));
}

TEST(ChildProcess, reports_exit_status_and_exec_failure) {
  EXPECT_EQ(
      require_value(ChildProcess::spawn({.arguments = {"sh", "-c", "exit 7"}})).wait_for_exit(), 7);
  EXPECT_TRUE(has_error(ChildProcess::spawn({.arguments = {"/missing"}}), "No such file"));
}

TEST(ChildProcess, outlives_its_options_when_spawn_does_not_wait_for_exec) {
  ChildProcess child = require_value(
      ChildProcess::spawn({.arguments = {"/bin/sh", "-c", "exit 7"}, .waits_for_exec = false}));
  EXPECT_EQ(child.wait_for_exit(), 7);
  EXPECT_TRUE(has_error(ChildProcess::spawn({.arguments = {"/missing"}, .waits_for_exec = false}),
                        "No such file"));
}

}  // namespace
}  // namespace tocsin
