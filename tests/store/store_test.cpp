#include <random>

#include "tests/store/store_fixture.h"
#include "tests/support/operating_system.h"

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StoreTest : public testing::Test {
 public:
  void reopen_store() {
    store.reset();
    store = require_value(Store::open(directory.get_path()));
  }
  void commit_writes(const StoreTransaction& writes) const {
    require_value(store->commit_transaction(writes));
  }
  void commit_alerts(int alert_count) const {
    for (int index = 0; index < alert_count; ++index) {
      commit_writes(make_alert_transaction(store->allocate_sequence()));
    }
  }
  // Closing checkpoints the log, so the result is the complete database.
  Bytes close_and_read_database() {
    store.reset();
    return require_value(read_file(database_path));
  }
  void reopen_with_database(const Bytes& content) {
    store.reset();
    std::filesystem::remove(database_path.string() + "-wal");
    require_value(write_file(database_path, content));
    reopen_store();
  }

  InstrumentedDisk disk;
  TemporaryDirectory directory;
  Path database_path = directory.get_path() / "store.db";
  std::unique_ptr<Store> store = require_value(Store::open(directory.get_path()));
};

TEST_F(StoreTest, keeps_log_and_sequence_across_restart) {
  commit_alerts(3);
  reopen_store();
  EXPECT_EQ(store->get_damage_report(), std::nullopt);
  EXPECT_EQ(store->allocate_sequence(), 4);
  EXPECT_THAT(list_sequences(store->get_reader()), ElementsAre(1, 2, 3));
  const auto alert =
      require_value(store->get_reader().find_alert(make_identifier<AlertId>(2))).value();
  EXPECT_EQ(alert.entry.key, make_filter_key(2));
  EXPECT_EQ(alert.entry.first_seen_unix_ms, 1234);
  EXPECT_EQ(alert.encoded_alert, Bytes(1000, 'a'));
  if (kIsWindows) return;  // The files inherit the directory's ACL.
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    EXPECT_EQ(entry.status().permissions(), std::filesystem::perms{0600}) << entry;
  }
}

TEST_F(StoreTest, keeps_a_saved_commit_when_power_loss_tears_the_sector_of_the_next) {
  constexpr std::uintmax_t kSectorBytes = 4096;
  commit_alerts(10);  // Enough that commits extend the log.
  const TemporaryDirectory recovered_directory;
  disk.write_synced_files(recovered_directory.get_path());
  const std::uintmax_t append_offset = file_size(directory.get_path() / "store.db-wal");
  resize_file(recovered_directory.get_path() / "store.db-wal",
              append_offset - append_offset % kSectorBytes);
  const auto recovered_store = require_value(Store::open(recovered_directory.get_path()));
  EXPECT_EQ(count_filters(recovered_store->get_reader()), 10);
}

TEST_F(StoreTest, commits_with_one_sync_and_survives_power_loss) {
  int maintenance_sync_count = 0;
  for (std::size_t alert_count = 1; alert_count <= 100; ++alert_count) {
    disk.sync_count = 0;
    commit_alerts(1);
    ASSERT_EQ(disk.sync_count, 1) << alert_count;

    const TemporaryDirectory recovered_directory;
    disk.write_synced_files(recovered_directory.get_path());
    const auto recovered_store = require_value(Store::open(recovered_directory.get_path()));
    ASSERT_EQ(count_filters(recovered_store->get_reader()), alert_count);

    disk.sync_count = 0;
    require_value(store->run_maintenance());
    maintenance_sync_count += disk.sync_count;
    if (alert_count == 10) {
      reopen_store();
    }
  }
  EXPECT_GT(maintenance_sync_count, 0);
}

