#pragma once

#include <map>

#include "drill/event_loop.h"
#include "drill/plan.h"
#include "drill/record.h"
#include "platform/child_process.h"

namespace tocsin::drill {

// How agents identify the vulnerable toy build and its two bugs, in hexadecimal.
struct ServiceIdentity {
  std::string build_id;
  std::vector<std::string> bug_ids;
  std::string windows_build_id;  // These two are empty without Windows hosts.
  std::vector<std::string> windows_bug_ids;
};

// The processes of this machine's hosts: an agent for each honest host, and tocsin-hostile for each
// other one. They end with this object or with the controller. Every `host` parameter must be in
// plan.local_hosts. Functions throw std::runtime_error if a process cannot be started.
class Fleet {
 public:
  // `directory` holds the files of write_fleet_files.
  Fleet(const DrillPlan& plan, Path directory, ServiceIdentity identity);
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;
  ~Fleet();

  // Does nothing if the host is running.
  void start_host(std::size_t host);
  // Sends SIGKILL and waits for the exits.
  void kill_hosts(const std::vector<std::size_t>& hosts);
  // Replaces the host's agent with a hostile peer that has the same key.
  void turn_hostile(std::size_t host);
  // Hostile peers follow the protocol until this call.
  void activate_hostile_peers() { activation_socket_.first.reset(); }
  // Switches a fault of tocsin-disk-faults.so, which is preloaded into the agents that need it.
  void set_preloaded_fault(std::size_t host, std::string_view fault_name, bool is_active) const;

  [[nodiscard]] bool has_marker_run(std::size_t host) const;
  // Returns the IDs of the host's saved filters, in the order of their first save.
  [[nodiscard]] std::vector<std::string> list_saved_filter_ids(std::size_t host) const;
  [[nodiscard]] std::string read_log_tail(std::size_t host) const;

  // Waits until every agent serves and can verify. The error includes the log of one that does not.
  [[nodiscard]] Result<> wait_until_ready(EventLoop& loop);
  // Blocks until the agent replies.
  [[nodiscard]] Result<Json> send_request(std::size_t host, const Json& request) const;

  // Copies the events that the agent has logged since the last call.
  void collect_events(std::size_t host, Record& record);
  // Records a failure for each process that has exited by itself.
  void collect_exits(Record& record);

  [[nodiscard]] Path get_host_directory(std::size_t host) const;
  [[nodiscard]] Path get_data_directory(std::size_t host) const {
    return get_host_directory(host) / "data";
  }
  [[nodiscard]] std::optional<int> get_process_id(std::size_t host) const;

 private:
  struct HostProcess {
    std::optional<ChildProcess> process;
    FileDescriptor wine_channel;
    bool is_hostile = false;
    std::uint64_t event_log_offset = 0;
  };

  [[nodiscard]] std::vector<std::string> build_agent_command(std::size_t host) const;
  [[nodiscard]] std::vector<std::string> build_hostile_command(std::size_t host) const;
  [[nodiscard]] Result<> check_running(std::size_t host);
  [[nodiscard]] Result<> check_ready(std::size_t host) const;

  const DrillPlan& plan_;
  Path directory_;
  ServiceIdentity identity_;
  // Hostile peers read the second end, and activate at its end of stream.
  std::pair<FileDescriptor, FileDescriptor> activation_socket_;
  std::map<std::size_t, HostProcess> hosts_;
};

// Triggers each bug on a temporary one-host fleet, which uses the ports of the first local host.
[[nodiscard]] Result<ServiceIdentity> identify_service(const DrillPlan& plan, EventLoop& loop);

}  // namespace tocsin::drill
