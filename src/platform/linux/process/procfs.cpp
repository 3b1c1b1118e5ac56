#include "platform/linux/process/procfs.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <ctime>

#include "platform/files.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

// Reads a file that fits one read, which takes fewer syscalls than read_file.
std::string read_short_file(const FileDescriptor& file) {
  std::array<char, 1024> buffer;
  const ssize_t length = pread(file.get(), buffer.data(), buffer.size(), 0);
  return length > 0 ? std::string(buffer.data(), length) : std::string();
}

std::string read_task_file(int task_id, std::string_view name) {
  return read_short_file(open_task_file(task_id, name));
}

// Removes and returns the text before the first separator.
std::string_view take_field(std::string_view& text, char separator = ' ') {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

std::uint64_t parse_number(std::string_view text, int base) {
  if (text.starts_with("0x")) text.remove_prefix(2);
  std::uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, base);
  return value;
}

// Fields are numbered as in proc(5). The second is the name, which may contain spaces.
std::uint64_t parse_stat_field(std::string_view text, int field_number) {
  text.remove_prefix(std::min(text.size(), text.rfind(')')));
  for (int number = 2; number < field_number; ++number) take_field(text);
  return parse_number(take_field(text), 10);
}

std::string remove_deleted_suffix(std::string_view path) {
  constexpr std::string_view kSuffix = " (deleted)";
  if (path.ends_with(kSuffix)) path.remove_suffix(kSuffix.size());
  return std::string(path);
}

MemoryMapping parse_mapping(std::string_view line) {
  MemoryMapping mapping;
  mapping.start = parse_number(take_field(line, '-'), 16);
  mapping.end = parse_number(take_field(line), 16);
  const std::string_view permissions = take_field(line);
  mapping.is_writable = permissions.find('w') != std::string_view::npos;
  mapping.is_executable = permissions.find('x') != std::string_view::npos;
  mapping.is_inaccessible = permissions.starts_with("---");
  mapping.is_shared = permissions.ends_with('s');
  mapping.file_offset = parse_number(take_field(line), 16);
  const std::uint64_t device_major = parse_number(take_field(line, ':'), 16);
  mapping.device = makedev(device_major, parse_number(take_field(line), 16));
  mapping.inode = parse_number(take_field(line), 10);
  line.remove_prefix(std::min(line.size(), line.find_first_not_of(' ')));
  mapping.path = remove_deleted_suffix(line);
  return mapping;
}

// Before Linux 5.16, wchan shows a task that is being woken as blocked.
bool has_reliable_wait_channel() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "5.16") >= 0;
}

// Adds the populated parts of `range` with the PAGEMAP_SCAN request of Linux 6.7, which skips empty
// page tables. Returns the address up to which it has done so.
std::uint64_t scan_populated_pages(const FileDescriptor& pagemap, AddressRange range,
                                   std::vector<AddressRange>& populated) {
  // struct page_region and struct pm_scan_arg, which Debian 12's headers lack.
  struct Region {
    std::uint64_t start, end, categories;
  };
  struct Request {
    std::uint64_t size, flags, start, end, walk_end, regions, region_count, max_page_count;
    std::uint64_t inverted_categories, all_categories, any_categories, returned_categories;
  };
  constexpr std::uint64_t kPresentOrSwapped = 1 << 3 | 1 << 4;
  std::array<Region, 256> regions;
  while (range.start < range.end) {
    Request request{.size = sizeof(Request),
                    .start = range.start,
                    .end = range.end,
                    .regions = reinterpret_cast<std::uint64_t>(regions.data()),
                    .region_count = regions.size(),
                    .any_categories = kPresentOrSwapped};
    const int count = ioctl(pagemap.get(), _IOWR('f', 16, Request), &request);
    if (count < 0 || request.walk_end <= range.start) break;
    for (const Region& region : std::span(regions).first(count))
      populated.push_back({region.start, region.end});
    range.start = request.walk_end;
  }
  return range.start;
}

}  // namespace

