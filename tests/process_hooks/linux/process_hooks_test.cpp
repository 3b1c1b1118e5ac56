#include <bpf/bpf.h>

#include <csignal>

#include "process_hooks/linux/event_ring.h"
#include "tests/process_hooks/linux/hook_environment.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kServiceId = 7;

class ProcessHooksTest : public HookEnvironment {
 protected:
  void SetUp() override {
    HookEnvironment::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    cgroup_ = cgroup_root_ / "a.slice" / "a.service";
    require_value(hooks_->attach_service(kServiceId, cgroup_));
    ring_ = require_value(EventRing::create(
        pin_directory_, kServiceId, [this](const ProcessEvent& event) { record_event(event); }));
  }

  void record_event(const ProcessEvent& event) {
    latest_event_ = event;
    if (event.type == kExecEvent)
      paths_.emplace_back(reinterpret_cast<const ExecEvent&>(event).path);
    if (event.type == kFailedExecEvent) {
      const auto& exec = reinterpret_cast<const ExecEvent&>(event);
      failed_calls_.push_back(exec.path + (' ' + std::string(exec.strings, exec.arguments_bytes)));
    }
    if (event.type == kWriteEvent)
      written_paths_.emplace_back(reinterpret_cast<const EffectEvent&>(event).text);
    if (event.type == kCrashEvent)
      signals_.push_back(reinterpret_cast<const CrashEvent&>(event).signal_number);
  }

  // Returns the process ID.
  int run_command(const Path& cgroup, const std::vector<std::string>& command) {
    ChildProcess process = start_in_cgroup(cgroup, command);
    EXPECT_TRUE(process.wait_for_exit(kTestTimeout));
    ring_->consume_events();
    return process.get_pid();
  }

  [[nodiscard]] ServiceFault read_fault() const {
    const FileDescriptor map(bpf_obj_get((pin_directory_ / "service_faults").c_str()));
    ServiceFault fault{};
    EXPECT_EQ(bpf_map_lookup_elem(map.get(), &kServiceId, &fault), 0);
    return fault;
  }

  Path cgroup_;
  std::unique_ptr<EventRing> ring_;
  ProcessEvent latest_event_{};
  std::vector<std::string> paths_;
  std::vector<std::string> failed_calls_;
  std::vector<std::string> written_paths_;
  std::vector<int> signals_;
};

TEST_F(ProcessHooksTest, reports_exec_only_inside_the_cgroup) {
  run_command(cgroup_root_ / "a.slice" / "b.service", {"/bin/false"});
  const int process_id = run_command(cgroup_ / "child", {"/bin/true"});
  EXPECT_THAT(paths_, ElementsAre("/bin/true"));
  EXPECT_EQ(latest_event_.process_id, process_id);
}

TEST_F(ProcessHooksTest, reports_a_failed_exec_with_its_arguments) {
  run_command(cgroup_, {"/bin/sh", "-c", "/absent/tool one two"});
  using namespace std::string_literals;
  EXPECT_THAT(failed_calls_, ElementsAre("/absent/tool /absent/tool\0one\0two\0"s));
}

TEST_F(ProcessHooksTest, a_busy_directory_is_rate_limited_and_hides_no_write_elsewhere) {
  const std::string directory = directory_.get_path();
  const std::string script =
      "cd $0; mkdir busy; for i in $(seq 200); do : >busy/$i; : <busy/$i; done; : >busy/../other";
  run_command(cgroup_root_ / "outside", {"/bin/sh", "-c", ": >$0/unobserved", directory});
  run_command(cgroup_, {"/bin/sh", "-c", script, directory});
  EXPECT_THAT(written_paths_, testing::Contains("busy/1"));
  EXPECT_LT(written_paths_.size(), 100);
  EXPECT_EQ(written_paths_.back(), "busy/../other");
  EXPECT_THAT(written_paths_, testing::Not(testing::Contains(directory + "/unobserved")));
}

TEST_F(ProcessHooksTest, reports_writes_of_a_cgroup_only_while_it_is_attached) {
  const auto write_in_cgroup = [&](const std::string& name) {
    run_command(cgroup_, {"/bin/sh", "-c", "cd $0; : >$1", directory_.get_path(), name});
  };
  write_in_cgroup("first");
  hooks_->detach_service(kServiceId, cgroup_);
  write_in_cgroup("detached");
  require_value(hooks_->attach_service(kServiceId, cgroup_));
  write_in_cgroup("last");
  EXPECT_THAT(written_paths_, ElementsAre("first", "last"));
}

