#include "loader/linux/request_handler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "alert/alert.h"
#include "common/template_unit.h"
#include "loader/linux/control_group.h"
#include "loader/linux/crash_restart.h"
#include "loader/linux/systemd_client.h"
#include "loader/linux/unit_location.h"

namespace tocsin {
namespace {

using loader_wire::Attachment;
using loader_wire::Request;
using loader_wire::Service;

bool is_owner(UserIdentity client, const Attachment& record) {
  return client.user_id == 0 || client.user_id == record.user_id();
}

bool is_at_or_below(const Path& path, const Path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

Result<> check_cgroup(const Path& directory, const Path& cgroup_root) {
  const std::string text = escape_bytes(directory.native());
  if (directory != directory.lexically_normal() || !directory.has_filename() ||
      directory.native().find('\0') != std::string::npos || directory == cgroup_root ||
      !is_at_or_below(directory, cgroup_root)) {
    return make_error("cgroup=\"{}\" is not a cgroup v2 directory below {}", text,
                      cgroup_root.native());
  }
  // A process outside the root of its cgroup namespace has no path, and is in no such cgroup.
  if (const Result<Path> own_cgroup = find_own_cgroup();
      own_cgroup && is_at_or_below(*own_cgroup, directory))
    return make_error("cgroup=\"{}\" contains the loader itself", text);
  return {};
}

Result<Attachment> resolve_service(const Service& service, UserIdentity client,
                                   const Path& cgroup_root) {
  TOCSIN_RETURN_IF_ERROR(validate_service_name(service.name()));
  if (service.unit().empty() == service.cgroup_directory().empty())
    return make_error("service={} needs either a unit or a cgroup", service.name());
  Attachment record;
  *record.mutable_service() = service;
  record.set_has_current_mode(true);
  record.set_user_id(client.user_id);
  record.set_group_id(client.group_id);
  record.set_cgroup_directory(service.cgroup_directory());
  if (!service.unit().empty()) TOCSIN_RETURN_IF_ERROR(locate_attachment(service.unit(), record));
  if (record.unit().ends_with(".socket"))
    return make_error("unit={} is a socket; name the service that it starts", record.unit());
  // A closed gate would hold the very messages that open it.
  if (record.unit() == "tocsin.service" || record.unit() == "tocsin-guard.service")
    return make_error("unit={} is Tocsin itself", record.unit());
  TOCSIN_RETURN_IF_ERROR(check_cgroup(record.cgroup_directory(), cgroup_root));
  return record;
}

// An attached service needs no grant, so that it survives a mistake in the configuration file.
Result<Attachment> authorise_service(const Grants& grants, UserIdentity client,
                                     const Service& service, const Attachment* previous,
                                     const Path& cgroup_root) {
  const auto encode_granted_fields = [](Service fields) {
    fields.clear_is_enforced();
    fields.clear_capture_bytes();
    fields.clear_config_path();
    return fields.SerializeAsString();
  };
  if (previous == nullptr || !is_owner(client, *previous) ||
      encode_granted_fields(previous->service()) != encode_granted_fields(service)) {
    TOCSIN_RETURN_IF_ERROR(grants.check_service(client.user_id, service));
  }
  return resolve_service(service, client, cgroup_root);
}

Result<LoaderReply> check_service(AttachmentTable& table, const Attachment& record) {
  TOCSIN_RETURN_IF_ERROR(table.load_hooks());
  LoaderReply reply;
  reply.response.set_unit(record.unit());
  reply.response.set_is_activated(!record.activated_ports().empty());
  reply.response.set_cgroup_directory(record.cgroup_directory());
  return reply;
}

Result<> restart_service(const Attachment& record, bool is_forced) {
  if (!has_cgroup_processes(record.cgroup_directory()))
    return make_error("service={} is not running", record.service().name());
  if (is_forced) TOCSIN_RETURN_IF_ERROR(kill_cgroup(record.cgroup_directory()));
  if (record.unit().empty() || is_template_unit(record.unit())) return {};
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  return systemd.restart_unit(record.unit());
}

// A change between an alias, the unit's name and its cgroup is no change of the target.
bool is_target(const Service& service, const Attachment& record) {
  if (service.unit().empty()) return service.cgroup_directory() == record.cgroup_directory();
  if (service.unit() == record.unit() || service.unit() == record.service().unit()) return true;
  Attachment located;
  if (!locate_attachment(service.unit(), located)) return service.name() == record.service().name();
  return located.unit() == record.unit() || located.cgroup_directory() == record.cgroup_directory();
}

bool is_retained(const Request& request, const Attachment& record) {
  const auto is_unchanged = [&](const Service& service) {
    return service.unit() == record.service().unit() &&
           service.cgroup_directory() == record.service().cgroup_directory();
  };
  // The first search asks systemd nothing.
  return std::ranges::any_of(request.retained_services(), is_unchanged) ||
         std::ranges::any_of(request.retained_services(),
                             [&](const Service& service) { return is_target(service, record); });
}

bool is_same_agent(const Grants& grants, UserIdentity client, const Service& agent,
                   const Attachment& record) {
  const Service& service = record.service();
  // Root may have run the agent of the client's own file.
  if (!is_owner(client, record))
    return grants.has_config_path(client.user_id, service.config_path());
  return service.instance() == agent.instance() ||
         (!agent.config_path().empty() && service.config_path() == agent.config_path());
}

LoaderReply detach_other_services(AttachmentTable& table, const Grants& grants, UserIdentity client,
                                  const Request& request) {
  LoaderReply reply;
  for (const auto& [service_id, record] : AttachmentRecords(table.get_records())) {
    if (record.service().is_launched() ||
        !is_same_agent(grants, client, request.service(), record) || is_retained(request, record))
      continue;
    if (const Result<> result = table.detach_service(service_id); !result) {
      spdlog::error("service={}: {}", record.service().name(), result.error().message);
      reply.response.set_is_pending(true);
    }
  }
  return reply;
}

Result<> detach_unit(AttachmentTable& table, UserIdentity client, const Service& service) {
  if (client.user_id != 0 || service.unit().empty())
    return make_error("only root can detach another agent's unit, and must name it");
  for (const auto& [service_id, record] : AttachmentRecords(table.get_records())) {
    if (!is_target(service, record)) continue;
    TOCSIN_RETURN_IF_ERROR(table.check_unused(service_id));
    TOCSIN_RETURN_IF_ERROR(table.detach_service(service_id));
  }
  return {};
}

LoaderReply make_channel_reply(FileDescriptor channel) { return {{}, std::move(channel)}; }
LoaderReply make_empty_reply() { return {}; }

}  // namespace

Result<LoaderReply> handle_loader_request(AttachmentTable& table, const Grants& grants,
                                          UserIdentity client, const Request& request,
                                          int network_namespace,
                                          const std::weak_ptr<void>& connection_token) {
  const Service& service = request.service();
  if (request.action() == Request::DETACH_OTHERS) {
    grants.record_policy_version(client.user_id);
    return detach_other_services(table, grants, client, request);
  }
  if (request.action() == Request::DETACH_UNIT)
    return detach_unit(table, client, service).map(make_empty_reply);
  const std::optional<ServiceId> service_id = table.find_service(service);
  const Attachment* const attached = service_id ? &table.get_records().at(*service_id) : nullptr;

  if (request.action() == Request::CHECK && service.is_launched())
    return table.load_hooks().map(make_empty_reply);  // Its cgroup does not exist yet.
  if (request.action() == Request::CHECK || request.action() == Request::ATTACH) {
    TOCSIN_ASSIGN_OR_RETURN(
        record, authorise_service(grants, client, service, attached, table.get_cgroup_root()));
    if (request.action() == Request::CHECK) return check_service(table, record);
    TOCSIN_ASSIGN_OR_RETURN(
        reply,
        table.attach_service(record, network_namespace, connection_token).map(make_channel_reply));
    reply.response.set_cgroup_directory(record.cgroup_directory());
    return reply;
  }

  if (!service_id) return make_error("service={} is not attached", escape_bytes(service.name()));
  if (!is_owner(client, *attached))
    return make_error("service={} belongs to user_id={}", service.name(), attached->user_id());
  switch (request.action()) {
    case Request::CONNECT_OBSERVER:
      return table.open_observer_channel(*service_id).map(make_channel_reply);
    case Request::SET_MODE:
      return table.set_mode(*service_id, service.is_enforced()).map(make_empty_reply);
    case Request::RESET_START_COUNT:
      return SystemdClient::connect()
          .and_then(
              [&](SystemdClient systemd) { return systemd.reset_start_count(attached->unit()); })
          .map(make_empty_reply);
    case Request::RESTART_AFTER_CRASH:
      return restart_after_crash(attached->unit(), table.read_server(*service_id))
          .map([](bool is_pending) {
            LoaderReply reply;
            reply.response.set_is_pending(is_pending);
            return reply;
          });
    case Request::RESTART:
    case Request::KILL_AND_RESTART:
      return restart_service(*attached, request.action() == Request::KILL_AND_RESTART)
          .map(make_empty_reply);
    default:
      return make_error("the loader does not know action={}", static_cast<int>(request.action()));
  }
}

}  // namespace tocsin