TEST_F(StoreTest, is_unsynced_after_restart_until_sync_succeeds) {
  commit_alerts(1);
  // The copy is what a killed agent leaves: a log that has been written and never synced.
  const TemporaryDirectory killed_directory;
  for (const char* name : {"store.db", "store.db-wal"}) {
    require_value(write_file(killed_directory.get_path() / name,
                             require_value(read_file(directory.get_path() / name))));
  }
  disk.is_sync_failing = true;
  const auto restarted_store = require_value(Store::open(killed_directory.get_path()));
  EXPECT_EQ(count_filters(restarted_store->get_reader()), 1);
  EXPECT_TRUE(has_error(restarted_store->commit_transaction({}), "I/O error"));
  EXPECT_FALSE(restarted_store->is_synced());

  disk.is_sync_failing = false;
  require_value(restarted_store->commit_transaction({}));
  EXPECT_TRUE(restarted_store->is_synced());
  const TemporaryDirectory recovered_directory;
  store.reset();
  std::filesystem::remove_all(directory.get_path());
  disk.write_synced_files(recovered_directory.get_path());
  const auto recovered_store = require_value(Store::open(recovered_directory.get_path()));
  EXPECT_EQ(count_filters(recovered_store->get_reader()), 1);
}

TEST_F(StoreTest, applies_no_write_of_a_failed_transaction) {
  commit_alerts(1);
  StoreTransaction transaction = make_alert_transaction(2);
  transaction.emplace_back(StoredAlert{{.sequence = 1, .key = make_filter_key(3)}});
  EXPECT_FALSE(store->commit_transaction(transaction));
  EXPECT_THAT(list_sequences(store->get_reader()), ElementsAre(1));
  EXPECT_EQ(count_filters(store->get_reader()), 1);
}

TEST_F(StoreTest, ignores_repeated_transaction) {
  commit_writes(make_alert_transaction(1));
  commit_writes(make_alert_transaction(1));
  EXPECT_THAT(list_sequences(store->get_reader()), ElementsAre(1));
}

TEST_F(StoreTest, keeps_one_filter_per_build_and_bug) {
  commit_writes({StoredFilter{make_filter_key(1, 1), {}, "old"},
                 StoredFilter{make_filter_key(1, 2), {}, "other build"},
                 StoredFilter{make_filter_key(1, 1), {}, "new"}});
  StoreReader& reader = store->get_reader();
  EXPECT_EQ(count_filters(reader), 2);
  EXPECT_EQ(require_value(reader.find_filter(make_filter_key(1, 1)))->encoded_filter, "new");
  EXPECT_FALSE(require_value(reader.find_filter(make_filter_key(1, 3))));
}

TEST_F(StoreTest, keeps_marks_and_disabled_filters_across_restart) {
  const FilterKey key = make_filter_key(1);
  const auto alert_id = make_identifier<AlertId>(1);
  commit_writes({NonReproductionMark{alert_id, key.build_id},
                 DisabledFilter{"a", key.bug_id, 10, 20, "ticket 7"},
                 DisabledFilter{"b", key.bug_id, 10, std::nullopt, ""},
                 DisabledFilter{"c", key.bug_id}, FilterEnablement{"c", key.bug_id}});
  reopen_store();
  StoreReader& reader = store->get_reader();
  EXPECT_THAT(require_value(reader.list_non_reproducing_alerts(key.build_id)),
              ElementsAre(alert_id));
  EXPECT_THAT(require_value(reader.list_non_reproducing_alerts({})), ElementsAre());
  EXPECT_THAT(require_value(reader.list_disabled_filters()),
              ElementsAre(testing::FieldsAre("a", key.bug_id, 10, 20, "ticket 7"),
                          testing::FieldsAre("b", key.bug_id, 10, std::nullopt, "")));
}

TEST_F(StoreTest, refuses_second_open_of_one_directory) {
  EXPECT_TRUE(has_error(Store::open(directory.get_path()), "in use by another agent"));
}

