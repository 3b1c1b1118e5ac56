#pragma once

#include <map>
#include <string>

#include "common/digest.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Computes build identities. An identity covers the names and content of code files, the content of
// configuration files, and the arguments. It leaves out what differs between hosts that run the
// same build: directories, the private port, arguments that are paths, and the environment.
class BuildHasher {
 public:
  // An open file is read again only if its metadata has changed since the previous call.
  [[nodiscard]] BuildId compute_build_id(const ReplicaSpec& spec);

 private:
  struct HashedFile {
    FileMetadata metadata;
    Digest digest;
  };

  [[nodiscard]] Digest hash_open_file(const std::string& path, int descriptor);

  std::map<std::string, HashedFile> hashed_files_;
};

}  // namespace tocsin
