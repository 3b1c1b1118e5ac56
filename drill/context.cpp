#include "drill/context.h"

#include <cassert>

namespace tocsin::drill {

void DrillContext::send_session(std::size_t host, Exchanges exchanges, SessionHandler handler,
                                std::string source_address) {
  assert(plan.is_local(host));
  const auto client =
      Client::create(loop.get_io_context(), {.protocol = plan.toy->get_settings().protocol,
                                             .server = plan.placements[host].service_endpoint,
                                             .source_address = std::move(source_address),
                                             .timeout = std::chrono::seconds(20)});
  ++open_session_count;
  client->start_session(std::make_shared<Exchanges>(std::move(exchanges)),
                        [this, handler = std::move(handler)](const SessionResult& result) {
                          --open_session_count;
                          handler(result);
                        });
}

void DrillContext::send_trigger(std::size_t host, Exchanges exchanges, SessionHandler handler,
                                std::optional<std::size_t> source) {
  const bool has_local_source = source && plan.is_local(*source);
  const auto wait_for_effect = [this, handler = std::move(handler)](const SessionResult& result) {
    ++open_session_count;
    loop.schedule_after(plan.toy->get_settings().effect_delay, [this, handler, result] {
      --open_session_count;
      handler(result);
    });
  };
  send_session(host, std::move(exchanges), wait_for_effect,
               has_local_source ? plan.placements[*source].client_address : "127.0.0.254");
}

void DrillContext::wait_for_sessions() {
  while (open_session_count > 0) loop.get_io_context().run_one();
}

std::vector<std::size_t> DrillContext::list_local_agents() const {
  std::vector<std::size_t> hosts = plan.local_hosts;
  std::erase_if(hosts, [this](std::size_t host) { return !get_host(host).runs_agent(); });
  return hosts;
}

scenario::SeededRandom DrillContext::make_random(std::string_view purpose) const {
  return {plan.options.scenario.seed, fmt::format("{} {}", purpose, plan.options.machine_index)};
}

}  // namespace tocsin::drill
