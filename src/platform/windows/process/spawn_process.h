#pragma once

#include "platform/child_process.h"
#include "platform/windows/io/descriptor_pipe.h"
#include "platform/windows/process/process_launch.h"

namespace tocsin {

struct SpawnedProcess {
  LaunchedProcess launched;
  std::unique_ptr<DescriptorPipe> descriptor_pipe;  // Null if it has only standard streams.
};

// Like ChildProcess::spawn, with the environment, token, desktop and directory of `launch`.
[[nodiscard]] Result<SpawnedProcess> spawn_process(const SpawnOptions& options,
                                                   LaunchOptions launch);

// Of the running executable.
[[nodiscard]] Path get_program_path();

}  // namespace tocsin
