#pragma once

#include "agent/agent.h"
#include "agent/control_server.h"
#include "agent/listening_ports.h"

// The requests of the control socket. Each handler either returns an error or leads to exactly one
// call of send_reply. Binary values are hexadecimal strings, and an "id" may be a unique prefix.
namespace tocsin {

using Json = nlohmann::json;
using ControlHandler = Result<>(Agent& agent, const Json& request, const ReplySender& send_reply);

// Dispatches on request["command"].
void handle_control_request(Agent& agent, const Json& request, const ReplySender& send_reply);

ControlHandler handle_status_request;
ControlHandler handle_alert_list_request;
ControlHandler handle_alert_show_request;
ControlHandler handle_alert_submit_request;
ControlHandler handle_directive_request;
ControlHandler handle_filter_list_request;
ControlHandler handle_filter_show_request;
ControlHandler handle_filter_test_request;
ControlHandler handle_filter_disable_request;
ControlHandler handle_filter_enable_request;
ControlHandler handle_fleet_answers_request;
ControlHandler handle_fleet_status_request;
ControlHandler handle_fleet_test_request;
ControlHandler handle_gate_open_request;
ControlHandler handle_issuer_remove_request;
ControlHandler handle_issuer_status_request;
ControlHandler handle_policy_apply_request;
ControlHandler handle_roster_save_request;
ControlHandler handle_token_create_request;
ControlHandler handle_token_list_request;
ControlHandler handle_token_revoke_request;
ControlHandler handle_service_declare_request;
ControlHandler handle_service_describe_request;
ControlHandler handle_service_restart_request;
ControlHandler handle_service_test_request;
// handle_sandbox_request on the running build. It starts again if the build changes meanwhile.
ControlHandler handle_running_build_request;

// Handles "alert_verify" and "service_test", which change nothing and so need only a worker pool.
// The command line calls it with its own pool to test a build that is not running.
[[nodiscard]] Result<> handle_sandbox_request(WorkerPool& pool, const Json& request,
                                              const ReplySender& send_reply);

// An empty name selects the only service.
[[nodiscard]] Result<ProtectedService*> select_service(const Agent& agent, std::string_view name);
// Also fails if the service has no worker pool yet.
[[nodiscard]] Result<ProtectedService*> select_started_service(const Agent& agent,
                                                               std::string_view name);

// Ignores the letter case of `prefix`.
[[nodiscard]] bool has_id_prefix(ByteView id, std::string_view prefix);
// Fails unless match_count is 1. `kind` is "alert" or "filter".
[[nodiscard]] Result<> require_unique_match(std::string_view kind, std::string_view prefix,
                                            std::size_t match_count);

// Decodes request["encoded_alert"].
[[nodiscard]] Result<Alert> read_request_alert(const Json& request);

[[nodiscard]] Json describe_alert(const Alert& alert);
[[nodiscard]] Json describe_block(const BlockEvent& block);
[[nodiscard]] Json describe_check_result(const CheckResult& result);

// Why the service's replicas may miss a true alert, or an empty string.
[[nodiscard]] std::string find_verification_fault(const Agent& agent,
                                                  const ProtectedService& service);
[[nodiscard]] bool can_verify(const Agent& agent, const ProtectedService& service);
// Of the file with the service's latest proven bug, or else of its program. It may be empty.
[[nodiscard]] std::string get_package_version(const ProtectedService& service);
// The keys of a service's status that follow from its verdicts.
[[nodiscard]] Json describe_verdicts(const Agent& agent, const ProtectedService& service);

// The listening ports that belong neither to a service nor to Tocsin. Null if that is unknown.
[[nodiscard]] std::optional<PortSet> list_unprotected_ports(const Agent& agent);
// This host's answer to a peer's fleet status query.
[[nodiscard]] Bytes encode_self_report(const Agent& agent, std::size_t max_bytes,
                                       overlay::ReportDetail detail);
// The conditions of the host itself that need an operator, without those of its lease and links.
[[nodiscard]] std::vector<std::string> list_host_warnings(const Agent& agent);
// The conditions of one service that need an operator.
[[nodiscard]] std::vector<std::string> list_service_warnings(const Agent& agent,
                                                             const ProtectedService& service,
                                                             const GuardServiceStatus& guard);
// Fails unless `site` is empty or in the roster.
[[nodiscard]] Result<> check_site_name(const Roster& roster, const std::string& site);

}  // namespace tocsin
