// A restored replica must be indistinguishable from one that has seen no input.

#include "sandbox/linux/checkpoint/checkpoint.h"

#include <gmock/gmock.h>
#include <sys/rseq.h>

#include <numeric>
#include <random>

#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"
#include "tests/trace/traced_service.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using ProcessState = std::map<std::string, Bytes>;

constexpr std::array kReversibleCommands = {"count", "allocate", "commit", "divide",
                                            "round", "log",      "open",   "thread"};
// The tracer orders tasks by their timing, so these give no repeatable trace.
constexpr std::array kOtherReversibleCommands = {"share", "grow", "fork", "spawn", "system"};

void add_memory(ProcessState& state, const std::vector<int>& task_ids) {
  for (const MemoryMapping& mapping : read_memory_mappings(task_ids.front())) {
    Bytes& content = state[fmt::format("{:x}-{:x} {}", mapping.start, mapping.end, mapping.path)];
    if (!mapping.is_writable && mapping.path != "[vdso]") continue;
    content = read_task_memory(task_ids.front(), mapping.start, mapping.end - mapping.start);
    // The kernel writes the number of the current CPU to each thread's rseq area.
    for (const int task_id : task_ids) {
      const std::uint64_t offset = read_registers(task_id)->fs_base + __rseq_offset - mapping.start;
      if (offset < content.size()) content.replace(offset, sizeof(rseq), sizeof(rseq), '\0');
    }
  }
}

ProcessState read_next_replica_state(TracedService& service) {
  constexpr std::size_t kLegacyStateBytes = 416;  // x87, MXCSR and the SSE registers.
  Replica replica = service.acquire_replica(ReplicaUse::Restorable);
  const std::vector<int> task_ids = replica.get_task_ids();
  ProcessState state{{"task_id", std::to_string(task_ids.front())}};
  add_memory(state, task_ids);
  for (const int task_id : task_ids) {
    const auto registers =
        std::bit_cast<std::array<char, sizeof(Registers)>>(*read_registers(task_id));
    state["registers"].append(registers.begin(), registers.end());
    state["vectors"] += read_extended_state(task_id).substr(0, kLegacyStateBytes);
    for (const char* field : {"SigPnd", "ShdPnd", "SigBlk", "SigIgn", "SigCgt"})
      state[field] += read_status_field(task_id, field);
    state["children"] +=
        read_file(fmt::format("/proc/{0}/task/{0}/children", task_id)).value_or("");
  }
  const Path directory = fmt::format("/proc/{}", task_ids.front());
  for (const Path& link : std::filesystem::directory_iterator(directory / "fd")) {
    state["descriptor " + link.filename().string()] =
        std::to_string(read_file_metadata(link).size_bytes) +
        require_value(read_file(directory / "fdinfo" / link.filename()));
  }
  return state;
}

void expect_equal_states(ProcessState actual, const ProcessState& expected) {
  EXPECT_EQ(actual.size(), expected.size());
  for (const auto& [name, content] : expected) EXPECT_TRUE(actual[name] == content) << name;
}

TracedService start_stateful_fixture(const std::string& mode) {
  return TracedService({FIXTURE_DIRECTORY "/stateful_fixture", "{port}", mode},
                       mode == "udp" ? Protocol::Udp : Protocol::Tcp);
}

ReplayOutcome replay_restorably(TracedService& service, const Session& session,
                                const ReplayOptions& options = {}) {
  return require_value(service.acquire_replica(ReplicaUse::Restorable).replay(session, options));
}

TEST(Checkpoint, restores_memory_registers_mappings_and_descriptors) {
  for (const char* mode : {"tcp", "udp"}) {
    TracedService service = start_stateful_fixture(mode);
    const ProcessState initial_state = read_next_replica_state(service);
    for (const char* command : kReversibleCommands) {
      SCOPED_TRACE(fmt::format("mode={} command={}", mode, command));
      EXPECT_THAT(service.trace_session({command, command}).replies, ElementsAre("1", "2"));
      expect_equal_states(read_next_replica_state(service), initial_state);
      EXPECT_THAT(replay_restorably(service, {command, command}).replies, ElementsAre("1", "2"));
      expect_equal_states(read_next_replica_state(service), initial_state);
    }
  }
}

TEST(Checkpoint, restores_shared_memory_stacks_children_and_threads) {
  TracedService service = start_stateful_fixture("tcp");
  const ProcessState initial_state = read_next_replica_state(service);
  for (const char* command : kOtherReversibleCommands) {
    SCOPED_TRACE(command);
    EXPECT_THAT(replay_restorably(service, {command, command}).replies, ElementsAre("1", "2"));
    expect_equal_states(read_next_replica_state(service), initial_state);
  }
}

TEST(Checkpoint, restores_advanced_clocks) {
  TracedService service = start_stateful_fixture("tcp");
  const ProcessState initial_state = read_next_replica_state(service);
  ReplayOptions options{.skips_long_sleeps = true};
  options.conditions = {.advances_clocks = true};
  EXPECT_THAT(replay_restorably(service, {"sleep", "sleep"}, options).replies,
              ElementsAre("1", "2"));
  expect_equal_states(read_next_replica_state(service), initial_state);
}

