#include "sandbox/linux/spec/initial_state.h"

#include <algorithm>
#include <array>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/start_probe.h"

namespace tocsin {

using namespace std::string_view_literals;

struct Initialiser {
  std::string_view program_name;
  std::string_view marker_name;  // The start looks this file up in the database's directory.
  // For sh, in that directory. $0 is the program, and its arguments follow.
  std::string_view script;
  std::string_view replaced_name = {};  // The script's version replaces the service's own.
  std::string_view extra_argument = {};
  ByteView login = {};  // These two are defaults for ReplicaSettings.
  ByteView authentication_prefix = {};
};

namespace {

namespace filesystem = std::filesystem;

constexpr std::uint64_t kMaxInitialiserScratchBytes = std::uint64_t{256} << 20;

// Every client becomes a role that cannot run programs, load code or access files.
constexpr std::string_view kPostgresqlScript = R"(
"${0%/*}/initdb" --auth=trust --username=owner --encoding=UTF8 --no-locale --wal-segsize=1 \
  --no-sync .
"$0" --single -F -D . postgres <<END
CREATE ROLE replica LOGIN CREATEDB
ALTER DATABASE postgres OWNER TO replica
ALTER ROLE owner NOLOGIN
END
rm -r base/1/* base/4/*)";
constexpr std::string_view kMariadbScript = R"(
mariadb-install-db --no-defaults --datadir="$PWD" --skip-test-db --skip-name-resolve \
  --innodb-log-file-size=4M --innodb-doublewrite=0
rm -r sys)";
constexpr std::string_view kOpenldapScript = R"(
slapcat -n 0 | sed -n 's/^olcSuffix: //p' | while read -r suffix; do
  printf 'dn: %s\nobjectClass: organization\nobjectClass: extensibleObject\no: replica\n' \
    "$suffix" | slapadd -b "$suffix" || true
done)";

constexpr std::array kInitialisers = {
    Initialiser{.program_name = "postgres",
                .marker_name = "PG_VERSION",
                .script = kPostgresqlScript,
                .replaced_name = "pg_hba.conf",
                .login = "\0\0\0\x28\0\3\0\0user\0replica\0database\0postgres\0\0"sv,
                .authentication_prefix = "p"},
    Initialiser{.program_name = "mariadbd",
                .marker_name = "aria_log_control",
                .script = kMariadbScript,
                .extra_argument = "--skip-grant-tables"},
    Initialiser{.program_name = "slapd", .marker_name = "data.mdb", .script = kOpenldapScript},
    Initialiser{.program_name = "krb5kdc",
                .marker_name = "principal",
                .script = "kdb5_util -sf \"$PWD/stash\" create -s -P replica",
                .replaced_name = "stash"},
    Initialiser{.program_name = "unbound",
                .marker_name = "root.key",
                .script = "cp /usr/share/dns/root.key ."},
};

Result<> read_state(const Path& root, InitialState& state) {
  const Path source = root / state.directory.relative_path();
  std::error_code error;
  for (filesystem::recursive_directory_iterator entry(source, error), end; !error && entry != end;
       entry.increment(error)) {
    const Path path = state.directory / entry->path().lexically_relative(source);
    if (entry->is_symlink(error)) continue;
    if (entry->is_directory(error)) state.directory_modes[path] = 0700;
    if (!entry->is_regular_file(error)) continue;
    TOCSIN_ASSIGN_OR_RETURN(content, read_file(*entry, kMaxCopiedFileBytes));
    const std::uint64_t size_bytes = content.size();
    content.resize(content.find_last_not_of('\0') + 1);
    state.files[path] = {.role = FileRole::Seed,
                         .content = std::move(content),
                         .is_private = true,
                         .sparse_size_bytes = size_bytes};
  }
  if (error) return make_error("cannot read directory={}: {}", source.string(), error.message());
  return {};
}

}  // namespace

const Initialiser* find_initialiser(const ReplicaSpec& spec, const Path& path) {
  const auto* const initialiser =
      std::ranges::find_if(kInitialisers, [&](const Initialiser& entry) {
        return path.filename() == entry.marker_name &&
               Path(spec.program).filename() == entry.program_name;
      });
  return initialiser == kInitialisers.end() ? nullptr : initialiser;
}

Result<InitialState> run_initialiser(const Initialiser& initialiser, ReplicaSpec spec,
                                     const Path& directory) {
  const auto is_inside = [&](const auto& entry) {
    return entry.first != directory && is_within_directory(entry.first, directory.native());
  };
  std::erase_if(spec.files, is_inside);
  std::erase_if(spec.data_files, is_inside);
  std::erase_if(spec.symlinks, is_inside);
  std::erase_if(spec.directory_modes, is_inside);
  std::erase_if(spec.scratch_directories, [&](const std::string& path) {
    return is_within_directory(path, directory.native());
  });
  spec.scratch_directories.insert(directory);
  spec.arguments.front() = std::exchange(spec.program, "/bin/sh");
  spec.arguments.insert(spec.arguments.begin(), {"sh", "-ec", std::string(initialiser.script)});
  spec.environment = {"PATH=/usr/sbin:/usr/bin:/sbin:/bin", kLiteralCommandVariable};
  spec.working_directory = directory;
  spec.settings.limits.max_scratch_bytes = kMaxInitialiserScratchBytes;
  InitialState state{&initialiser, directory};
  TOCSIN_RETURN_IF_ERROR(
      run_confined_command(spec, [&](const Path& root) { return read_state(root, state); }));
  return state;
}

void add_initial_state(const InitialState& state, ReplicaSpec& spec) {
  const Initialiser& initialiser = *state.initialiser;
  std::erase_if(spec.data_files, [&](const auto& entry) {
    return is_within_directory(entry.first, state.directory.native());
  });
  const auto replacement = state.files.find(state.directory / initialiser.replaced_name);
  std::set<std::string> paths = spec.unlisted_files;
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed) paths.insert(path);
  }
  for (const Path path : paths) {
    if (replacement != state.files.end() && path.filename() == initialiser.replaced_name) {
      Bytes content = replacement->second.content;
      content.resize(replacement->second.sparse_size_bytes);
      spec.files[path] = {.role = FileRole::Support, .content = std::move(content)};
    }
  }
  // The service's own configuration in that directory stays.
  spec.files.insert(state.files.begin(), state.files.end());
  spec.directory_modes.insert(state.directory_modes.begin(), state.directory_modes.end());
  spec.scratch_directories.insert(state.directory);
  spec.substituted_paths.insert(state.directory);
  if (!initialiser.extra_argument.empty()) spec.arguments.emplace_back(initialiser.extra_argument);
  ReplicaSettings& settings = spec.settings;
  if (!settings.login.empty() || !settings.authentication_prefix.empty()) return;
  if (!initialiser.login.empty()) settings.login = {Bytes(initialiser.login)};
  settings.authentication_prefix = initialiser.authentication_prefix;
}

}  // namespace tocsin
