#include "adoption/windows/service_list.h"

#include <ws2tcpip.h>
// These need <ws2tcpip.h>.
#include <iphlpapi.h>
#include <tlhelp32.h>

#include <bit>

#include "alert/alert.h"
#include "platform/child_process.h"
#include "platform/windows/io/open_file.h"
#include "sandbox/windows/debug/pe_image.h"
#include "supervisor/windows/host_command.h"

namespace tocsin {
namespace {

constexpr std::uint16_t kFirstDynamicPort = 49152;

using PortsByProcess = std::multimap<DWORD, ListeningPort>;

asio::ip::address get_local_ip(const auto& row) {
  if constexpr (requires { row.dwLocalAddr; }) {
    return asio::ip::address_v4(ntohl(row.dwLocalAddr));
  } else {
    return asio::ip::address_v6(std::to_array(row.ucLocalAddr));
  }
}

template <typename Table>
Result<> add_ports(PortsByProcess& ports, Protocol protocol, ULONG family) {
  std::vector<BYTE> buffer(sizeof(Table));
  auto length = static_cast<DWORD>(buffer.size());
  DWORD code = ERROR_INSUFFICIENT_BUFFER;
  while (code == ERROR_INSUFFICIENT_BUFFER) {
    buffer.resize(length);
    code = protocol == Protocol::Tcp
               ? GetExtendedTcpTable(buffer.data(), &length, FALSE, family,
                                     TCP_TABLE_OWNER_PID_LISTENER, 0)
               : GetExtendedUdpTable(buffer.data(), &length, FALSE, family, UDP_TABLE_OWNER_PID, 0);
  }
  if (code == ERROR_NOT_SUPPORTED && family == AF_INET6) return {};
  if (code != NO_ERROR)
    return make_error("cannot list the sockets: {}", describe_win32_error(code));
  const auto& table = *reinterpret_cast<const Table*>(buffer.data());
  for (const auto& row : std::span(&table.table[0], table.dwNumEntries)) {
    const asio::ip::address address = get_local_ip(row);
    const std::uint16_t port = ntohs(static_cast<std::uint16_t>(row.dwLocalPort));
    // These belong to a client or to a socket pair, and differ after each start.
    if (port >= kFirstDynamicPort && (protocol == Protocol::Udp || address.is_loopback())) continue;
    ports.emplace(row.dwOwningPid, ListeningPort{protocol, {address.to_string(), port}});
  }
  return {};
}

Result<PortsByProcess> list_ports() {
  PortsByProcess ports;
  TOCSIN_RETURN_IF_ERROR(add_ports<MIB_TCPTABLE_OWNER_PID>(ports, Protocol::Tcp, AF_INET));
  TOCSIN_RETURN_IF_ERROR(add_ports<MIB_TCP6TABLE_OWNER_PID>(ports, Protocol::Tcp, AF_INET6));
  TOCSIN_RETURN_IF_ERROR(add_ports<MIB_UDPTABLE_OWNER_PID>(ports, Protocol::Udp, AF_INET));
  TOCSIN_RETURN_IF_ERROR(add_ports<MIB_UDP6TABLE_OWNER_PID>(ports, Protocol::Udp, AF_INET6));
  return ports;
}

std::optional<std::uint64_t> read_creation_time(DWORD process_id) {
  const FileDescriptor process =
      adopt_handle(OpenProcess(PROCESS_QUERY_LIMITED_INFORMATION, FALSE, process_id));
  FILETIME time{};
  FILETIME unused_time{};
  if (!process.is_valid() ||
      !GetProcessTimes(to_handle(process), &time, &unused_time, &unused_time, &unused_time))
    return std::nullopt;
  return std::bit_cast<std::uint64_t>(time);
}

// By the parent's ID. A process that is older than its parent had another one with that ID.
std::multimap<DWORD, DWORD> list_children() {
  std::multimap<DWORD, DWORD> children;
  const FileDescriptor snapshot = adopt_handle(CreateToolhelp32Snapshot(TH32CS_SNAPPROCESS, 0));
  PROCESSENTRY32W entry{.dwSize = sizeof(entry)};
  for (BOOL has_entry = Process32FirstW(to_handle(snapshot), &entry); has_entry != FALSE;
       has_entry = Process32NextW(to_handle(snapshot), &entry)) {
    const auto parent_time = read_creation_time(entry.th32ParentProcessID);
    if (parent_time && read_creation_time(entry.th32ProcessID) >= parent_time)
      children.emplace(entry.th32ParentProcessID, entry.th32ProcessID);
  }
  return children;
}

std::vector<ListeningPort> list_service_ports(DWORD process_id, const PortsByProcess& all_ports,
                                              const std::multimap<DWORD, DWORD>& children) {
  std::vector<DWORD> process_ids{process_id};
  std::set<std::tuple<Protocol, std::uint16_t, std::string>> found_ports;
  for (std::size_t index = 0; index < process_ids.size(); ++index) {
    for (auto [entry, end] = children.equal_range(process_ids[index]); entry != end; ++entry) {
      if (std::ranges::count(process_ids, entry->second) == 0) process_ids.push_back(entry->second);
    }
    for (auto [entry, end] = all_ports.equal_range(process_ids[index]); entry != end; ++entry) {
      const auto& [protocol, listen] = entry->second;
      found_ports.emplace(protocol, listen.port, listen.address);
    }
  }
  std::vector<ListeningPort> ports;
  for (const auto& [protocol, port, address] : found_ports) {
    const bool is_ipv4 = address.find(':') == std::string::npos;
    // The guard's wildcard listener also serves these.
    if ((address != "::" && found_ports.contains({protocol, port, "::"})) ||
        (is_ipv4 && address != "0.0.0.0" && found_ports.contains({protocol, port, "0.0.0.0"})))
      continue;
    ports.push_back({protocol, {address, port}});
  }
  return ports;
}

std::string make_default_name(const std::string& windows_service) {
  std::string name = windows_service.substr(0, kMaxServiceNameBytes);
  for (char& byte : name) {
    byte =
        validate_service_name(std::string{'a', byte}) ? static_cast<char>(std::tolower(byte)) : '_';
  }
  if (name.starts_with('.')) name.front() = '_';
  return name;
}

std::string expand_variables(const std::string& text) {
  std::wstring result(32768, L'\0');
  ExpandEnvironmentStringsW(to_utf16(text).c_str(), result.data(),
                            static_cast<DWORD>(result.size()));
  return to_utf8(result.c_str());
}

std::string find_refusal(const WindowsServiceConfig& config, const Result<std::string>& program,
                         bool shares_image_path) {
  if (!program) return program.error().message;
  const Path path = get_final_path(Path(*program));
  if (_wcsicmp(path.filename().c_str(), L"tocsin.exe") == 0) return "it is Tocsin's agent";
  if (_strnicmp(path.string().c_str(), expand_variables(R"(%SystemRoot%\)").c_str(),
                expand_variables(R"(%SystemRoot%\)").size()) == 0)
    return "its program is in the Windows directory, as svchost.exe is";
  if (config.is_launch_protected) return "it is a protected process, which cannot be debugged";
  if (config.type != SERVICE_WIN32_OWN_PROCESS &&
      (config.type != SERVICE_WIN32_SHARE_PROCESS || shares_image_path))
    return "it shares its process with another service, is interactive, or belongs to a user";
  if (!open_file(path, GENERIC_READ).and_then(PeImage::open)) return "it is no x86-64 program";
  if (config.is_disabled) return "it is disabled, so it would not start again";
  return "";
}

void add_table(DiscoveredService& service, const ServiceConfig& table) {
  service.name = table.name;
  service.has_table = true;
  service.ports.clear();
  for (std::size_t index = 0; index < table.guard.count_listeners(); ++index) {
    const auto listener = table.guard.get_listener(index);
    service.ports.push_back({listener.protocol, listener.listen});
  }
}

}  // namespace

bool is_same_service(const std::string& left_name, const std::string& right_name) {
  return CompareStringOrdinal(to_utf16(left_name).c_str(), -1, to_utf16(right_name).c_str(), -1,
                              TRUE) == CSTR_EQUAL;
}

const ServiceConfig* find_service_table(const Config& config, const std::string& windows_service) {
  const auto table = std::ranges::find_if(config.services, [&](const ServiceConfig& entry) {
    return is_same_service(entry.supervisor.windows_service, windows_service);
  });
  return table == config.services.end() ? nullptr : &*table;
}

Result<std::vector<DiscoveredService>> discover_windows_services(const Config& config) {
  TOCSIN_ASSIGN_OR_RETURN(entries, list_windows_services());
  TOCSIN_ASSIGN_OR_RETURN(ports, list_ports());
  const std::multimap<DWORD, DWORD> children = list_children();
  std::vector<Result<WindowsServiceConfig>> settings;
  for (const WindowsServiceEntry& entry : entries)
    settings.push_back(
        WindowsService::open(entry.name).and_then(std::mem_fn(&WindowsService::read_config)));
  std::vector<DiscoveredService> services;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const auto& [name, status] = entries[index];
    DiscoveredService& service =
        services.emplace_back(DiscoveredService{name, make_default_name(name)});
    if (status.dwCurrentState != SERVICE_STOPPED && status.dwProcessId != 0)
      service.ports = list_service_ports(status.dwProcessId, ports, children);
    if (const ServiceConfig* table = find_service_table(config, name)) add_table(service, *table);
    if (!settings[index]) {
      service.refusal = settings[index].error().message;
      continue;
    }
    const std::string& image_path = settings[index]->image_path;
    const std::optional<HostCommand> command = parse_host_command(image_path);
    const Result<std::string> program =
        find_command_program(expand_variables(command ? command->original_command : image_path));
    const auto has_same_path = [&](const Result<WindowsServiceConfig>& other) {
      return other && is_same_service(other->image_path, image_path);
    };
    service.program = program.value_or("");
    service.is_hosted = command.has_value();
    service.refusal =
        find_refusal(*settings[index], program, std::ranges::count_if(settings, has_same_path) > 1);
  }
  for (const ServiceConfig& table : config.services) {
    const std::string& name = table.supervisor.windows_service;
    if (name.empty() || std::ranges::any_of(entries, [&](const WindowsServiceEntry& entry) {
          return is_same_service(entry.name, name);
        }))
      continue;
    add_table(services.emplace_back(
                  DiscoveredService{.windows_service = name, .refusal = "it is not installed"}),
              table);
  }
  return services;
}

}  // namespace tocsin
