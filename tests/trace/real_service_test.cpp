// Ordinary requests to Debian's unmodified servers.

#include <gmock/gmock.h>

#include "tests/trace/traced_service.h"

namespace tocsin {
namespace {

TEST(RealService, traces_redis_commands) {
  const Trace trace = TracedService({"/usr/bin/redis-server", "--port", "{port}", "--save", ""})
                          .trace_session({"SET crate apples\r\n", "GET crate\r\n"});
  EXPECT_EQ(trace.end, TraceEnd::Completed) << trace.end_description;
  EXPECT_THAT(trace.replies, testing::ElementsAre("+OK\r\n", "$6\r\napples\r\n"));
  EXPECT_TRUE(is_on_path(trace, "SET crate acorns\r\nGET crate\r\n"));
  EXPECT_FALSE(is_on_path(trace, "SET crate apples\r\nDEL crate\r\n"));
  EXPECT_FALSE(trace.corrupting_write);
}

TEST(RealService, traces_an_nginx_request) {
  TracedService service({"/usr/sbin/nginx", "-e", "stderr", "-c", NGINX_CONFIGURATION},
                        Protocol::Tcp, {.files = {NGINX_CONFIGURATION}});
  const Trace trace = service.trace_session({"GET /a%20b HTTP/1.1\r\nHost: depot\r\n\r\n"});
  EXPECT_EQ(trace.end, TraceEnd::Completed) << trace.end_description;
  EXPECT_THAT(trace.replies.at(0), testing::EndsWith("\r\n\r\n/a b\n"));
  EXPECT_TRUE(is_on_path(trace, "GET /x%20y HTTP/1.1\r\nHost: depot\r\n\r\n"));
  EXPECT_FALSE(is_on_path(trace, "PUT /a%20b HTTP/1.1\r\nHost: depot\r\n\r\n"));
  EXPECT_FALSE(trace.corrupting_write);
}

}  // namespace
}  // namespace tocsin