std::vector<MemoryMapping> read_memory_mappings(int task_id) {
  const Bytes content = read_file(fmt::format("/proc/{}/maps", task_id)).value_or("");
  std::vector<MemoryMapping> mappings;
  for (std::string_view text = content; !text.empty();) {
    mappings.push_back(parse_mapping(take_field(text, '\n')));
  }
  return mappings;
}

std::vector<AddressRange> list_populated_ranges(int task_id, std::span<const AddressRange> ranges) {
  constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
  const std::uint64_t page_bytes = sysconf(_SC_PAGESIZE);
  const FileDescriptor file(
      open(fmt::format("/proc/{}/pagemap", task_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<AddressRange> populated;
  std::array<std::uint64_t, 2048> buffer;
  for (auto [address, end] : ranges) {
    address = scan_populated_pages(file, {address, end}, populated);
    while (address < end) {
      const auto entries = std::span(buffer).first(
          std::min(buffer.size(), (end - address + page_bytes - 1) / page_bytes));
      std::ranges::fill(entries, kPresentOrSwapped);
      std::ignore = pread(file.get(), entries.data(), entries.size_bytes(),
                          static_cast<off_t>(address / page_bytes * sizeof(std::uint64_t)));
      for (const std::uint64_t entry : entries) {
        if ((entry & kPresentOrSwapped) != 0) {
          if (populated.empty() || populated.back().end != address)
            populated.push_back({address, address});
          populated.back().end += page_bytes;
        }
        address += page_bytes;
      }
    }
  }
  return populated;
}

std::uint64_t read_page_fault_count(int process_id) {
  constexpr int kMinorFaultField = 10;
  constexpr int kMajorFaultField = 12;
  const std::string content = read_short_file(
      FileDescriptor(open(fmt::format("/proc/{}/stat", process_id).c_str(), O_RDONLY | O_CLOEXEC)));
  return parse_stat_field(content, kMinorFaultField) + parse_stat_field(content, kMajorFaultField);
}

std::vector<int> list_task_descriptors(int task_id) {
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", task_id), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    descriptors.push_back(static_cast<int>(parse_number(entry->path().filename().native(), 10)));
  }
  return descriptors;
}

char read_task_state(int task_id) { return read_task_state(open_task_file(task_id, "stat")); }

WaitKind read_wait_kind(const FileDescriptor& wchan_file) {
  // Kernel functions. Which of them a task shows depends on the kernel's version and inlining.
  constexpr auto kEventFunctions = std::to_array<std::string_view>(
      {"wait_woken", "inet_csk_accept", "__skb_wait_for_more_packets", "unix_stream_data_wait",
       "pipe_read", "anon_pipe_read", "ep_poll", "do_epoll_wait", "do_wait"});
  constexpr auto kPollFunctions = std::to_array<std::string_view>(
      {"poll_schedule_timeout", "do_poll", "do_sys_poll", "do_select", "hrtimer_nanosleep"});
  static const bool is_reliable = has_reliable_wait_channel();
  if (!is_reliable) return WaitKind::Unknown;
  const std::string content = read_short_file(wchan_file);
  std::string_view text = content;
  const std::string_view function = take_field(text, '.');  // As in "do_poll.constprop.0".
  if (function.find("futex") != std::string::npos ||
      std::ranges::count(kEventFunctions, function) > 0) {
    return WaitKind::Event;
  }
  return std::ranges::count(kPollFunctions, function) > 0 ? WaitKind::PollOrSleep
                                                          : WaitKind::Unknown;
}

char read_task_state(const FileDescriptor& stat_file) {
  const std::string content = read_short_file(stat_file);
  const std::size_t name_end = content.rfind(") ");  // The name may itself contain ") ".
  return name_end == std::string::npos ? 'X' : content[name_end + 2];
}

std::uint64_t read_start_ticks(int task_id) {
  constexpr int kStartTimeField = 22;
  return parse_stat_field(read_task_file(task_id, "stat"), kStartTimeField);
}

bool is_kernel_worker(int task_id) {
  constexpr int kFlagsField = 9;
  constexpr std::uint64_t kIoWorkerFlag = 0x10;
  constexpr std::uint64_t kUserWorkerFlag = 0x4000;  // Since Linux 6.4; before that, PF_USED_ASYNC.
  const std::uint64_t flags = parse_stat_field(read_task_file(task_id, "stat"), kFlagsField);
  return (flags & kIoWorkerFlag) != 0 ||
         ((flags & kUserWorkerFlag) != 0 && is_kernel_at_least("6.4"));
}

std::uint64_t read_heap_start(int task_id) {
  constexpr int kStartBreakField = 47;
  return parse_stat_field(read_task_file(task_id, "stat"), kStartBreakField);
}

FileDescriptor open_task_file(int task_id, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", task_id, name);
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

std::optional<BlockedSyscall> read_blocked_syscall(int task_id) {
  return read_blocked_syscall(open_task_file(task_id, "syscall"));
}

std::optional<BlockedSyscall> read_blocked_syscall(const FileDescriptor& syscall_file) {
  const std::string content = read_short_file(syscall_file);
  if (content.empty() || content.starts_with("running") || content.starts_with("-1")) {
    return std::nullopt;
  }
  std::string_view text = content;
  BlockedSyscall blocked;
  blocked.number = static_cast<std::int64_t>(parse_number(take_field(text), 10));
  for (std::uint64_t& argument : blocked.arguments) argument = parse_number(take_field(text), 16);
  blocked.stack_pointer = parse_number(take_field(text), 16);
  return blocked;
}

std::string read_status_field(int task_id, std::string_view field_name) {
  const Bytes content = read_file(fmt::format("/proc/{}/status", task_id)).value_or("");
  for (std::string_view text = content; !text.empty();) {
    std::string_view line = take_field(text, '\n');
    if (take_field(line, ':') != field_name) continue;
    take_field(line, '\t');
    return std::string(line);
  }
  return {};
}

bool is_untraced_process(int process_id) {
  if (read_status_field(process_id, "TracerPid") != "0") return false;
  const std::string state = read_status_field(process_id, "State");
  return !state.empty() && !state.starts_with('Z') && !state.starts_with('X');
}

int read_status_number(int task_id, std::string_view field_name) {
  return static_cast<int>(parse_number(read_status_field(task_id, field_name), 10));
}

std::string read_task_link(int task_id, std::string_view link_name) {
  std::error_code error;
  const Path link = fmt::format("/proc/{}/{}", task_id, link_name);
  return remove_deleted_suffix(std::filesystem::read_symlink(link, error).native());
}

std::vector<std::string> read_task_strings(int task_id, std::string_view file_name) {
  const Bytes content = read_file(fmt::format("/proc/{}/{}", task_id, file_name)).value_or("");
  std::vector<std::string> strings;
  for (std::string_view text = content; !text.empty();)
    strings.emplace_back(take_field(text, '\0'));
  return strings;
}

std::uint64_t read_signal_set(int task_id, std::string_view field_name) {
  return parse_number(read_status_field(task_id, field_name), 16);
}

bool has_signal_handler(int task_id, int signal_number) {
  return (read_signal_set(task_id, "SigCgt") >> (signal_number - 1) & 1) != 0;
}

Duration read_process_cpu_time(int process_id) {
  // The kernel's encoding of the clock's ID. clock_getcpuclockid would add a system call to check
  // it.
  constexpr unsigned kSchedulerClock = 2;
  timespec time{};
  clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(process_id) << 3 | kSchedulerClock),
                &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::uint64_t read_resident_bytes(int task_id) {
  const std::string content = read_task_file(task_id, "statm");
  std::string_view text = content;
  take_field(text);  // The virtual size.
  return parse_number(take_field(text), 10) * sysconf(_SC_PAGESIZE);
}

}  // namespace tocsin
