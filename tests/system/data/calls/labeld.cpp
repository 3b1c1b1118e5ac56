// The toy of labeld.c in C++, with popen.
#include <arpa/inet.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <string>
#include <thread>

namespace {

std::string run_script(const std::string& script) {
  FILE* const pipe = popen(script.c_str(), "re");
  if (pipe == nullptr) return "FAILED";
  std::string output(512, '\0');
  output.resize(fread(output.data(), 1, output.size(), pipe));
  pclose(pipe);
  std::replace(output.begin(), output.end(), '\n', ' ');
  return "OK " + output;
}

std::string handle_request(const std::string& line) {
  static std::atomic<int> job_count;
  if (line.rfind("LABEL ", 0) == 0) return run_script("echo " + line.substr(6));
  if (line == "SYSTEM") return run_script("uname");
  return run_script("echo job" + std::to_string(++job_count) + " | cut -c -3");
}

void serve_client(int client_fd) {
  FILE* const input = fdopen(client_fd, "r");
  for (char line[512]; fscanf(input, " %511[^\n]", line) == 1;)
    dprintf(client_fd, "%s\n", handle_request(line).c_str());
  fclose(input);
}

}  // namespace

int main(int argc, char** argv) {
  const sockaddr_in address{AF_INET, htons(std::stoi(argv[argc - 1])), {htonl(INADDR_LOOPBACK)}};
  const int listen_fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (bind(listen_fd, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listen_fd, 128) != 0)
    return 1;
  for (;;) std::thread(serve_client, accept4(listen_fd, nullptr, nullptr, SOCK_CLOEXEC)).detach();
}
