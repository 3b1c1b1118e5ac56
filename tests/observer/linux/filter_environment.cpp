#include "tests/observer/linux/filter_environment.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "platform/inet_socket.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "platform/local_socket.h"
#include "process_hooks/linux/event_ring.h"

namespace tocsin {

void FilterEnvironment::SetUp() {
  HookEnvironment::SetUp();
  if (IsSkipped() || HasFatalFailure()) return;
  cgroup_directory_ = cgroup_root_ / "service";
  require_value(hooks_->attach_service(kServiceId, cgroup_directory_));
  const Path original = CheckedProcess::get_build_path("o3");
  std::filesystem::copy_file(original, program_);
  std::filesystem::copy_file(original.parent_path() / library_.filename(), library_);
  reservation_ = require_value(reserve_port(Protocol::Tcp, 0));
  endpoint_ = get_bound_endpoint(reservation_.get()).value();
}

void FilterEnvironment::TearDown() {
  kill_observer();
  service_.reset();
  HookEnvironment::TearDown();
}

void FilterEnvironment::start_service(const std::vector<std::string>& seccomp_filters,
                                      std::vector<std::string> wrapper) {
  std::vector<std::string> command = std::move(wrapper);
  command.insert(command.end(), {program_, std::to_string(endpoint_.port), "0"});
  command.insert(command.end(), seccomp_filters.begin(), seccomp_filters.end());
  service_.reset();
  service_ = start_in_cgroup(cgroup_directory_, command);
}

void FilterEnvironment::start_observer(bool has_build, bool has_seccomp_filter) {
  auto [own_end, other_end] = require_value(create_socket_pair());
  observer_id_ = fork();
  if (observer_id_ == 0 && has_seccomp_filter) {
    sock_filter allow_all = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    const sock_fprog program{1, &allow_all};
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  }
  if (observer_id_ == 0) run_observer(other_end.get(), has_build);
  channel_ = std::move(own_end);
  require_value(set_socket_timeout(channel_.get(), kTestTimeout));
}

void FilterEnvironment::run_observer(int channel, bool has_build) const {
  set_parent_death_signal();
  close_other_descriptors({channel});
  std::vector<ExecQuery> queries;
  const auto filters = require_value(AttachedFilters::create(
      {pin_directory_, kServiceId, cgroup_directory_}, [&](const ServiceEvent& event) {
        if (const auto* query = std::get_if<ExecQuery>(&event)) return queries.push_back(*query);
        require_value(send_service_event(channel, event));
      }));
  const auto ring =
      require_value(EventRing::create(pin_directory_, kServiceId, [&](const ProcessEvent& event) {
        filters->handle_event(event);
      }));
  if (has_build) {
    filters->set_build(
        require_value(make_replica_spec({program_, "{port}", library_}, Protocol::Tcp)));
  }
  while (true) {
    std::array entries = {pollfd{channel, POLLIN, 0}, pollfd{ring->get_descriptor(), POLLIN, 0},
                          pollfd{filters->get_descriptor(), POLLIN, 0}};
    poll_descriptors(entries, filters->get_poll_timeout());
    if (entries[0].revents != 0)
      filters->set_filters(std::get<FilterUpdate>(require_value(receive_agent_request(channel))));
    ring->consume_events();
    filters->process_events();
    // No replay explains a call here, so each is decided by its risk.
    for (const ExecQuery& query : std::exchange(queries, {})) {
      filters->get_exec_check().apply_decision({query.query_id, query.risk == CallRisk::High
                                                                    ? ExecVerdict::Refuse
                                                                    : ExecVerdict::AllowCall});
    }
  }
}

void FilterEnvironment::kill_observer() {
  if (observer_id_ <= 0) return;
  signal_process(observer_id_, SIGKILL);
  waitpid(std::exchange(observer_id_, 0), nullptr, 0);
}

void FilterEnvironment::replace_file(const Path& path) {
  const Path new_path = path.string() + ".new";
  std::filesystem::copy_file(path, new_path);
  std::filesystem::rename(new_path, path);
}

ExecutionCheck FilterEnvironment::make_check(CheckKind kind, const Path& module,
                                             std::string_view function) {
  const ModuleImage image(require_value(ElfFile::open(module)));
  return make_function_check(kind, image, module.filename(), function);
}

std::map<BugId, std::string> FilterEnvironment::set_checks(
    const std::vector<ExecutionCheck>& checks, const CallProfile& call_profile) {
  FilterUpdate update{++update_id_};
  if (!checks.empty())
    update.filters.filters[BugId()] = {.checks = checks, .call_profile = call_profile};
  require_value(send_agent_request(channel_.get(), update));
  while (true) {
    const FilterReport report = wait_for_report();
    if (report.update_id == update_id_) return report.failures;
  }
}

std::optional<FilterReport> FilterEnvironment::receive_event() {
  const ServiceEvent event = require_value(receive_service_event(channel_.get()));
  if (const auto* report = std::get_if<FilterReport>(&event)) return *report;
  if (const auto* hit = std::get_if<ExecutionFilterHit>(&event)) hits_.push(hit->action);
  return std::nullopt;
}

FilterReport FilterEnvironment::wait_for_report() {
  while (true) {
    if (const auto report = receive_event()) return *report;
  }
}

HitAction FilterEnvironment::wait_for_hit() {
  while (hits_.empty()) receive_event();
  const HitAction action = hits_.front();
  hits_.pop();
  return action;
}

bool FilterEnvironment::is_listening() const {
  const Bytes sockets = require_value(read_file("/proc/self/net/tcp"));
  return sockets.find(fmt::format("0100007F:{:04X} 00000000:0000 0A", endpoint_.port)) !=
         Bytes::npos;
}

FixtureClient FilterEnvironment::connect_client() const {
  EXPECT_TRUE(wait_until([this] { return is_listening(); }));
  return FixtureClient(endpoint_);
}

void FilterEnvironment::expect_checked(std::string_view command) {
  EXPECT_TRUE(run_command(command, Bytes(100, 'B')));
  EXPECT_EQ(run_command(command, Bytes(600, 'B')), std::nullopt);
  EXPECT_EQ(wait_for_hit(), HitAction::EndedProcess);
  EXPECT_EQ(service_->wait_for_exit(kTestTimeout), 128 + SIGKILL);
}

std::vector<int> FilterEnvironment::list_traced_threads(int process_id) {
  std::vector<int> task_ids;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    const int task_id = std::stoi(entry.path().filename());
    if (read_status_number(task_id, "TracerPid") != 0) task_ids.push_back(task_id);
  }
  return task_ids;
}

}  // namespace tocsin
