#pragma once

#include <filesystem>

#include "store/records.h"

namespace tocsin {

// Returns the intact records of a damaged database, which stays unchanged. An alert is left out
// if its filter is lost, so that the overlay fetches and proves it again.
[[nodiscard]] StoreTransaction read_intact_records(const std::filesystem::path& path);

}  // namespace tocsin
