#pragma once

#include "common/result.h"
#include "loader/loader.pb.h"

namespace tocsin {

// Asks systemd for the record's unit, cgroup_directory and activated_ports. An error changes none.
[[nodiscard]] Result<> locate_attachment(const std::string& unit_name,
                                         loader_wire::Attachment& record);

}  // namespace tocsin