TEST_F(StoreTest, refuses_newer_format_without_moving_it) {
  store.reset();
  require_value(require_value(Database::open(database_path, WalIndexLocation::SharedFile))
                    ->execute_script("ALTER TABLE store_info ADD format_version DEFAULT 2;"
                                     "PRAGMA user_version = 2"));
  const Bytes content = require_value(read_file(database_path));
  EXPECT_THAT([&] { reopen_with_database(content); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("format_version=2")));
  EXPECT_EQ(require_value(read_file(database_path)), content);
}

TEST_F(StoreTest, sets_damaged_database_aside) {
  commit_alerts(20);
  const Bytes content = close_and_read_database();
  const std::vector<Bytes> damaged_contents = {
      Bytes(8192, 'x'), content.substr(0, content.size() / 2),
      Bytes(content).replace(content.rfind(Bytes(100, 'f')), 1, "g")};
  int damage_count = 0;
  std::vector<std::size_t> kept_counts;
  for (const Bytes& damaged_content : damaged_contents) {
    reopen_with_database(damaged_content);
    const std::string file_name = fmt::format("damaged-store-{}.db", ++damage_count);
    EXPECT_THAT(store->get_damage_report(), testing::Optional(HasSubstr(file_name)));
    EXPECT_EQ(require_value(read_file(directory.get_path() / file_name)), damaged_content);
    kept_counts.push_back(count_filters(store->get_reader()));
    commit_writes({StoredFilter{make_filter_key(100), {}, "new"}});
    EXPECT_EQ(count_filters(store->get_reader()), kept_counts.back() + 1);
    EXPECT_LE(list_sequences(store->get_reader()).size(), kept_counts.back());
  }
  EXPECT_THAT(kept_counts, ElementsAre(0, testing::Lt(20), 20));
  // The damaged filter is empty, so that it is derived again from its alert.
  std::size_t empty_count = 0;
  require_value(store->get_reader().visit_filters("manifest", [&](const StoredFilter& filter) {
    empty_count += filter.encoded_filter.empty() ? 1 : 0;
  }));
  EXPECT_EQ(empty_count, 1U);
  EXPECT_EQ(list_sequences(store->get_reader()).size(), 20U);
}

TEST_F(StoreTest, keeps_filters_and_disablements_when_an_alert_or_the_version_is_damaged) {
  commit_alerts(3);
  commit_writes({DisabledFilter{"manifest", make_filter_key(1).bug_id, 10, 20, "ticket 7"}});
  const Bytes content = close_and_read_database();
  constexpr std::size_t kUserVersionLastByte = 63;
  for (const std::size_t offset : {content.rfind(Bytes(100, 'a')), kUserVersionLastByte}) {
    reopen_with_database(Bytes(content).replace(offset, 1, "\x81"));
    EXPECT_TRUE(store->get_damage_report());
    EXPECT_EQ(count_filters(store->get_reader()), 3);
    EXPECT_EQ(require_value(store->get_reader().list_disabled_filters()).size(), 1U);
  }
}

TEST_F(StoreTest, takes_no_failed_read_for_damage) {
  commit_alerts(3);
  for (int read_number = 1; read_number <= 40; ++read_number) {
    store.reset();
    disk.remaining_read_count = read_number;
    std::ignore = Store::open(directory.get_path());
    disk.remaining_read_count = 0;
    reopen_store();
    ASSERT_FALSE(exists(directory.get_path() / "damaged-store-1.db")) << read_number;
    ASSERT_EQ(count_filters(store->get_reader()), 3);
  }
}

TEST_F(StoreTest, reports_a_damaged_log_but_no_interrupted_write) {
  commit_alerts(3);
  const Bytes database = require_value(read_file(database_path));
  const Bytes log = require_value(read_file(database_path.string() + "-wal"));
  const auto is_damage_reported = [&](const Bytes& database_content, const Bytes& log_content) {
    const TemporaryDirectory copy;
    require_value(write_file(copy.get_path() / "store.db", database_content));
    require_value(write_file(copy.get_path() / "store.db-wal", log_content));
    return require_value(Store::open(copy.get_path()))->get_damage_report().has_value();
  };
  const std::size_t first_filter_offset = log.find(Bytes(100, 'f'));
  std::mt19937 random(1);
  for (std::size_t index = 0; index < 100; ++index) {
    Bytes damaged_log = log;
    const std::size_t offset = index < 56 ? index : random() % first_filter_offset;
    damaged_log[offset] ^= 1;
    EXPECT_TRUE(is_damage_reported(database, damaged_log)) << "offset=" << offset;
    EXPECT_FALSE(is_damage_reported(database, log.substr(0, random() % log.size())));
  }
  EXPECT_TRUE(is_damage_reported("", log));
}

