#pragma once

#include "platform/files.h"
#include "scenario/seeded_random.h"

// Faults of one host's data directory. All leave the event log alone, since the drill reads it, and
// throw a std::exception on failure.
namespace tocsin::drill {

// Copies the store aside. The agent must not be writing to it.
void save_store_snapshot(const Path& data_directory);

// The agent must not be running during these three.
void restore_store_snapshot(const Path& data_directory);
void remove_store(const Path& data_directory);
// Overwrites every store file with random bytes, from a random offset in its first half.
void damage_store(const Path& data_directory, scenario::SeededRandom& random);

// Puts the data directory on a small tmpfs. Call it in a private mount namespace, before the
// agent's first start.
void mount_small_disk(const Path& data_directory);
// Takes or releases all the free space of that tmpfs.
void set_disk_full(const Path& data_directory, bool is_full);

}  // namespace tocsin::drill
