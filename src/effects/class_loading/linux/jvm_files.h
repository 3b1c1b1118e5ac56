#pragma once

#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Adds what a JVM reads only when a request needs it, so that its start has not shown it: the
// JDK's settings, which Debian keeps in /etc, and the class and JAR files of its class path.
// It also adds the source file that the command runs, which a traced start takes for data.
void add_jvm_files(ReplicaSpec& spec);

}  // namespace tocsin
