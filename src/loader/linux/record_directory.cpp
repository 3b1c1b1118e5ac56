#include "loader/linux/record_directory.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

constexpr std::string_view kRecordExtension = ".record";

}  // namespace

Path RecordDirectory::get_record_path(ServiceId service_id) const {
  return path_ / fmt::format("{}{}", service_id, kRecordExtension);
}

Result<AttachmentRecords> RecordDirectory::load_records() const {
  AttachmentRecords records;
  if (path_.empty()) return records;
  if (mkdir(path_.c_str(), 0700) != 0 && errno != EEXIST)
    return make_system_error("cannot create {}", path_.native());
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    const Path& path = entry.path();
    if (path.extension() != kRecordExtension) continue;
    const auto service_id = std::strtoul(path.stem().c_str(), nullptr, 10);
    TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(path));
    loader_wire::Attachment record;
    if (service_id != 0 && service_id < kServiceIdLimit && record.ParseFromString(encoding) &&
        !record.cgroup_directory().empty()) {
      records[service_id] = std::move(record);
      continue;
    }
    spdlog::error("{} is damaged; its service is attached again by its agent", path.native());
    unlink(path.c_str());
  }
  return records;
}

Result<> RecordDirectory::save_record(ServiceId service_id,
                                      const loader_wire::Attachment& record) const {
  const Path path = get_record_path(service_id);
  const Bytes encoding = record.SerializeAsString();
  if (path_.empty() || read_file(path).value_or("") == encoding) return {};
  return write_file_atomically(path, encoding, 0600);
}

void RecordDirectory::remove_record(ServiceId service_id) const {
  if (!path_.empty() && unlink(get_record_path(service_id).c_str()) == 0)
    std::ignore = sync_file(path_);
}

}  // namespace tocsin
