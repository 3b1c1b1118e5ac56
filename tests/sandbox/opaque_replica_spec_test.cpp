#include "sandbox/opaque_replica_spec.h"

#include <gtest/gtest.h>

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {
namespace {

TEST(OpaqueReplicaSpec, only_a_further_library_extends_a_build) {
  const ReplicaSpec earlier{
      .files = {{"/bin/service", {.role = FileRole::Code, .content = "code"}},
                {"/etc/service.conf", {.role = FileRole::Configuration, .content = "a"}}}};
  EXPECT_FALSE(OpaqueReplicaSpec(earlier).extends_build(earlier));
  ReplicaSpec later = earlier;
  later.files["/lib/codec.so"] = {.role = FileRole::Code, .content = "library"};
  EXPECT_TRUE(OpaqueReplicaSpec(later).extends_build(earlier));
  for (const char* path : {"/bin/service", "/etc/service.conf", "/etc/included.conf"}) {
    ReplicaSpec changed = later;
    changed.files.try_emplace(path, ReplicaFile{FileRole::Configuration}).first->second.content =
        "b";
    EXPECT_FALSE(OpaqueReplicaSpec(changed).extends_build(earlier)) << path;
  }
}

}  // namespace
}  // namespace tocsin
