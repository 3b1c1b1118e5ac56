// `tocsin selftest`: tests confinement, and the main job on three temporary agents on loopback.
#include <thread>

#include "agent/control_client.h"
#include "config/local_fleet.h"
#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "platform/private_files.h"
#include "platform/random.h"
#include "platform/windows/network/winsock.h"
#include "sandbox/windows/broker/broker.h"
#include "sandbox/windows/broker/worker_token.h"
#include "sandbox/windows/confinement/self_test.h"
#include "toys/freight/messages.h"

namespace tocsin {
namespace {

using nlohmann::json;

constexpr std::size_t kHostCount = 3;
constexpr std::size_t kVariantCount = 20;
constexpr Duration kTimeout = std::chrono::seconds(60);

bool print_result(std::string_view name, const Result<>& result) {
  fmt::print("{} {}{}\n", result ? "PASS" : "FAIL", name,
             result ? "" : ": " + result.error().message);
  std::fflush(stdout);
  return result.has_value();
}

// Runs in an unprivileged worker.
bool check_worker() {
  const auto broker = std::make_shared<BrokerClient>(get_broker_channel());
  const Result<BrokerSetup> setup = broker->receive_setup();
  if (!setup) return print_result("a worker receives its setup", forward_error(setup));
  bool has_passed =
      print_result("a worker is neither SYSTEM nor an administrator", verify_own_token());
  has_passed &= print_result("it can open neither a key nor a store",
                             verify_files_are_denied(setup->secret_paths));
  const auto checks =
      test_confinement(std::bind_front(make_app_container, broker), setup->staging_directory);
  has_passed &= print_result("a confined probe starts, answers and writes to its own directory",
                             checks.map([](const auto& /*checks*/) {}));
  for (const auto& [resource, failure] : checks.value_or(std::vector<ConfinementCheck>())) {
    has_passed &= print_result("it is denied " + resource,
                               failure.empty() ? Result<>() : make_error("{}", failure));
  }
  return has_passed;
}

// Returns the worker's exit code.
Result<int> run_test_worker(const Path& directory) {
  const Path key_path = directory / "host.key";
  const Path store_path = directory / "store.db";  // It inherits the directory's ACL.
  const Path report_path = directory / "report";
  TOCSIN_RETURN_IF_ERROR(create_private_directory(directory));
  TOCSIN_RETURN_IF_ERROR(PrivateKey::load_or_generate(key_path));
  TOCSIN_RETURN_IF_ERROR(write_file(store_path, "store"));
  TOCSIN_ASSIGN_OR_RETURN(report, open_for_append(report_path, 0600));
  Result<int> exit_code = run_broker({.staging_directory = directory / "replicas",
                                      .secret_paths = {key_path.string(), store_path.string()},
                                      .descriptors = {{1, report.get()}}});
  fmt::print("{}", read_file(report_path).value_or(""));
  return exit_code;
}

bool check_confinement(const Path& directory) {
  const Result<int> exit_code = run_test_worker(directory);
  if (exit_code && (*exit_code == 0 || *exit_code == 1)) return *exit_code == 0;
  return print_result("an unprivileged worker runs", exit_code.and_then([](DWORD code) -> Result<> {
    return make_error("it ended with exit_code={:#x}", code);
  }));
}

class LocalFleet {
 public:
  explicit LocalFleet(Path directory) : directory_(std::move(directory)) {}

  Result<> start_agents() {
    TOCSIN_RETURN_IF_ERROR(write_files());
    for (std::size_t host = 0; host < kHostCount; ++host) {
      const Path config_path = get_host_config_path(directory_, host);
      TOCSIN_ASSIGN_OR_RETURN(log, open_for_append(config_path.parent_path() / "agent.log", 0600));
      TOCSIN_ASSIGN_OR_RETURN(agent, ChildProcess::spawn({{get_sibling_path("tocsin").string(),
                                                           "agent", "-c", config_path.string()},
                                                          {{1, log.get()}, {2, log.get()}}}));
      agents_.push_back(std::move(agent));
    }
    TOCSIN_RETURN_IF_ERROR(
        wait_for_services([](const json& service) { return service.at("serving") == true; }));
    return send_benign_requests();
  }

  Result<> check_replicas() {
    TOCSIN_RETURN_IF_ERROR(wait_for_services([](const json& service) {
      return service.at("can_verify") == true || !service.value("verification_error", "").empty();
    }));
    for (std::size_t host = 0; host < kHostCount; ++host) {
      TOCSIN_ASSIGN_OR_RETURN(status, read_status(host));
      const std::string error = status.at("services").at(0).at("verification_error");
      if (!error.empty()) return make_error("{}", error);
    }
    return {};
  }

  Result<> spread_alert() {
    const TimePoint start_time = get_current_time();
    std::ignore = send_request(0, freight::build_label_trigger().front());
    TOCSIN_RETURN_IF_ERROR(
        wait_for_services([](const json& service) { return service.at("filter_count") == 1; }));
    fmt::print("     the last host took {:.0f} ms\n",
               to_milliseconds(get_current_time() - start_time));
    return wait_for_services(
        [](const json& service) { return service.at("covered_filter_count") == 1; });
  }

