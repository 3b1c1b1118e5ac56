#include "platform/child_process.h"

namespace tocsin {

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  kill_and_reap();
  pid_ = other.pid_;
  pidfd_ = std::move(other.pidfd_);
  exit_status_ = other.exit_status_;
  resources_ = std::move(other.resources_);
  return *this;
}

ChildProcess::~ChildProcess() { kill_and_reap(); }

void ChildProcess::kill_and_reap() {
  if (!pidfd_.is_valid()) return;
  send_signal(kKillSignal);
  std::ignore = wait_for_exit();
}

std::vector<char*> make_c_string_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace tocsin