TEST_F(ProcessHooksTest, replaces_the_pins_of_another_layout) {
  // Such a map would make the load fail.
  std::filesystem::remove(pin_directory_ / "cgroup_nodes");
  const FileDescriptor map(bpf_map_create(BPF_MAP_TYPE_ARRAY, nullptr, 4, 1, 1, nullptr));
  ASSERT_EQ(bpf_obj_pin(map.get(), (pin_directory_ / "cgroup_nodes").c_str()), 0);
  std::filesystem::rename(
      pin_directory_ / fmt::format("process_layout_{}", int{kProcessLayoutVersion}),
      pin_directory_ / "process_layout_0");
  EXPECT_TRUE(ProcessHooks::has_other_layout(pin_directory_));

  hooks_ = require_value(ProcessHooks::load(pin_directory_));
  EXPECT_FALSE(ProcessHooks::has_other_layout(pin_directory_));
  require_value(hooks_->attach_service(kServiceId, cgroup_));
  ring_ = require_value(EventRing::create(
      pin_directory_, kServiceId, [this](const ProcessEvent& event) { record_event(event); }));
  run_command(cgroup_, {"/bin/true"});
  EXPECT_THAT(paths_, ElementsAre("/bin/true"));
}

TEST_F(ProcessHooksTest, follows_cgroup_when_it_and_its_parent_are_created_again) {
  run_command(cgroup_, {"/bin/true"});
  remove_cgroup(cgroup_.parent_path());
  run_command(cgroup_, {"/bin/false"});
  EXPECT_THAT(paths_, ElementsAre("/bin/true", "/bin/false"));
}

TEST_F(ProcessHooksTest, keeps_services_when_loaded_again) {
  hooks_ = require_value(ProcessHooks::load(pin_directory_));
  require_value(hooks_->attach_service(kServiceId, cgroup_));
  EXPECT_TRUE(has_error(hooks_->attach_service(kServiceId + 1, cgroup_), "another service"));
  run_command(cgroup_, {"/bin/true"});
  EXPECT_THAT(paths_, testing::Contains("/bin/true"));  // Unpinning is asynchronous.
}

TEST_F(ProcessHooksTest, detaching_a_service_keeps_its_sibling) {
  const Path sibling = cgroup_.parent_path() / "b.service";
  require_value(hooks_->attach_service(kServiceId + 1, sibling));
  hooks_->detach_service(kServiceId + 1, sibling);
  run_command(cgroup_, {"/bin/true"});
  hooks_->detach_service(kServiceId, cgroup_);
  run_command(cgroup_, {"/bin/false"});
  remove_cgroup(cgroup_);
  run_command(cgroup_, {"/bin/false"});
  EXPECT_THAT(paths_, ElementsAre("/bin/true"));
}

TEST_F(ProcessHooksTest, unload_removes_every_pin) {
  ProcessHooks::unload(pin_directory_);
  for (const auto& entry : std::filesystem::directory_iterator(pin_directory_))
    EXPECT_EQ(entry.path().extension(), ".debug");  // The kernel's own files.
}

TEST_F(ProcessHooksTest, rejects_path_outside_a_cgroup_hierarchy) {
  EXPECT_TRUE(has_error(hooks_->attach_service(1, directory_.get_path()), "cgroup v2"));
  EXPECT_TRUE(has_error(hooks_->attach_service(kServiceIdLimit, cgroup_), "service_id=4096"));
}

TEST_F(ProcessHooksTest, crash_freezes_the_capture) {
  run_command(cgroup_, {"/bin/sh", "-c", "kill -TERM $$"});
  EXPECT_EQ(read_fault().count, 0);
  run_command(cgroup_, {"/bin/sh", "-c", "ulimit -c 0; kill -SEGV $$"});
  EXPECT_THAT(signals_, ElementsAre(SIGSEGV));
  EXPECT_EQ(read_fault().count, 1);
}

TEST_F(ProcessHooksTest, handled_fault_freezes_the_capture_and_is_no_crash) {
  run_command(cgroup_, {"/bin/sh", "-c", "trap : SEGV; kill -SEGV $$; kill -SEGV $$"});
  EXPECT_THAT(signals_, IsEmpty());
  EXPECT_EQ(read_fault().count, 1);
}

TEST_F(ProcessHooksTest, counts_lost_events_and_keeps_space_for_a_crash) {
  run_command(cgroup_, {"/bin/sh", "-c",
                        "ulimit -c 0; for i in $(seq 200); do /bin/true; done; kill -ABRT $$"});
  EXPECT_THAT(signals_, ElementsAre(SIGABRT));
  EXPECT_EQ(paths_.size() + latest_event_.lost_event_count, 202);
  EXPECT_GT(latest_event_.lost_event_count, 0);
}

}  // namespace
}  // namespace tocsin
