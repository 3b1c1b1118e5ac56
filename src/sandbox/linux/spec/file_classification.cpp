#include "sandbox/linux/spec/file_classification.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <span>

#include "common/text.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/key_substitution.h"

namespace tocsin {
namespace {

using Names = std::span<const char* const>;

constexpr std::array kScriptExtensions = {".beam", ".cgi", ".cjs", ".class", ".dll", ".jar", ".js",
                                          ".jsp",  ".lua", ".mjs", ".php",   ".pl",  ".pm",  ".py",
                                          ".rb",   ".sh",  ".tcl", ".war",   ".wasm"};
// A web server runs these in its own process.
constexpr std::array kServerPageExtensions = {".jsp", ".lua", ".php"};
constexpr std::array kTemplateExtensions = {".ejs",   ".erb", ".hbs",  ".html", ".j2",
                                            ".jinja", ".pug", ".tmpl", ".tpl"};
constexpr std::array kConfigurationExtensions = {".cf", ".cfg", ".cnf", ".conf", ".config"};
// Services keep both configuration and records in these formats.
constexpr std::array kDocumentExtensions = {".ini", ".json", ".properties", ".toml",
                                            ".xml", ".yaml", ".yml"};
// They hold private keys that substitute_private_keys cannot replace.
constexpr std::array kKeyStoreExtensions = {".der",    ".jks", ".kdb", ".keystore",
                                            ".keytab", ".p12", ".pfx", ".private"};
constexpr std::array kOptionalExtensions = {".lock", ".log", ".pid"};
constexpr std::array kConfigurationWords = {"cfg",           "cnf",      "conf", "config",
                                            "configuration", "defaults", "etc",  "settings"};
// Everything below a directory with such a name belongs to a program.
constexpr std::array kCodeDirectoryNames = {"META-INF", "WEB-INF", "dist-packages", "node_modules",
                                            "site-packages"};
constexpr std::array kTemplateDirectoryNames = {"templates", "views"};
constexpr std::array kDataDirectoryNames = {"backup", "backups", "storage", "upload", "uploads"};
// The directories of /etc that libraries read. They differ between hosts that run one build.
constexpr std::array kLibraryDirectoryPrefixes = {"alternatives",
                                                  "apparmor",
                                                  "ca-certificates",
                                                  "crypto-policies",
                                                  "default",
                                                  "fonts",
                                                  "gnutls",
                                                  "gss",
                                                  "java",
                                                  "krb5.conf.d",
                                                  "ld.so",
                                                  "pam.d",
                                                  "perl",
                                                  "pkcs11",
                                                  "pki",
                                                  "python",
                                                  "sasl",
                                                  "security",
                                                  "selinux",
                                                  "ssl",
                                                  "systemd"};
constexpr std::array kPasswordDatabasePrefixes = {"/etc/gshadow", "/etc/security/opasswd",
                                                  "/etc/shadow"};
constexpr std::array kStateDirectories = {"/var/cache", "/var/lib", "/var/log", "/var/mail",
                                          "/var/spool"};

bool contains_name(Names names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

bool has_extension(const Path& path, Names extensions) {
  return contains_name(extensions, path.extension().native());
}

bool has_prefix(const std::string& text, Names prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return text.starts_with(prefix); });
}

struct stat read_status(const Path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return status;
}

bool has_configuration_word(const std::string& name) {
  return std::ranges::any_of(split_words(name, "._-"), [](const std::string& word) {
    return contains_name(kConfigurationWords, word) || word.ends_with("config") ||
           word.ends_with("settings");
  });
}

// Returns the word of the command before the one that names `path`, if there is one.
std::optional<std::string> find_option(const ReplicaSpec& spec, const Path& path) {
  std::string previous_word;
  for (const std::string& argument : spec.arguments) {
    for (const std::string& word : split_argument(argument)) {
      // A short option may be joined to its value: "-c/srv/site".
      const std::size_t offset = word.starts_with('-') ? std::min<std::size_t>(word.size(), 2) : 0;
      std::error_code error;
      if (std::filesystem::equivalent(spec.working_directory / Path(word.substr(offset)), path,
                                      error))
        return offset == 0 ? previous_word : word.substr(0, offset);
      previous_word = word;
    }
  }
  return std::nullopt;
}

bool is_called_configuration(const ReplicaSpec& spec, const Path& path) {
  const std::string option = find_option(spec, path).value_or("");
  return has_configuration_word(path.filename()) || path.filename() == "package.json" ||
         contains_name(kConfigurationWords, path.parent_path().stem().native()) ||
         path.native().find("/etc/") != std::string::npos || option == "-c" || option == "-C" ||
         option == "--ini" || (option == "-f" && has_extension(path, kDocumentExtensions)) ||
         (option.starts_with('-') && has_configuration_word(option));
}

bool is_code(const Path& path, int descriptor) {
  return has_code_name(path) || read_open_file(descriptor, 0, 2) == "#!";
}

bool is_text(int descriptor) {
  constexpr std::size_t kExaminedBytes = 4096;
  return read_open_file(descriptor, 0, kExaminedBytes).value_or("").find('\0') == Bytes::npos;
}

bool is_always_withheld(const Path& path) {
  return has_extension(path, kKeyStoreExtensions) || has_prefix(path, kPasswordDatabasePrefixes) ||
         path.parent_path().filename() == "__pycache__";
}

// `path` is in /etc.
bool is_own_configuration(const ReplicaSpec& spec, const Path& path) {
  const Path name = *std::next(path.begin(), 2);
  if (path.parent_path() != "/etc") return !has_prefix(name, kLibraryDirectoryPrefixes);
  const std::string program_name = Path(spec.program).filename();
  return name.native().starts_with(program_name) || find_option(spec, path) ||
         (name.has_extension() && program_name.starts_with(name.stem().native()) &&
          name != "host.conf");
}

enum class Proximity : std::uint8_t { Elsewhere, Below, Beside };

// Relative to the nearest script or configuration file of the build.
Proximity find_proximity(const ReplicaSpec& spec, const Path& path) {
  Proximity proximity = Proximity::Elsewhere;
  for (const auto& [build_path, file] : spec.files) {
    // This loop runs for thousands of paths, so most files are excluded without parsing a Path.
    if (file.role != FileRole::Configuration ||
        !is_within_directory(path.native(), ByteView(build_path).substr(0, build_path.rfind('/'))))
      continue;
    const Path directory = Path(build_path).parent_path();
    if (is_common_directory(directory)) continue;
    if (path.parent_path() == directory) return Proximity::Beside;
    proximity = Proximity::Below;
  }
  return proximity;
}

bool has_component(const Path& path, Names names) {
  return std::any_of(path.begin(), path.end(),
                     [&](const Path& name) { return contains_name(names, name.native()); });
}

bool is_template(const Path& path) {
  return has_extension(path, kTemplateExtensions) && has_component(path, kTemplateDirectoryNames);
}

bool is_owned_by_root(const Path& path) {
  const struct stat status = read_status(path);
  return status.st_uid == 0 && (status.st_mode & S_IWOTH) == 0;
}

}  // namespace

