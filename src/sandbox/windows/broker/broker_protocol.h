#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "platform/files.h"

// The channel between a worker and its broker. The broker trusts nothing that the worker sends, so
// a request holds only numbers: an operation, then its operands, each of 16 bits.
namespace tocsin {

enum class BrokerOperation : std::uint16_t {
  OpenContainer = 1,   // The operands are the permitted ports. The reply is a ContainerGrant.
  CloseContainer = 2,  // The operand is ContainerGrant::index. There is no reply.
};
inline constexpr std::size_t kMaxContainerCount = 64;
inline constexpr std::size_t kMaxContainerPortCount = 256;

// What the broker sends first.
struct BrokerSetup {
  std::string account_sid;  // In the worker's token, and in no other service's.
  std::string staging_directory;
  std::vector<std::string> secret_paths;  // The worker must be unable to open these files.
  Bytes payload;
};

// An AppContainer package whose traffic is blocked, and its desktop.
struct ContainerGrant {
  std::uint16_t index = 0;
  std::string package_name;
  std::string desktop_name;  // For STARTUPINFO.
};

// The name repeats, so that the profiles of killed workers do not accumulate.
[[nodiscard]] std::string make_package_name(const Path& staging_directory, std::size_t index);

struct ContainerResources {
  std::string desktop_name;
  std::vector<std::shared_ptr<void>> handles;
};
using ContainerFactory = std::function<Result<ContainerResources>(
    const std::string& package_name, const std::set<std::uint16_t>& ports)>;

// The broker's end. Destruction unblocks the packages, so their processes must have ended.
class BrokerServer {
 public:
  BrokerServer(int channel, ContainerFactory make_container)
      : channel_(channel), make_container_(std::move(make_container)) {}

  // Returns when the worker closes the channel. Fails at the first invalid request.
  [[nodiscard]] Result<> serve_worker(BrokerSetup setup);

 private:
  [[nodiscard]] Result<ContainerGrant> open_container(const std::string& staging_directory,
                                                      const std::set<std::uint16_t>& ports);

  int channel_;
  ContainerFactory make_container_;
  std::map<std::uint16_t, ContainerResources> containers_;
};

// The worker's end. Thread-safe.
class BrokerClient {
 public:
  explicit BrokerClient(int channel) : channel_(channel) {}

  // Call it first. The client keeps account_sid.
  [[nodiscard]] Result<BrokerSetup> receive_setup();
  [[nodiscard]] const std::string& get_account_sid() const { return account_sid_; }

  [[nodiscard]] Result<ContainerGrant> open_container(const std::set<std::uint16_t>& ports);
  // The container's process must have ended.
  void close_container(std::uint16_t index);

 private:
  int channel_;
  std::string account_sid_;
  std::mutex mutex_;
};

}  // namespace tocsin