TEST(Checkpoint, restores_after_a_crash_an_abort_and_a_hang) {
  TracedService service = start_stateful_fixture("tcp");
  const ProcessState initial_state = read_next_replica_state(service);
  for (const Bytes command : {"crash", "abort", "hang"}) {
    SCOPED_TRACE(command);
    const Duration cpu_limit = std::chrono::milliseconds(command == "hang" ? 20 : 400);
    EXPECT_EQ(
        replay_restorably(service, {"allocate", command, "count"}, {.cpu_limit = cpu_limit}).end,
        command == "hang" ? ReplayEnd::LimitExceeded : ReplayEnd::Crash);
    expect_equal_states(read_next_replica_state(service), initial_state);
  }
}

TEST(Checkpoint, gives_the_same_trace_after_random_sessions) {
  TracedService service = start_stateful_fixture("tcp");
  const Session session(kReversibleCommands.begin(), kReversibleCommands.end());
  const Trace expected = service.trace_session(session);
  ProcessState initial_state = read_next_replica_state(service);
  // Only max_cpu_time may replace the replica. It includes the time that a hypervisor steals.
  const auto trace_session = [&](const Session& commands, const TraceOptions& options = {}) {
    const Duration cpu_time = read_process_cpu_time(std::stoi(initial_state.at("task_id")));
    const TimePoint start_time = get_current_time();
    Trace trace = service.trace_session(commands, options);
    const Duration run_duration = get_current_time() - start_time;
    const ProcessState state = read_next_replica_state(service);
    if (state.at("task_id") != initial_state.at("task_id")) {
      EXPECT_GT(cpu_time + run_duration, CheckpointLimits().max_cpu_time);
      initial_state = state;
    }
    expect_equal_states(state, initial_state);
    return trace;
  };
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 generator(seed);
    Session commands(1 + generator() % 5);
    for (Bytes& command : commands) command = session[generator() % session.size()];
    trace_session(commands, {.half_close = generator() % 2 == 0});
  }
  const Trace actual = trace_session(session);
  EXPECT_EQ(actual.replies, expected.replies);
  EXPECT_EQ(actual.conditions.size(), expected.conditions.size());
  const Bytes input = std::accumulate(session.begin(), session.end(), Bytes());
  EXPECT_EQ(evaluate_trace(actual, input), evaluate_trace(expected, input));
}

TEST(Checkpoint, restores_after_a_trace_that_ends_inside_a_request) {
  TracedService service = start_stateful_fixture("tcp");
  const ProcessState initial_state = read_next_replica_state(service);
  EXPECT_EQ(
      service.trace_session({"allocate", "hang", "count"}, {.max_instruction_count = 300'000}).end,
      TraceEnd::LimitExceeded);
  expect_equal_states(read_next_replica_state(service), initial_state);
  EXPECT_THAT(service.trace_session({"allocate"}).replies, ElementsAre("1"));
}

TEST(Checkpoint, discards_the_replica_after_an_irreversible_effect) {
  TracedService service = start_stateful_fixture("tcp");
  for (const char* command :
       {"ignore", "handle", "pipe", "close", "create", "umask", "protect", "raise", "linger"}) {
    const Bytes task_id = read_next_replica_state(service).at("task_id");
    EXPECT_THAT(replay_restorably(service, {command}).replies, ElementsAre("1")) << command;
    EXPECT_NE(read_next_replica_state(service).at("task_id"), task_id) << command;
  }
}

TEST(Checkpoint, discards_a_replica_whose_listener_is_one_shot) {
  TracedService service = start_stateful_fixture("one_shot");
  EXPECT_THAT(service.trace_session({"count"}).replies, ElementsAre("1"));
  EXPECT_THAT(service.trace_session({"count"}).replies, ElementsAre("1"));
}

TEST(Checkpoint, gives_a_restored_replica_only_to_a_caller_that_accepts_one) {
  TracedService service = start_stateful_fixture("tcp");
  service.trace_session({"count"});
  const Bytes task_id = read_next_replica_state(service).at("task_id");
  EXPECT_NE(std::to_string(service.acquire_replica().get_task_ids().front()), task_id);
}

TEST(Checkpoint, restores_redis) {
  TracedService service({"/usr/bin/redis-server", "--port", "{port}", "--save", ""});
  std::size_t restored_count = 0;
  for (int count = 0; count < 20 && restored_count < 2; ++count) {
    const ProcessState initial_state = read_next_replica_state(service);
    EXPECT_THAT(replay_restorably(service, {"INCR crates\r\n"}).replies, ElementsAre(":1\r\n"));
    // A timer of Redis or of its allocator may have made a call that cannot be reversed.
    const ProcessState state = read_next_replica_state(service);
    if (state.at("task_id") != initial_state.at("task_id")) continue;
    expect_equal_states(state, initial_state);
    ++restored_count;
  }
  EXPECT_EQ(restored_count, 2);
}

TEST(CallProxy, leaves_an_epoll_instance_with_a_signalfd_to_the_tracee) {
  EXPECT_THAT(start_stateful_fixture("signalfd").trace_session({"raise"}).replies,
              ElementsAre("1signal"));
}

}  // namespace
}  // namespace tocsin