std::optional<FileRole> classify_start_file(const ReplicaSpec& spec, const Path& path,
                                            int descriptor) {
  if (is_always_withheld(path)) return std::nullopt;
  if (is_pem_file(descriptor)) return FileRole::Support;
  if (is_within_directory(path.native(), "/etc")) {
    // A private binary file holds keys or passwords.
    if (!is_text(descriptor) && !is_world_readable(path, read_status(path).st_mode))
      return std::nullopt;
    return is_own_configuration(spec, path) ? FileRole::Configuration : FileRole::Support;
  }
  if (is_code(path, descriptor)) return FileRole::Configuration;
  const bool is_writable = can_write_file(path);
  const bool is_named = find_option(spec, path).has_value();
  if (is_writable && !is_named && is_in_state_directory(path)) return std::nullopt;
  if (has_extension(path, kConfigurationExtensions) ||
      (is_text(descriptor) && is_called_configuration(spec, path)) ||
      (has_extension(path, kDocumentExtensions) && is_named && !is_writable))
    return FileRole::Configuration;
  if (is_within_directory(path.native(), "/usr") && read_status(path).st_uid == 0 &&
      is_world_readable(path, read_status(path).st_mode) && !is_writable)
    return FileRole::Support;
  return std::nullopt;
}

bool is_program_text(const ReplicaSpec& spec, const Path& path, int descriptor) {
  const bool is_in_etc = is_within_directory(path.native(), "/etc");
  if (is_in_etc && is_pem_file(descriptor)) return true;
  if (is_always_withheld(path) || is_state_file(path) || (read_status(path).st_mode & S_IROTH) == 0)
    return false;
  if (is_in_etc) return is_world_readable(path, read_status(path).st_mode);
  const Proximity proximity = find_proximity(spec, path);
  if (proximity == Proximity::Beside) {
    return is_code(path, descriptor) || has_extension(path, kConfigurationExtensions) ||
           (has_extension(path, kDocumentExtensions) && is_called_configuration(spec, path));
  }
  if (has_component(path, kDataDirectoryNames)) return false;
  const bool is_operator_file = is_owned_by_root(path) && is_owned_by_root(path.parent_path()) &&
                                is_world_readable(path, read_status(path).st_mode);
  if (proximity == Proximity::Elsewhere) {
    return is_operator_file &&
           (has_extension(path, kServerPageExtensions) || has_component(path, kCodeDirectoryNames));
  }
  const bool is_in_python_package = read_status(path.parent_path() / "__init__.py").st_mode != 0;
  return is_template(path) || has_component(path, kCodeDirectoryNames) ||
         (is_code(path, descriptor) && (is_operator_file || is_in_python_package));
}

