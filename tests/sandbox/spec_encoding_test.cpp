#include "sandbox/linux/spec/spec_encoding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "platform/local_socket.h"
#include "sandbox/linux/confinement/descriptor_message.h"
#include "tests/sandbox/fixture_pool.h"

namespace tocsin {
namespace {

TEST(SpecEncodingTest, transfers_more_open_files_than_fit_one_socket_message) {
  ReplicaSpec spec = require_value(make_replica_spec(
      {kFixtureService, "single", "{port}"}, Protocol::Tcp,
      {.backend_stubs = {{{"127.0.0.1", 5432}, "a", "b"}}, .probe_request = "ping"}));
  for (int index = 0; index < 300; ++index) {
    spec.files[fmt::format("/opt/copy-{}", index)] = spec.files.at(kFixtureService);
  }
  spec.files["/opt/large"] = {FileRole::Configuration, false, nullptr, Bytes(4 << 20, 'x')};
  const auto [sender, receiver] = require_value(create_socket_pair());
  require_value(send_replica_spec(sender.get(), spec));
  require_value(send_all(sender.get(), "next"));

  const ReplicaSpec received = require_value(receive_replica_spec(receiver.get()));
  EXPECT_EQ(receive_exactly(receiver.get(), 4), "next");
  EXPECT_EQ(received.settings, spec.settings);
  EXPECT_THAT(FixturePool(received).run_command("read /opt/copy-299"), testing::HasSubstr("ELF"));
}

TEST(SpecEncodingTest, rejects_an_oversized_message_before_allocating) {
  const auto [sender, receiver] = require_value(create_socket_pair());
  require_value(send_all(sender.get(), Bytes(8, '\xff')));
  EXPECT_TRUE(has_error(receive_descriptor_message(receiver.get()), "payload_bytes=4294967295"));
}

RC_GTEST_PROP(SpecEncodingTest, accepts_only_paths_that_stay_inside_the_root, ()) {
  const auto components =
      *rc::gen::resize(5, rc::gen::container<std::vector<std::string>>(
                              rc::gen::element<std::string>("/name", "/..", "/link", "/.")));
  std::string path = "/opt";
  for (const std::string& component : components) path += component;
  const ReplicaSpec spec{.files = {{path, {}}}, .symlinks = {{"/opt/link", "/"}}};
  std::vector<int> descriptors;
  const bool is_safe = path.find('.') == std::string::npos && !path.starts_with("/opt/link");
  RC_ASSERT(decode_replica_spec(encode_replica_spec(spec, descriptors), {}).has_value() == is_safe);
}

}  // namespace
}  // namespace tocsin
