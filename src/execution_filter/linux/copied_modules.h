#pragma once

#include <deque>

#include "execution_filter/linux/code/module_image.h"
#include "execution_filter/linux/derivation.h"

namespace tocsin {

// A library that the service extracts under a random name at its start, as JNI loaders do, has one
// name in the build and another in each replica. This translates the names of recent replicas.
class CopiedModules {
 public:
  explicit CopiedModules(std::shared_ptr<BuildImages> images) : images_(std::move(images)) {}

  // Call it with one task of each process of a replica, before each run.
  void observe_replica(const std::vector<int>& task_ids);

  // Names copies by their content, so that the result is equal in every run and on every host.
  [[nodiscard]] std::string normalize_code_location(std::string code_location) const;
  // Like derive_execution_filter. A check in a copy is placed in each of the build's copies.
  [[nodiscard]] Result<ExecutionFilter> derive_filter(Violation violation,
                                                      const TrialSetup& setup) const;

 private:
  struct Copy {
    std::string name;
    std::string build_module;
  };

  void observe_task(int task_id);

  std::shared_ptr<BuildImages> images_;
  std::deque<Copy> copies_;  // Oldest first.
  bool has_observed_replica_ = false;
};

}  // namespace tocsin
