#pragma once

#include <optional>
#include <string>

#include "store/database.h"
#include "store/records.h"

// The tables, the statements that write them and the checks that they are intact.
namespace tocsin {

// Creates the tables in an empty database. Fails if the database has another format version.
[[nodiscard]] Result<> ensure_schema(Database& database);

// Reads all of a newly opened database and describes the first damage found. An error means that
// the check could not run (for example, an I/O error), which is not evidence of damage.
[[nodiscard]] Result<std::optional<std::string>> find_damage(Database& database);

// Takes the compilation of its statements out of the first commit of an alert and its filter.
[[nodiscard]] Result<> prepare_proof_writes(Database& database);

// Requires an open transaction.
[[nodiscard]] Result<> apply_write(Database& database, const StoreWrite& write);

}  // namespace tocsin
