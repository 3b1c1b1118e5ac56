#include "loader/linux/policy_grant.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "config/applied_policy.h"

namespace tocsin {
namespace {

// Opens nothing but a regular file, so that a FIFO cannot block the loader.
Result<Bytes> read_untrusted_file(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_valid() || !S_ISREG(read_file_metadata(file.get()).mode))
    return make_error("{} is not a regular file", path.native());
  return read_file(fmt::format("/proc/self/fd/{}", file.get()), kMaxPolicyStateBytes);
}

}  // namespace

Result<std::set<std::string>> list_policy_units(const Config& config, const Path& state_directory) {
  if (!config.follows_policy) return make_error("follow_policy is false");
  TOCSIN_ASSIGN_OR_RETURN(
      state, read_untrusted_file(get_policy_state_path(config)).and_then(decode_policy_state));
  TOCSIN_ASSIGN_OR_RETURN(policy, decode_policy(state.applied_encoding, config.operator_key));
  const Path version_path = state_directory / ("policy-" + config.operator_key.to_string());
  const std::uint64_t highest_version =
      std::strtoull(read_file(version_path).value_or("").c_str(), nullptr, 10);
  if (policy.version < highest_version)
    return make_error("policy version={} is older than version={}", policy.version,
                      highest_version);
  if (policy.version > highest_version)
    TOCSIN_RETURN_IF_ERROR(
        write_file_atomically(version_path, std::to_string(policy.version), 0600));
  std::set<std::string> units;
  for (const PolicyRule& rule : policy.rules) {
    if (!rule.unit.empty()) units.insert(rule.unit);
  }
  return units;
}

}  // namespace tocsin
