#include "agent/policy/unit_probe.h"

#include "common/template_unit.h"
#include "loader/linux/control_group.h"
#include "loader/linux/loader_client.h"

namespace tocsin {
namespace {

UnitState classify_error(const Error& error) {
  if (is_uninstalled_unit_error(error)) return UnitState::NotInstalled;
  // sd_booted(3): without this directory the host has no systemd, so no unit runs.
  std::error_code ignored_error;
  return std::filesystem::exists("/run/systemd/system", ignored_error) ? UnitState::Unknown
                                                                       : UnitState::Stopped;
}

}  // namespace

std::shared_ptr<void> probe_unit(asio::io_context& io_context, const Config& config,
                                 const std::string& unit, std::function<void(UnitProbe)> handler) {
  loader_wire::Request request;
  request.set_action(loader_wire::Request::CHECK);
  request.mutable_service()->set_name("adoption");
  request.mutable_service()->set_unit(unit);
  return std::make_shared<LoaderCall>(
      io_context, config.loader_socket, request,
      [handler = std::move(handler)](const Result<LoaderReply>& reply) {
        if (!reply) return handler({classify_error(reply.error()), reply.error().message});
        const loader_wire::Response& response = reply->response;
        if (has_cgroup_processes(response.cgroup_directory()) || is_template_unit(response.unit()))
          return handler({UnitState::Running, "", response.unit()});
        handler({UnitState::Stopped, "it does not run"});
      });
}

}  // namespace tocsin
