#pragma once

#include <cstdint>
#include <map>

#include "loader/loader.pb.h"
#include "platform/files.h"

namespace tocsin {

using ServiceId = std::uint32_t;
using AttachmentRecords = std::map<ServiceId, loader_wire::Attachment>;

// One file for each attachment. With an empty path it stores nothing.
class RecordDirectory {
 public:
  explicit RecordDirectory(Path path) : path_(std::move(path)) {}

  // Creates the directory if necessary. A damaged record is logged and removed.
  [[nodiscard]] Result<AttachmentRecords> load_records() const;
  // Durable on return. An unchanged record needs no space on the disk.
  [[nodiscard]] Result<> save_record(ServiceId service_id,
                                     const loader_wire::Attachment& record) const;
  void remove_record(ServiceId service_id) const;
  [[nodiscard]] Path get_record_path(ServiceId service_id) const;

 private:
  Path path_;
};

}  // namespace tocsin
