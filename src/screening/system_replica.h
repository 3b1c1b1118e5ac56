#pragma once

// Each operating system defines ReplicaPool, LongLivedReplica, ReplicaConnection, StepWaits,
// drain_connections, start_spare_replica, get_scan_interval and ScreenedSession::check_step. They
// are on the path of every screened frame, so they are selected at compile time.
#ifdef _WIN32
#include "sandbox/windows/replay/replica_pool.h"
#include "screening/windows/long_lived_replica.h"
#else
#include "sandbox/linux/replay/replica_pool.h"
#include "screening/linux/replica_connection.h"
#endif
