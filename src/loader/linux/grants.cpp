#include "loader/linux/grants.h"

#include <sys/stat.h>

#include <algorithm>

#include "config/config.h"
#include "loader/linux/policy_grant.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/process/service_cgroup_name.h"

namespace tocsin {
namespace {

// Returns the canonical path.
Result<Path> check_root_ownership(const Path& path) {
  std::error_code error;
  const Path canonical_path = std::filesystem::canonical(path, error);
  if (error) return make_error("cannot resolve {}: {}", path.native(), error.message());
  // The owner of a directory on the way to a symlink could point it at another file.
  for (Path entry : {path, canonical_path}) {
    for (; entry.has_relative_path(); entry = entry.parent_path()) {
      struct stat status {};
      if (stat(entry.c_str(), &status) != 0) return make_system_error("{}", entry.native());
      const bool is_shared = (status.st_mode & (S_IWGRP | S_IWOTH)) != 0 &&
                             !(S_ISDIR(status.st_mode) && (status.st_mode & S_ISVTX) != 0);
      if (status.st_uid != 0 || is_shared) {
        return make_error("{} grants nothing, because a user other than root can change {}",
                          path.native(), entry.native());
      }
    }
  }
  return canonical_path;
}

Result<> check_launched_cgroup(std::uint32_t user_id, const Path& directory) {
  struct stat status {};
  if (directory.filename().native().starts_with(kServiceCgroupPrefix) &&
      lstat(directory.c_str(), &status) == 0 && status.st_uid == user_id) {
    return {};
  }
  return make_error("user_id={} has not created cgroup=\"{}\"", user_id,
                    escape_bytes(directory.native()));
}

}  // namespace

Result<Grants> Grants::parse(const std::vector<std::string>& arguments, Path state_directory) {
  Grants grants;
  grants.state_directory_ = std::move(state_directory);
  for (const std::string& argument : arguments) {
    const std::size_t separator = argument.find("=/");
    if (separator == std::string::npos)
      return make_error("--grant={}: expected USER=ABSOLUTE_PATH", argument);
    TOCSIN_ASSIGN_OR_RETURN(user_id, find_user_id(argument.substr(0, separator)));
    grants.config_paths_[user_id] = argument.substr(separator + 1);
  }
  return grants;
}

Result<> Grants::check_user(std::uint32_t user_id) const {
  if (user_id == 0 || config_paths_.contains(user_id)) return {};
  return make_error("the loader has no --grant for user_id={}", user_id);
}

bool Grants::has_config_path(std::uint32_t user_id, const Path& config_path) const {
  const auto path = config_paths_.find(user_id);
  std::error_code ignored_error;
  return path != config_paths_.end() &&
         std::filesystem::equivalent(path->second, config_path, ignored_error);
}

Result<> Grants::check_service(std::uint32_t user_id, const loader_wire::Service& service) const {
  TOCSIN_RETURN_IF_ERROR(check_user(user_id));
  if (user_id == 0) return {};
  if (service.is_launched() && service.privileged_ports().empty())
    return check_launched_cgroup(user_id, service.cgroup_directory());
  TOCSIN_ASSIGN_OR_RETURN(path, check_root_ownership(config_paths_.at(user_id)));
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(path));
  if (!service.privileged_ports().empty()) {
    const Result<ServiceConfig> listed = get_service_config(config, service.name());
    if (!listed || !service.is_launched() ||
        !std::ranges::equal(list_privileged_ports(*listed), service.privileged_ports())) {
      return make_error(
          "user_id={} may bind only the ports below 1024 that {} lists for service={}", user_id,
          path.native(), escape_bytes(service.name()));
    }
    return check_launched_cgroup(user_id, service.cgroup_directory());
  }
  const AttachmentTarget target{service.unit(), service.cgroup_directory()};
  if (std::ranges::count(config.services, target, &ServiceConfig::target) > 0) return {};
  const Result<std::set<std::string>> units = list_policy_units(config, state_directory_);
  if (units && units->contains(target.unit) && target.cgroup.empty()) return {};
  return make_error(
      "user_id={} may protect only the units and cgroups of {}, and the policy's units{}", user_id,
      path.native(), units ? "" : " (" + units.error().message + ")");
}

void Grants::record_policy_version(std::uint32_t user_id) const {
  const auto path = config_paths_.find(user_id);
  if (path == config_paths_.end()) return;
  if (const Result<Config> config = check_root_ownership(path->second).and_then(load_config))
    std::ignore = list_policy_units(*config, state_directory_);
}

}  // namespace tocsin
