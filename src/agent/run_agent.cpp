#include "agent/run_agent.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>

#include "agent/agent.h"
#include "agent/control_requests.h"
#include "agent/saved_state.h"
#include "agent/tls_history.h"
#include "config/tls_identities.h"
#include "platform/heap.h"
#include "platform/local_socket.h"
#include "platform/signals.h"
#include "resources/host_resources.h"

namespace tocsin {
namespace {

void wait_for_signal(asio::signal_set& signals, Agent& agent) {
  signals.async_wait([&](std::error_code error, int signal_number) {
    if (error) return;
    if (signal_number != kReloadSignal) return agent.get_context().io_context.stop();
    agent.reload_config([](const Result<>& /*result*/) {});
    wait_for_signal(signals, agent);
  });
}

// Start-up and large reports briefly need several times the agent's usual memory.
void schedule_heap_release(asio::steady_timer& timer) {
  timer.expires_after(std::chrono::seconds(2));
  timer.async_wait([](std::error_code error) {
    if (!error) release_free_heap();
  });
}

}  // namespace

Result<> run_agent(const Config& config) {
  raise_descriptor_limit();
  withhold_priority_privilege();
  configure_compact_heap();
  ignore_write_signals();
  const NonblockingLogger logger;
  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGINT, SIGTERM, kReloadSignal);

  TOCSIN_ASSIGN_OR_RETURN(store, Store::open(config.data_directory));
  if (const auto& report = store->get_damage_report()) spdlog::error("{}", *report);
  TOCSIN_ASSIGN_OR_RETURN(identity, load_host_identity(config));
  keep_damaged_rosters(config);
  TOCSIN_ASSIGN_OR_RETURN(control_listener, listen_local_socket(config.control_socket));

  Config loaded_config = config;
  TOCSIN_RETURN_IF_ERROR(load_tls_identities(loaded_config));
  update_tls_history(loaded_config);
  Agent agent(io_context, std::move(loaded_config), std::move(identity), std::move(store));
  asio::steady_timer heap_timer(io_context);
  schedule_heap_release(heap_timer);
  ControlServer control_server(
      io_context, std::move(control_listener),
      [&](const nlohmann::json& request, const ReplySender& send_reply) {
        handle_control_request(agent, request, [&, send_reply](Result<Json> reply) {
          agent.get_context().events.flush_events();  // The log shows what the reply reports.
          send_reply(std::move(reply));
          schedule_heap_release(heap_timer);
        });
      });
  HostResources::get(io_context).raise_own_priority();
  Result<> startup_result;
  TOCSIN_RETURN_IF_ERROR(agent.start([&](const Result<>& result) {
    startup_result = result;
    if (!result) io_context.stop();
  }));
  wait_for_signal(signals, agent);
  io_context.run();
  return startup_result;
}

}  // namespace tocsin
