#include "platform/child_process.h"
#include "sandbox/windows/broker/broker.h"
#include "sandbox/windows/broker/worker_token.h"
#include "sandbox/windows/confinement/self_test.h"
#include "sandbox/windows/helper_process.h"
#include "sandbox/windows/spec/spec_loading.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxKeyFileBytes = 4096;

// Returns the keys and stores. Other private paths, such as the configuration, are no secret here.
std::vector<std::string> list_secret_paths(const std::vector<std::string>& private_paths) {
  std::vector<std::string> paths;
  for (const Path path : private_paths) {
    if (std::error_code error; exists(path / "store.db", error))
      paths.push_back(absolute(path / "store.db").string());
    if (read_file(path, kMaxKeyFileBytes).value_or("").starts_with("-----BEGIN PRIVATE KEY"))
      paths.push_back(absolute(path).string());
  }
  return paths;
}

// Returns only if the worker has not reported its own result to the agent.
Error run_helper_broker(int agent_channel) {
  Result<LoadedSpec> spec = load_replica_spec(agent_channel);
  if (!spec) return spec.error();
  BrokerOptions options{spec->staging_directory, list_secret_paths(spec->private_paths),
                        std::move(spec->encoding)};
  // The descriptors keep their numbers.
  for (int number = kChannelDescriptor; get_inherited_descriptor(number) >= 0; ++number)
    options.descriptors[number] = get_inherited_descriptor(number);
  const Result<int> exit_code = run_broker(std::move(options));
  if (!exit_code) return exit_code.error();
  if (*exit_code == 0 || *exit_code == 1) std::exit(*exit_code);
  return {fmt::format("the unprivileged worker ended with exit_code={:#x}",
                      static_cast<DWORD>(*exit_code))};
}

}  // namespace

Result<ReplicaSource> prepare_brokered_replicas(int agent_channel) {
  if (get_broker_channel() < 0) return tl::make_unexpected(run_helper_broker(agent_channel));
  const auto broker = std::make_shared<BrokerClient>(get_broker_channel());
  TOCSIN_ASSIGN_OR_RETURN(setup, broker->receive_setup());
  TOCSIN_ASSIGN_OR_RETURN(spec, decode_replica_spec(setup.payload));
  spec.staging_directory = setup.staging_directory;
  const Result<> status =
      verify_own_token().and_then([&] { return verify_files_are_denied(setup.secret_paths); });
  if (!status) return make_error("the confinement self-test failed: {}", status.error().message);
  ReplicaSource source{std::move(spec), std::bind_front(make_app_container, broker)};
  TOCSIN_RETURN_IF_ERROR(require_confinement(source.make_confinement, setup.staging_directory));
  return source;
}

}  // namespace tocsin
