#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "guard/proxy/listener.h"
#include "guard/service_context.h"

namespace tocsin {

// The services of the guard process, and the division of its descriptors among them.
class ServiceTable {
 public:
  ServiceTable(EventLoop& loop, AgentChannel& agent, OomScore oom_score);

  // On an error the previous services stay as they were. A port that cannot be opened is an error
  // only if is_reload; otherwise it is retried, so that the other services start.
  [[nodiscard]] Result<> apply_configuration(const std::vector<GuardServiceSettings>& configuration,
                                             bool is_reload);

  [[nodiscard]] ServiceContext* find_service(const std::string& name);
  void visit_services(const std::function<void(ServiceContext&)>& visitor);
  [[nodiscard]] MemoryBudget& get_memory_budget() { return memory_budget_; }

 private:
  // One listener of a service.
  struct Port {
    Port(ServiceContext& service, std::size_t listener_index,
         std::function<void()> on_error_change);
    // After an error, sets `error` and retries.
    void adopt_socket(Result<FileDescriptor> socket);

    ListenerSettings settings;
    std::unique_ptr<Listener> listener;
    std::string error;
    std::function<void()> report_error_change;
    EventLoop::Timer retry_timer;
  };

  struct Service {
    Service(const GuardResources& resources, const GuardServiceSettings& settings)
        : context(resources, settings) {}
    // For each listener of `settings`, the port whose sessions it takes over, or null.
    [[nodiscard]] std::vector<Port*> match_ports(const GuardServiceSettings& settings) const;
    void apply_settings(const GuardServiceSettings& settings);
    void update_listen_error();

    ServiceContext context;
    std::vector<std::unique_ptr<Port>> ports;
    std::unique_ptr<KernelPath> kernel_path;
  };

  using SettingsByName = std::map<std::string, GuardServiceSettings>;
  // The key is a service name and a listener index.
  using SocketsByName = std::map<std::pair<std::string, std::size_t>, Result<FileDescriptor>>;

  [[nodiscard]] std::vector<Port*> close_conflicting_sockets(const SettingsByName& target);
  [[nodiscard]] SocketsByName open_new_sockets(const SettingsByName& target);
  [[nodiscard]] std::size_t compute_session_limit(const ServiceContext& service) const;

  std::unique_ptr<char[]> transfer_buffer_;
  SplicePipe splice_pipe_;
  WorkerThreads workers_;
  MemoryBudget memory_budget_;
  GuardResources resources_;
  std::size_t descriptor_limit_;
  std::map<std::string, Service> services_;
};

}  // namespace tocsin