  Result<> send_variants() {
    for (std::size_t host = 0; host < kHostCount; ++host) {
      TOCSIN_ASSIGN_OR_RETURN(initial_state, send_request(host, freight::encode_request('I')));
      for (std::size_t index = 0; index < kVariantCount; ++index) {
        const Bytes name = generate_random_bytes(freight::kLabelControlOffset) +
                           freight::encode_address(freight::kMarkerAddress);
        if (const auto reply =
                send_request(host, freight::encode_request('L', freight::encode_field('N', name))))
          return make_error("host-{} answered a variant with reply=\"{}\"", host,
                            escape_bytes(*reply));
      }
      TOCSIN_ASSIGN_OR_RETURN(state, send_request(host, freight::encode_request('I')));
      if (state != initial_state)
        return make_error("a variant restarted the service of host-{}", host);
    }
    return {};
  }

  Result<> send_benign_requests() {
    for (std::size_t host = 0; host < kHostCount; ++host) {
      TOCSIN_ASSIGN_OR_RETURN(
          reply, send_request(
                     host, freight::encode_request(
                               'L', freight::encode_field('N', Bytes(freight::kLabelBytes, 'A')))));
      if (!reply.starts_with("LABEL "))
        return make_error("host-{} sent reply=\"{}\"", host, escape_bytes(reply));
    }
    return {};
  }

 private:
  Result<> write_files() {
    const auto generate_key = [] {
      return PrivateKey::from_seed(generate_random_bytes(32)).value();
    };
    std::vector<LocalHost> hosts;
    for (std::size_t host = 0; host < kHostCount; ++host) {
      TOCSIN_ASSIGN_OR_RETURN(peer_port, find_free_port(Protocol::Tcp));
      TOCSIN_ASSIGN_OR_RETURN(service_port, find_free_port(Protocol::Tcp));
      service_ports_.push_back(service_port);
      const PrivateKey key = generate_key();
      // A JSON string is also a TOML basic string.
      hosts.push_back(
          {{.name = fmt::format("host-{}", host),
            .site = "site",
            .address = {"127.0.0.1", peer_port},
            .public_key = key.get_public_key()},
           key,
           fmt::format("[[service]]\nname = \"freight\"\nlisten = \"127.0.0.1:{}\"\nframing = "
                       "\"length-prefixed\"\ncommand = [{}, \"{{port}}\"]\n",
                       service_port, json(get_sibling_path("toys/freightd.exe").string()).dump())});
    }
    return write_local_fleet(directory_, generate_key(), hosts);
  }

  [[nodiscard]] Result<json> read_status(std::size_t host) const {
    return send_control_request(
        get_host_config_path(directory_, host).parent_path() / "data" / "control.sock",
        {{"command", "status"}});
  }

  Result<> wait_for_services(const std::function<bool(const json&)>& predicate) {
    const TimePoint deadline = get_current_time() + kTimeout;
    for (std::size_t host = 0; host < kHostCount;
         std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
      const Result<json> status = read_status(host);
      if (status && !status->at("services").empty() && predicate(status->at("services").at(0))) {
        ++host;
      } else if (get_current_time() > deadline || agents_[host].wait_for_exit(Duration::zero())) {
        return make_error(
            "host-{}: {}\n{}", host,
            status ? status->at("warnings").dump() : status.error().message,
            read_file(get_host_config_path(directory_, host).replace_filename("agent.log"))
                .value_or(""));
      }
    }
    return {};
  }

  [[nodiscard]] Result<Bytes> send_request(std::size_t host, ByteView request) const {
    TOCSIN_ASSIGN_OR_RETURN(
        socket, connect_tcp({asio::ip::address_v4::loopback(), service_ports_[host]}, kTimeout));
    TOCSIN_RETURN_IF_ERROR(set_socket_timeout(socket.get(), kTimeout));
    TOCSIN_RETURN_IF_ERROR(send_all(socket.get(), request));
    return receive_message(socket.get());
  }

  Path directory_;
  std::vector<std::uint16_t> service_ports_;
  std::vector<ChildProcess> agents_;
};

bool check_main_job(const Path& directory) {
  LocalFleet fleet(directory);
  return print_result("three agents connect, and serve a toy service through their guards",
                      fleet.start_agents()) &&
         print_result("each starts a replica", fleet.check_replicas()) &&
         print_result("an inert trigger at one gives each a saved execution filter",
                      fleet.spread_alert()) &&
         print_result("unseen variants are stopped without harm to the service",
                      fleet.send_variants()) &&
         print_result("benign requests are answered", fleet.send_benign_requests());
}

}  // namespace
}  // namespace tocsin

int main() {
  if (tocsin::get_broker_channel() >= 0) return tocsin::check_worker() ? 0 : 1;
  const tocsin::TemporaryDirectory directory;
  const bool is_confined = tocsin::check_confinement(directory.get_path() / "probe");
  const bool has_passed = tocsin::check_main_job(directory.get_path() / "fleet") && is_confined;
  fmt::print("{}\n", has_passed ? "Tocsin can protect services on this host."
                                : "Tocsin CANNOT protect services on this host.");
  return has_passed ? 0 : 1;
}
