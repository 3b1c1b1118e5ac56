#pragma once

#include <asio/steady_timer.hpp>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "agent/background_writer.h"
#include "agent/self_report.pb.h"
#include "common/endpoint.h"
#include "platform/files.h"

namespace tocsin {

// A bounded summary of this host's events about bugs, for fleet queries. Unlike the event log, an
// attacker cannot rotate it away. It is saved at once when an exploit reaches a service, and
// otherwise within 5 s. Not thread-safe.
class IncidentHistory {
 public:
  IncidentHistory(asio::io_context& io_context, Path path, BackgroundWriter& writer);
  IncidentHistory(const IncidentHistory&) = delete;
  IncidentHistory& operator=(const IncidentHistory&) = delete;
  ~IncidentHistory();

  // Discards the history of another host, whose backup was restored here. A host keeps its own if
  // only its name or only its key has changed.
  [[nodiscard]] Result<> load_history(const std::string& host_name, ByteView host_key);
  void set_host(const std::string& host_name, ByteView host_key);
  void add_event(const nlohmann::json& event);
  void record_detachment(const std::string& service, Protocol protocol, std::uint16_t port);
  // former_names has the former name of each renamed service. Two services may swap theirs.
  void rename_services(const std::map<std::string, std::string>& former_names);
  // Forgets that exploits reached the host, their sources, crashes without an alert, and detached
  // services.
  void acknowledge_attacks();

  [[nodiscard]] const auto& get_bugs() const { return history_.bugs(); }
  [[nodiscard]] const auto& get_detached_services() const { return history_.detached_services(); }
  [[nodiscard]] const auto& get_unexplained_crashes() const { return history_.crashes(); }
  [[nodiscard]] const auto& get_credential_alert_ids() const {
    return history_.credential_alert_ids();
  }
  // Empty unless the service has crashed without an alert.
  [[nodiscard]] std::string get_unexplained_crash(std::string_view service) const;
  [[nodiscard]] const auto& get_unexplained_execs() const { return history_.unexplained_execs(); }
  // Empty unless the latest `service test` of this build has failed.
  [[nodiscard]] std::string get_test_failure(std::string_view service,
                                             std::string_view build_id) const;

 private:
  void record_test(const nlohmann::json& event);
  void record_crash(const std::string& service, const std::string& reason);
  fleet_wire::BugReport& find_or_add_bug(const std::string& service, const Bytes& filter_id);
  void save_history();

  Path path_;
  BackgroundWriter& writer_;
  fleet_wire::IncidentHistory history_;
  asio::steady_timer save_timer_;
  bool is_save_pending_ = false;
};

}  // namespace tocsin
