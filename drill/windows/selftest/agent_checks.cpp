// The checks that need running agents.
#include "drill/windows/selftest/checks.h"
#include "drill/windows/selftest/local_agents.h"
#include "platform/clock.h"
#include "platform/message_framing.h"
#include "platform/private_files.h"
#include "platform/random.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/opaque_replica_spec.h"
#include "toys/freight/messages.h"

namespace tocsin::selftest {
namespace {

using nlohmann::json;

constexpr std::size_t kHostCount = 3;
constexpr std::size_t kVariantCount = 20;

Result<Bytes> send_freight_request(const LocalAgents& agents, std::size_t host, ByteView frame) {
  return agents.send_request(host, frame.substr(kMessageHeaderBytes));
}

Result<Bytes> send_label(const LocalAgents& agents, std::size_t host, const Bytes& name) {
  return send_freight_request(agents, host,
                              freight::encode_request('L', freight::encode_field('N', name)));
}

Result<> send_benign_requests(const LocalAgents& agents) {
  for (std::size_t host = 0; host < kHostCount; ++host) {
    TOCSIN_ASSIGN_OR_RETURN(reply, send_label(agents, host, Bytes(freight::kLabelBytes, 'A')));
    if (!reply.starts_with("LABEL "))
      return make_error("host-{} sent reply=\"{}\"", host, escape_bytes(reply));
  }
  return {};
}

Result<> wait_for_replicas(LocalAgents& agents) {
  std::string error;
  TOCSIN_RETURN_IF_ERROR(agents.wait_for_services([&](const json& service) {
    if (error.empty()) error = service.value("verification_error", "");
    return service.at("can_verify") == true || !error.empty();
  }));
  if (!error.empty()) return make_error("three agents serve, but start no replica: {}", error);
  return {};
}

Result<> send_variants(const LocalAgents& agents, std::size_t host) {
  const Bytes state_request = freight::encode_request('I');
  TOCSIN_ASSIGN_OR_RETURN(initial_state, send_freight_request(agents, host, state_request));
  for (std::size_t index = 0; index < kVariantCount; ++index) {
    const Bytes name = generate_random_bytes(freight::kLabelControlOffset) +
                       freight::encode_address(freight::kMarkerAddress);
    if (const auto reply = send_label(agents, host, name))
      return make_error("host-{} answered a variant with reply=\"{}\"", host, escape_bytes(*reply));
  }
  TOCSIN_ASSIGN_OR_RETURN(state, send_freight_request(agents, host, state_request));
  if (state != initial_state) return make_error("a variant restarted the service of host-{}", host);
  return {};
}

Result<std::string> run_main_job(const Path& directory) {
  LocalAgents agents(directory);
  TOCSIN_RETURN_IF_ERROR(agents.start_agents(kHostCount, "freightd.exe"));
  TOCSIN_RETURN_IF_ERROR(send_benign_requests(agents));
  TOCSIN_RETURN_IF_ERROR(wait_for_replicas(agents));
  const TimePoint start_time = get_current_time();
  std::ignore = send_freight_request(agents, 0, freight::build_label_trigger().front());
  TOCSIN_RETURN_IF_ERROR(agents.wait_for_services(
      [](const json& service) { return service.at("filter_count") == 1; }));
  const Duration delay = get_current_time() - start_time;
  TOCSIN_RETURN_IF_ERROR(agents.wait_for_services(
      [](const json& service) { return service.at("covered_filter_count") == 1; }));
  for (std::size_t host = 0; host < kHostCount; ++host)
    TOCSIN_RETURN_IF_ERROR(send_variants(agents, host));
  TOCSIN_RETURN_IF_ERROR(send_benign_requests(agents));
  return fmt::format("three agents had a filter after {:.0f} ms, and stopped {} variants each",
                     to_milliseconds(delay), kVariantCount);
}

Result<std::string> check_service_account(const LocalAgents& agents) {
  TOCSIN_ASSIGN_OR_RETURN(user_sid, agents.send_request(0, "U"));
  if (user_sid != kLocalServiceSid) return make_error("the service is not LocalService");
  TOCSIN_ASSIGN_OR_RETURN(can_open_key, agents.send_request(0, "O"));
  if (can_open_key != "no") return make_error("the service can open the host's key");
  return "the service has that user, and cannot open the host's key";
}

// The installed library is the control.
Result<std::string> check_uploaded_library(const LocalAgents& agents, const Path& directory) {
  const Path installed_path = directory / "installed.dll";
  TOCSIN_RETURN_IF_ERROR(create_private_directory(directory));
  TOCSIN_RETURN_IF_ERROR(set_tree_security(
      directory,
      fmt::format("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;BA)(A;OICI;FA;;;LS)S:(ML;OICI;NW;;;ME)",
                  get_user_sid())));
  TOCSIN_ASSIGN_OR_RETURN(content, read_file(get_toy_path("selftest-plugin.dll")));
  TOCSIN_RETURN_IF_ERROR(write_file(installed_path, content));
  TOCSIN_ASSIGN_OR_RETURN(is_written, agents.send_request(0, "W"));
  if (is_written != "yes") return make_error("the service cannot write the upload");
  const std::vector<std::string> libraries = select_libraries({directory.string()});
  if (libraries.size() == 1 && Path(libraries.front()).filename() == installed_path.filename())
    return "a scan selects the installed DLL, and not the uploaded one";
  return make_error("a scan selects library_count={} of an installed and an uploaded DLL",
                    libraries.size());
}

Result<std::string> check_graceful_stop(const LocalAgents& agents) {
  TOCSIN_ASSIGN_OR_RETURN(socket, agents.connect_to_service(0));
  TOCSIN_RETURN_IF_ERROR(exchange_messages(socket.get(), "S"));
  TOCSIN_RETURN_IF_ERROR(agents.send_command(0, "service_restart"));
  if (receive_message(socket.get()) != "yes")
    return make_error("the service ended without Ctrl-Break");
  return "the service received Ctrl-Break";
}

}  // namespace

void check_main_job(const ResultLog& log, const Path& directory) {
  log.add_result(Subject::MainJob, run_main_job(directory));
}

void check_live_service(const ResultLog& log, const Path& directory) {
  LocalAgents agents(directory);
  const Path upload_directory = directory / "uploads";
  const Result<> start =
      agents.start_agents(1, "selftest-service.exe",
                          {"KEY_PATH=" + (agents.get_host_directory(0) / "host.key").string(),
                           "UPLOAD_PATH=" + (upload_directory / "uploaded.dll").string()});
  if (!start) {
    for (const Subject subject :
         {Subject::LocalService, Subject::UploadedLibraries, Subject::GracefulStop})
      log.add_result(subject, forward_error(start));
    return;
  }
  for (const auto& [subject, result] :
       {std::pair(Subject::LocalService, check_service_account(agents)),
        {Subject::UploadedLibraries, check_uploaded_library(agents, upload_directory)}}) {
    if (get_user_sid() == kLocalSystemSid) {
      log.add_result(subject, result);
    } else {
      log.add_untried(subject, fmt::format("{}, so {}", kNeedsSystem,
                                           result ? *result : result.error().message));
    }
  }
  log.add_result(Subject::GracefulStop, check_graceful_stop(agents));
}

}  // namespace tocsin::selftest