TEST_F(StoreTest, sets_aside_database_that_is_overwritten_from_any_header_byte_on) {
  commit_alerts(3);
  const Bytes content = close_and_read_database();
  std::mt19937 random(1);
  for (std::size_t offset = 0; offset <= 100; ++offset) {
    SCOPED_TRACE(offset);
    Bytes damaged_content = content.substr(0, offset);
    while (damaged_content.size() < content.size()) damaged_content += static_cast<char>(random());
    reopen_with_database(damaged_content);
    ASSERT_TRUE(store->get_damage_report());
  }
}

TEST_F(StoreTest, completes_an_interrupted_salvage) {
  commit_alerts(3);
  const Bytes content = close_and_read_database();
  ASSERT_TRUE(write_file(database_path.parent_path() / "damaged-store-pending.db", content, 0600));
  reopen_with_database("");
  EXPECT_EQ(count_filters(store->get_reader()), 3U);
  EXPECT_TRUE(store->get_damage_report());
}

TEST_F(StoreTest, opens_with_intact_records_only_and_writable_after_any_changed_byte) {
  commit_alerts(3);
  const Bytes content = close_and_read_database();
  constexpr std::size_t kHeaderBytes = 100;
  std::mt19937 random(1);
  for (std::size_t index = 0; index < 400; ++index) {
    const std::size_t offset = index < kHeaderBytes ? index : random() % content.size();
    SCOPED_TRACE(offset);
    Bytes damaged_content = content;
    damaged_content[offset] ^= 0x55;
    reopen_with_database(damaged_content);
    commit_writes(make_alert_transaction(100));
    std::size_t intact_count = 0;
    std::size_t rederivable_count = 0;
    require_value(store->get_reader().visit_filters("manifest", [&](const StoredFilter& filter) {
      intact_count += filter.encoded_filter == Bytes(3000, 'f') ? 1 : 0;
      if (filter.encoded_filter.empty() &&
          require_value(store->get_reader().find_alert(filter.alert_id)))
        ++rederivable_count;
    }));
    ASSERT_EQ(intact_count + rederivable_count, count_filters(store->get_reader()));
    ASSERT_GE(intact_count, store->get_damage_report() ? 1 : 4);
  }
}

TEST_F(StoreTest, commits_to_a_file_behind_a_symlink) {
  store.reset();
  const auto target_path = database_path.parent_path() / "target.db";
  std::filesystem::rename(database_path, target_path);
  std::filesystem::remove(database_path.string() + "-wal");
  std::error_code error;
  std::filesystem::create_symlink(target_path, database_path, error);
  if (error || !std::filesystem::is_symlink(database_path))
    GTEST_SKIP() << "cannot create a symlink: " << error.message();
  reopen_store();
  EXPECT_TRUE(store->commit_transaction(make_alert_transaction(store->allocate_sequence())));
}

TEST_F(StoreTest, confirms_no_commit_to_a_deleted_file) {
  for (const char* suffix : {"", "-wal"}) {
    commit_alerts(1);
    // Windows does not delete an open file.
    if (std::error_code error; !std::filesystem::remove(database_path.string() + suffix, error))
      continue;
    const Result<> result =
        store->commit_transaction(make_alert_transaction(store->allocate_sequence()));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr("deleted or replaced"));
    reopen_store();
  }
}

}  // namespace
}  // namespace tocsin
