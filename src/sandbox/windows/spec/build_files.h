#pragma once

#include "sandbox/windows/confinement/staging_slot.h"
#include "sandbox/windows/spec/replica_spec.h"

namespace tocsin {

// The content of a build's files. A slot's image directory mirrors the code and the configuration,
// and its work directory mirrors the configuration and the data. An argument that is the absolute
// path of a mirrored file refers to the copy.
class BuildFiles {
 public:
  // `spec` must outlive this object.
  explicit BuildFiles(const ReplicaSpec& spec);

  [[nodiscard]] Result<> write_image(const StagingSlot& slot) const;
  // Fills the work directory, which must be empty.
  [[nodiscard]] Result<LaunchOptions> prepare_launch(const StagingSlot& slot,
                                                     std::uint16_t port) const;

 private:
  using Contents = std::map<Path, std::shared_ptr<const Bytes>>;

  const ReplicaSpec* spec_;
  Contents code_;
  Contents requested_code_;  // The service may look for it below its working directory.
  Contents configuration_;
  Contents seed_data_;
};

// Returns the slot's copy of the library at an absolute path, or an empty path.
[[nodiscard]] Path find_library_copy(const StagingSlot& slot, const Path& path);
// Returns what the live service would use instead of a replica's absolute path, or an empty path.
[[nodiscard]] Path get_original_path(const StagingSlot& slot, const Path& path);

}  // namespace tocsin
