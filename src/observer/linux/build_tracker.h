#pragma once

#include <optional>

#include "observer/linux/launch_history.h"
#include "observer/linux/read_watch.h"
#include "observer/linux/spec_recorder.h"
#include "platform/clock.h"
#include "supervisor/linux/build_identity.h"
#include "supervisor/settings.h"

namespace tocsin {

// What a scan has found about a server that listens.
struct ServerSnapshot {
  int process_id = 0;
  TimePoint start_time;
  Launch launch;
  std::vector<BackendRoute> listeners;      // Those of select_listeners.
  std::map<std::string, Path> mapped_code;  // See list_mapped_code.
  std::optional<UserIdentity> identity{};   // See RecorderOptions.
  std::vector<std::string> listed_files{};  // Added to replica.files, so that replicas run them.
};

// Keeps the ReplicaSpec and the build ID of an attached service equal to what it runs. A recording
// takes several replica starts, so it runs in the background, and only if something has changed.
class BuildTracker {
 public:
  enum class Cause : std::uint8_t {
    Scan,    // A change on disk concerns the server only if ReadWatch shows that it has read it.
    Reload,  // After a signal, it may have read its configuration and scripts again.
    RestartAfterCrash,
    Start,
  };
  struct Build {
    ReplicaSpec spec;
    BuildId build_id;
    std::vector<BackendRoute> listeners;         // By listener index; not empty.
    std::vector<std::string> unprotected_ports;  // See RunningService.
  };

  explicit BuildTracker(UserIdentity agent_identity) : agent_identity_(agent_identity) {}

  // Takes effect at the next follow_server.
  void set_settings(const SupervisorSettings& settings);
  // For an operator's reload: the files that now exist count as installed, unless already mapped.
  void accept_installed_files();
  void follow_server(const ServerSnapshot& server, Cause cause);

  // Readable once the recording has ended; -1 if there is none.
  [[nodiscard]] int get_descriptor() const;
  // Call follow_server afterwards, because the server may have changed meanwhile.
  void finish_recording();

  // Null while a recording of another build is in progress.
  [[nodiscard]] const std::shared_ptr<const Build>& get_build() const { return build_; }

 private:
  enum class Change : std::uint8_t { None, SupportFile, Build };
  using FileVersions = std::map<std::string, FileMetadata>;
  struct Recording {
    ReplicaSpec spec;
    std::optional<SpecRecorder> recorder;
    std::int64_t start_time_ns = 0;
  };

  [[nodiscard]] ReplicaSpec describe_server(const ServerSnapshot& server) const;
  // Returns the installed files that the server has mapped and the build lacks.
  [[nodiscard]] std::map<std::string, ReplicaFile> open_new_code(const ServerSnapshot& server);
  void update_reads(int server_id);
  // Returns the entries of disk_versions_ whose version on disk the server may have read.
  [[nodiscard]] std::set<std::string> list_read_paths(Cause cause) const;
  [[nodiscard]] Change find_change(const Launch& launch,
                                   const std::set<std::string>& read_paths) const;
  // Makes the next recording read the files of `change` from disk.
  void forget_files(Change change, Cause cause, const std::set<std::string>& read_paths);
  void mark_uncertain_files(ReplicaSpec& spec);
  [[nodiscard]] bool have_ports_changed(const ServerSnapshot& server);
  void start_recording(ReplicaSpec spec, const ServerSnapshot& server);

  UserIdentity agent_identity_;
  SupervisorSettings settings_;
  BuildHasher hasher_;
  Path root_ = "/";  // See find_service_root.
  std::optional<Recording> recording_;
  std::shared_ptr<const Build> build_;
  std::optional<Launch> launch_;         // Of the latest recording.
  std::vector<BackendRoute> listeners_;  // The same.
  std::vector<BackendRoute> scanned_listeners_;
  TimePoint port_change_time_;  // Of scanned_listeners_.
  // Of the files that the next recording keeps, and of their directories in /etc.
  FileVersions disk_versions_;
  std::map<std::string, ReplicaFile> kept_files_;
  ReadWatch reads_;
  TimePoint reload_deadline_;       // Until then, an open of a script belongs to the latest reload.
  bool has_pending_reads_ = false;  // A recording has kept follow_server from using them.
  // Unix time, until the first recording of a server that is older than this object has ended.
  std::optional<std::int64_t> unobserved_start_time_ns_;
  // Configuration that has changed between that start and the recording, and has not been read
  // since.
  std::set<std::string> uncertain_paths_;
  TimePoint creation_time_ = get_current_time();
  // The device and inode numbers of the mapped files that were not installed.
  std::set<std::pair<std::uint64_t, std::uint64_t>> data_inodes_;
  Cause deferred_cause_ = Cause::Scan;  // The strongest since recording_ started.
  bool has_new_settings_ = false;
  // Unix time. A crash does not advance it, because a client can cause one.
  std::int64_t installation_time_ns_ = 0;
  std::int64_t deployment_time_ns_ = 0;  // See ReplicaSpecBuilder::set_deployment_time.
  TimePoint retry_time_;                 // After a recording that has failed.
};

}  // namespace tocsin
