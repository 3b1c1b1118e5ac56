#pragma once

#include "execution_filter/execution_filter.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// Makes the replicas of `spec` preload allocator/exact_allocator.cpp, if a filter checks heap
// allocations and the build takes malloc from a shared glibc.
void add_exact_allocator(const ExecutionFilterSet& filters, ReplicaSpec& spec);

}  // namespace tocsin
