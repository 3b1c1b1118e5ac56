#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "conversion/linux/config_text.h"
#include "conversion/linux/unit_text.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

const std::string kDropIn = R"([Unit]
Wants=tocsin.service
After=tocsin.service
Wants=tocsin-stop-record@%N.service

[Service]
ExecStart=
ExecStart=-/usr/bin/tocsin exec --service store -- \
  /opt/store 'a  b' -- c
PIDFile=
# In place of Type=forking.
Type=notify
Environment="TOCSIN_PID_FILE=/run/store.pid"
ExecStopPost=-+/bin/rm -f "/run/store.pid"
ExecStop=-/usr/lib/tocsin/tocsin-supervisor --flush-signals
)";
const std::string kOwnCommand = "-/opt/store 'a b' -- c";

const std::string kConfig = R"(supervisor_socket_directory = "s"
# The store.
[[service]]
name = "store"  # Everywhere.
mode = "observe"
listen = "[::]:445"
service_port = 445
client_address = "transparent"
[[service.listener]]
listen = "[::]:139"
service_port = 139
backend_port = 61139
[service.replica]
files = ["/etc/store"]
)";

std::string convert_store(const std::string& text, const std::string& unit_name = "store.service") {
  const Result<ConvertedConfig> result = convert_config(text, {{"store", unit_name}});
  return result ? result->text : "error: " + result.error().message;
}

TEST(UnitText, removes_a_generated_drop_in_file) {
  EXPECT_EQ(find_wrapper_call(kDropIn).value_or(WrapperCall()).service_name, "store");
  EXPECT_EQ(remove_wrapper(kDropIn, true, kOwnCommand), "");
}

TEST(UnitText, keeps_the_settings_that_an_operator_has_added) {
  const std::string addition = "# Busy.\nLimitNOFILE=9\nEnvironment=TOCSIN_KILL_MODE=mixed A=1\n";
  EXPECT_EQ(remove_wrapper(kDropIn + addition, true, kOwnCommand),
            "[Unit]\n\n[Service]\n# Busy.\nLimitNOFILE=9\nEnvironment=A=1\n");
}

TEST(UnitText, keeps_a_command_that_differs_from_that_of_the_unit) {
  EXPECT_EQ(remove_wrapper(kDropIn, true, "/opt/store"),
            "[Unit]\n\n[Service]\nExecStart=\nExecStart=-/opt/store 'a  b' -- c\n");
}

TEST(UnitText, keeps_the_type_of_a_unit_file_unless_its_service_forks) {
  const std::string text =
      "[Unit]\nAfter=network.target tocsin.service\n[Service]\nType=notify\n"
      "ExecStart=tocsin exec -c /etc/t.toml --service=store -- /opt/store\n";
  const std::string head = "[Unit]\nAfter=network.target\n[Service]\n";
  EXPECT_EQ(remove_wrapper(text, false, ""), head + "Type=notify\nExecStart=/opt/store\n");
  EXPECT_EQ(remove_wrapper(text + "Environment=TOCSIN_HIDE_NOTIFY_SOCKET=1", false, ""),
            head + "Type=forking\nExecStart=/opt/store\n");
}

TEST(UnitText, ignores_a_wrapper_in_a_comment) {
  EXPECT_FALSE(find_wrapper_call("#ExecStart=/usr/bin/tocsin exec --service a -- /bin/a\n"));
}

TEST(ConfigText, replaces_the_keys_of_the_proxy_and_keeps_comments) {
  const std::string text = convert_store(kConfig);
  EXPECT_EQ(text, R"(# The store.
[[service]]
name = "store"  # Everywhere.
unit = "store.service"
mode = "observe"
listen = "[::]:445"
[[service.listener]]
listen = "[::]:139"
[service.replica]
files = ["/etc/store"]
)");
  EXPECT_EQ(convert_config(text, {}).value().text, text);
}

TEST(ConfigText, converts_an_inline_table) {
  const std::string text =
      convert_store(R"(service = [{name = "store", listen = "[::]:7", service_port = 7}])");
  EXPECT_THAT(text, testing::AllOf(HasSubstr("store.service"), HasSubstr("[::]:7"),
                                   testing::Not(HasSubstr("service_port"))));
}

TEST(ConfigText, refuses_a_service_whose_clients_would_change) {
  const std::string head = "[[service]]\nname = 'store'\nlisten = '0.0.0.0:80'\n";
  for (const auto& [keys, reason] : std::map<std::string, std::string>{
           {"backend = '127.0.0.1:81'", "set service_port = 80"},
           {"service_port = 81", "set service_port = 80"},
           {"service_port = 80\nlistener = [{listen = '[::]:9', backend_port = 8}]", "port=9"},
           {"service_port = 80\nclient_address = 'proxy-v2'", "PROXY header"},
           {"service_port = 80\ntrusted_proxies = ['10.0.0.0/8']", "trusted_proxies"},
           {"service_port = 80\n[[service]]\nname = 'other'", "service=other: no unit"},
           {"command = ['a']", "no such table"}}) {
    EXPECT_THAT(convert_store(head + keys), HasSubstr(reason)) << keys;
  }
}

TEST(ConfigText, moves_nginx_to_the_public_port) {
  const NginxListener listener{{"::", 80}, {"127.0.0.1", 8080}};
  const std::string other_site = "listen 127.0.0.1:81 proxy_protocol;\nport_in_redirect off;\n";
  EXPECT_EQ(convert_nginx_site(other_site, listener), other_site);
  EXPECT_EQ(convert_nginx_site("  listen 127.0.0.1:8080 default_server proxy_protocol;\n"
                               "  real_ip_header proxy_protocol;\n  root /srv;\n",
                               listener),
            "  listen [::]:80 default_server; listen 0.0.0.0:80 default_server;\n  root /srv;\n");
}

TEST(ConversionText, leaves_no_wrapper_after_any_insertion) {
  EXPECT_TRUE(rc::check([](std::size_t offset, const std::string& insertion) {
    const std::string drop_in = std::string(kDropIn).insert(offset % kDropIn.size(), insertion);
    RC_ASSERT(!find_wrapper_call(remove_wrapper(drop_in, true, kOwnCommand)));
    const auto config =
        convert_config(std::string(kConfig).insert(offset % kConfig.size(), insertion),
                       {{"store", "store.service"}});
    if (config) RC_ASSERT(convert_config(config->text, {}).value().text == config->text);
  }));
}

}  // namespace
}  // namespace tocsin