bool is_account_file(const Path& path, int descriptor) {
  const struct stat status = read_status(path);
  return is_within_directory(path.native(), "/etc") && !is_always_withheld(path) &&
         path.extension() != ".key" && is_text(descriptor) && status.st_uid == 0 &&
         status.st_gid != 0 && (status.st_mode & (S_IRGRP | S_IWGRP)) == S_IRGRP;
}

bool may_be_configuration(const ReplicaSpec& spec, const Path& path) {
  if (is_always_withheld(path)) return false;
  return !can_write_file(path) || has_extension(path, kConfigurationExtensions) ||
         (has_extension(path, kDocumentExtensions) && find_option(spec, path));
}

bool is_state_file(const Path& path) {
  const struct stat status = read_status(path);
  return is_in_state_directory(path) && can_write_file(path) &&
         (status.st_uid != 0 || (status.st_mode & S_IROTH) == 0);
}

bool is_optional_file(const Path& path) {
  return has_extension(path, kOptionalExtensions) || path.parent_path().filename() == "__pycache__";
}

bool may_hold_data(const ReplicaSpec& spec, const Path& path) {
  const struct stat status = read_status(path);
  return has_extension(path, kDocumentExtensions) && status.st_uid == spec.user_id &&
         (status.st_mode & S_IWUSR) != 0 && !is_called_configuration(spec, path);
}

bool has_code_name(const Path& path) {
  return has_extension(path, kScriptExtensions) || has_component(path, kCodeDirectoryNames) ||
         is_template(path);
}

bool is_script_or_configuration(const Path& path) {
  return has_extension(path, kScriptExtensions) || has_extension(path, kConfigurationExtensions) ||
         has_extension(path, kDocumentExtensions);
}

bool is_configured_path(const ReplicaSettings& settings, const Path& path) {
  return is_within_any_directory(path.native(), settings.scratch_directories) ||
         std::ranges::any_of(settings.seed_data, [&](const SeedData& seed) {
           return is_within_directory(path.native(), seed.destination);
         });
}

bool is_in_state_directory(const Path& path) {
  return is_within_any_directory(path.parent_path().native(), kStateDirectories);
}

bool is_common_directory(const Path& path) {
  const Path parent = path.parent_path();
  return parent == "/" || parent == "/usr" || parent == "/usr/local" ||
         contains_name(
             std::array{"/dev/shm", "/run/systemd", "/var/backups", "/var/cache", "/var/lib",
                        "/var/lib/private", "/var/log", "/var/spool", "/var/tmp"},
             path.native());
}

}  // namespace tocsin
