#include "sandbox/windows/replay/service_dispatcher.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kStatusHandle = 1;  // Any value but null.
constexpr std::size_t kMaxTableEntryCount = 256;

Bytes encode_word(std::uint64_t value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::uint64_t find_function(const TargetProcess& process, std::string_view module_name,
                            std::string_view name) {
  const LoadedModule* module = process.find_module(module_name);
  const auto offset = module != nullptr ? module->image->find_export(name) : std::nullopt;
  return offset ? module->base + *offset : 0;
}

}  // namespace

ServiceDispatcher::ServiceDispatcher(TargetProcess& process, Breakpoints& breakpoints,
                                     const std::vector<std::string>& environment)
    : process_(process), breakpoints_(breakpoints) {
  for (const std::string& variable : environment) {
    if (variable.starts_with(kServiceNameVariable))
      service_name_ = variable.substr(kServiceNameVariable.size());
  }
}

// The functions of advapi32.dll that have these names call those of sechost.dll.
Result<> ServiceDispatcher::add_hooks(const LoadedModule& module) {
  if (service_name_.empty() || !module.is_system_library || module.name != "sechost.dll") return {};
  const auto add_hook = [&](const std::string& name, Breakpoints::Handler handler) {
    return breakpoints_.add_export_breakpoint(module, name, this, std::move(handler));
  };
  const auto return_handle = [this](StoppedThread& thread) {
    breakpoints_.skip_function(thread, kStatusHandle);
  };
  for (const std::string suffix : {"A", "W"}) {
    TOCSIN_RETURN_IF_ERROR(add_hook(
        "StartServiceCtrlDispatcher" + suffix,
        std::bind_front(&ServiceDispatcher::handle_dispatcher_start, this, suffix == "W")));
    TOCSIN_RETURN_IF_ERROR(add_hook("RegisterServiceCtrlHandler" + suffix, return_handle));
    TOCSIN_RETURN_IF_ERROR(add_hook("RegisterServiceCtrlHandlerEx" + suffix, return_handle));
  }
  return add_hook("SetServiceStatus",
                  std::bind_front(&ServiceDispatcher::handle_status_report, this));
}

// A service with its own process may give any name, so the first entry is the default.
std::uint64_t ServiceDispatcher::find_service_main(std::uint64_t table_address,
                                                   bool is_wide) const {
  std::uint64_t first_function = 0;
  for (std::size_t index = 0; index < kMaxTableEntryCount; ++index) {
    const auto entry = decode_value<SERVICE_TABLE_ENTRYW>(process_.read_memory(
        table_address + index * sizeof(SERVICE_TABLE_ENTRYW), sizeof(SERVICE_TABLE_ENTRYW)));
    if (!entry || entry->lpServiceProc == nullptr) break;
    const auto function = reinterpret_cast<std::uint64_t>(entry->lpServiceProc);
    const auto address = reinterpret_cast<std::uint64_t>(entry->lpServiceName);
    const std::string name = is_wide ? to_utf8(process_.read_wide_string(address))
                                     : process_.read_memory(address, service_name_.size() + 1);
    if (_stricmp(name.c_str(), service_name_.c_str()) == 0) return function;
    if (index == 0) first_function = function;
  }
  return first_function;
}

// Returns ServiceMain's argument vector, which holds the service's name.
std::uint64_t ServiceDispatcher::add_arguments(bool is_wide) {
  const std::wstring wide_name = to_utf16(service_name_) + L'\0';
  const Bytes name = is_wide ? Bytes(reinterpret_cast<const char*>(wide_name.data()),
                                     wide_name.size() * sizeof(wchar_t))
                             : service_name_ + '\0';
  return process_.add_constant(encode_word(process_.add_constant(name)) + encode_word(0));
}

void ServiceDispatcher::handle_dispatcher_start(bool is_wide, StoppedThread& thread) {
  const std::uint64_t service_main = find_service_main(thread.registers.Rcx, is_wide);
  const std::uint64_t create_thread = find_function(process_, "kernel32.dll", "CreateThread");
  const std::uint64_t wait = find_function(process_, "kernelbase.dll", "WaitForSingleObject");
  // A second call fails, as it does under the manager.
  if (service_main == 0 || create_thread == 0 || wait == 0 || stop_event_.is_valid())
    return breakpoints_.skip_function(thread, FALSE);
  stop_event_ = adopt_handle(CreateEventW(nullptr, TRUE, FALSE, nullptr));
  HANDLE event = nullptr;
  DuplicateHandle(GetCurrentProcess(), to_handle(stop_event_), process_.get_handle(), &event,
                  SYNCHRONIZE, FALSE, 0);
  const auto load_rax = [](std::uint64_t value) { return "\x48\xb8" + encode_word(value); };
  using namespace std::string_literals;
  // It leaves no frame, so the stack of ServiceMain can be unwound.
  const std::uint64_t thread_function = process_.add_constant(
      "\x48\x89\xca"             // mov rdx, rcx
      "\xb9\x01\x00\x00\x00"s +  // mov ecx, 1
      load_rax(service_main) +
      "\xff\xe0");  // jmp rax
  const Bytes start_thread =
      "\x48\x83\xec\x38"         // sub rsp, 0x38
      "\x31\xc9\x31\xd2"         // xor ecx, ecx; xor edx, edx
      "\x48\x89\x4c\x24\x20"     // mov [rsp + 0x20], rcx
      "\x48\x89\x4c\x24\x28"s +  // mov [rsp + 0x28], rcx
      load_rax(create_thread) +
      "\xff\xd0";  // call rax
  const Bytes wait_for_stop = load_rax(reinterpret_cast<std::uint64_t>(event)) +
                              "\x48\x89\xc1"            // mov rcx, rax
                              "\xba\xff\xff\xff\xff" +  // mov edx, INFINITE
                              load_rax(wait) +
                              "\xff\xd0"              // call rax
                              "\xb8\x01\x00\x00\x00"  // mov eax, TRUE
                              "\x48\x83\xc4\x38"      // add rsp, 0x38
                              "\xc3"s;                // ret
  thread.registers.R8 = thread_function;
  thread.registers.R9 = add_arguments(is_wide);
  thread.registers.Rip = process_.add_constant(start_thread + wait_for_stop);
}

void ServiceDispatcher::handle_status_report(StoppedThread& thread) {
  const auto status = decode_value<SERVICE_STATUS>(
      process_.read_memory(thread.registers.Rdx, sizeof(SERVICE_STATUS)));
  if (status && status->dwCurrentState == SERVICE_STOPPED && stop_event_.is_valid())
    SetEvent(to_handle(stop_event_));
  breakpoints_.skip_function(thread, TRUE);
}

}  // namespace tocsin
