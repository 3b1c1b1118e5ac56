#include "config/host_identity.h"

#include <spdlog/spdlog.h>

#include "platform/private_files.h"

namespace tocsin {
namespace {

// Overrides the umask, because root may write a file that the agent's user must read.
Result<> write_roster(const Path& path, const Roster& roster) {
  TOCSIN_RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  TOCSIN_RETURN_IF_ERROR(write_file_atomically(path, roster.encode_file()));
  std::error_code error;
  std::filesystem::permissions(
      path, std::filesystem::perms{0644},
      std::filesystem::perm_options::replace | std::filesystem::perm_options::nofollow, error);
  if (error) {
    return make_error("cannot set mode=0644 on {}: {}", path.string(), error.message());
  }
  return {};
}

tl::unexpected<Error> make_file_error(const Config& config, std::string_view key, const Path& value,
                                      const Error& error) {
  return make_error("{}: {}=\"{}\": {}", config.path.string(), key, value.string(), error.message);
}

Result<std::shared_ptr<const Roster>> load_primary_roster(const Config& config) {
  const Path update_path = get_roster_update_path(config);
  const auto provisioned = Roster::load(config.roster_file, config.operator_key);
  // A read error must not bring back an older roster.
  if (std::error_code error; exists(update_path, error))
    TOCSIN_RETURN_IF_ERROR(read_file(update_path, kMaxRosterFileBytes));
  const auto update = Roster::load(update_path, config.operator_key);
  if (provisioned && update) {
    return (*update)->is_newer_than(**provisioned) ? update : provisioned;
  }
  if (!provisioned && !update) {
    return make_file_error(config, "roster_file", config.roster_file, provisioned.error());
  }
  if (std::error_code error;
      std::filesystem::exists(update ? config.roster_file : update_path, error)) {
    spdlog::warn("ignored a roster: {}", (update ? provisioned : update).error().message);
  }
  return update ? update : provisioned;
}

}  // namespace

Path get_backup_path(const Config& config, const Path& data_path) {
  return Path(config.key_file) += "." + data_path.filename().string();
}

Path get_roster_update_path(const Config& config) {
  return config.data_directory / "roster.signed";
}

Endpoint get_default_listen_endpoint(const Endpoint& roster_address) {
  if (is_loopback(roster_address)) {
    return roster_address;
  }
  const bool is_ipv6 = roster_address.address.find(':') != std::string::npos;
  return {is_ipv6 ? "::" : "0.0.0.0", roster_address.port};
}

Result<HostIdentity> load_host_identity(const Config& config) {
  const auto key = PrivateKey::load(config.key_file);
  if (!key) {
    return make_file_error(config, "key_file", config.key_file, key.error());
  }
  TOCSIN_ASSIGN_OR_RETURN(roster, load_newest_roster(config));
  const auto index = roster->get_host_index(key->get_public_key());
  if (!index) {
    return make_file_error(config, "key_file", config.key_file, index.error());
  }
  return HostIdentity{
      *key, roster, *index,
      config.listen.value_or(get_default_listen_endpoint(roster->get_host(*index).address))};
}

Result<std::shared_ptr<const Roster>> load_newest_roster(const Config& config) {
  TOCSIN_ASSIGN_OR_RETURN(roster, load_primary_roster(config));
  const auto backup =
      Roster::load(get_backup_path(config, get_roster_update_path(config)), config.operator_key);
  return backup && (*backup)->is_newer_than(*roster) ? *backup : roster;
}

Result<> save_first_roster(const Config& config, const Roster& roster) {
  TOCSIN_RETURN_IF_ERROR(write_roster(config.roster_file, roster));
  const auto signer = read_file(get_roster_update_path(config)).and_then(read_roster_signer);
  return signer && *signer != config.operator_key ? save_roster_update(config, roster) : Result<>();
}

Result<> save_newer_roster(const Config& config, const Roster& roster) {
  const auto saved = load_newest_roster(config);
  return saved && (*saved)->is_newer_than(roster) ? Result<>() : save_roster_update(config, roster);
}

Result<> save_roster_update(const Config& config, const Roster& roster) {
  const Path path = get_roster_update_path(config);
  TOCSIN_RETURN_IF_ERROR(write_roster(path, roster));
  const Path backup_path = get_backup_path(config, path);
  // The directory of key_file may be read-only.
  if (std::error_code error; roster.get_supplement() != nullptr || exists(backup_path, error))
    std::ignore = write_roster(backup_path, roster);
  return {};
}

}  // namespace tocsin
