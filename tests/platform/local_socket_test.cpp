#include "platform/local_socket.h"

#include "platform/clock.h"
#include "platform/inet_socket.h"
#include "platform/private_files.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

class LocalSocketTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  Path path_ = directory_.get_path() / "dépôt 東.sock";
};

TEST_F(LocalSocketTest, connects_through_a_private_path_with_spaces_and_non_ascii_characters) {
  const FileDescriptor listener = require_value(listen_local_socket(path_));
  require_value(check_file_is_private(path_));
  const FileDescriptor client = require_value(connect_local_socket(path_));
  ASSERT_TRUE(wait_until_readable(listener.get(), std::chrono::seconds(30)));
  const FileDescriptor server = accept_client(listener.get(), nullptr).value();
  require_value(send_all(client.get(), "request"));
  EXPECT_EQ(require_value(receive_exactly(server.get(), 7)), "request");
  require_value(set_socket_timeout(client.get(), std::chrono::milliseconds(10)));
  EXPECT_EQ(receive_exactly(client.get(), 1).error().message, "receive timed out");
}

TEST_F(LocalSocketTest, replaces_only_a_stale_socket) {
  FileDescriptor listener = require_value(listen_local_socket(path_));
  EXPECT_FALSE(listen_local_socket(path_));
  listener.reset();
  const TimePoint deadline = get_current_time() + std::chrono::seconds(30);
  while (require_value(has_local_listener(path_))) ASSERT_LT(get_current_time(), deadline);
  EXPECT_TRUE(listen_local_socket(path_));

  const Path file_path = directory_.get_path() / "data";
  require_value(write_file(file_path, "content"));
  EXPECT_FALSE(listen_local_socket(file_path));
  EXPECT_EQ(require_value(read_file(file_path)), "content");
}

}  // namespace
}  // namespace tocsin
