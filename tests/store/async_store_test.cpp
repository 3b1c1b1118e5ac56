#include "store/async_store.h"

#include "tests/store/store_fixture.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

using testing::ElementsAre;

class AsyncStoreTest : public testing::Test {
 public:
  Result<> submit_alert() {
    const std::uint64_t sequence = store->allocate_sequence();
    return store->submit_transaction(
        make_alert_transaction(sequence), [this, sequence](const Result<>& result) {
          events.push_back(fmt::format("{} {}", result ? "saved" : "failed", sequence));
        });
  }
  bool wait_for_events(std::size_t event_count) {
    return wait_until(io_context, [&] { return events.size() >= event_count; });
  }
  void check_recovery(std::atomic<bool>& is_failing, const std::string& expected_error) {
    is_failing = true;
    require_value(submit_alert());
    require_value(submit_alert());
    ASSERT_TRUE(wait_for_events(2));
    ASSERT_TRUE(wait_until([&] { return store->get_status().failed_commit_count > 3; }));
    EXPECT_THAT(store->get_status().last_error, testing::HasSubstr(expected_error));
    EXPECT_EQ(store->get_status().unsaved_transaction_count, 2);

    is_failing = false;
    ASSERT_TRUE(wait_for_events(4));
    EXPECT_THAT(events, ElementsAre("failed 1", "failed 2", "saved 1", "saved 2"));
    EXPECT_EQ(store->get_status().last_error, "");
    EXPECT_EQ(count_filters(store->get_reader()), 2);
  }

  InstrumentedDisk disk;
  TemporaryDirectory directory;
  asio::io_context io_context;
  std::vector<std::string> events;
  std::optional<AsyncStore> store{std::in_place, io_context,
                                  require_value(Store::open(directory.get_path())),
                                  AsyncStoreOptions{.retry_interval = std::chrono::milliseconds(1),
                                                    .checkpoint_delay = std::chrono::hours(1),
                                                    .max_unsaved_bytes = 20000}};
};

TEST_F(AsyncStoreTest, moves_a_commit_from_the_log_to_the_database_when_idle) {
  store.reset();
  store.emplace(io_context, require_value(Store::open(directory.get_path())));
  require_value(submit_alert());
  EXPECT_TRUE(wait_until([&] {
    return read_file(directory.get_path() / "store.db").value_or("").find(Bytes(100, 'f')) !=
           Bytes::npos;
  }));
}

TEST_F(AsyncStoreTest, reads_and_submits_while_sync_is_blocked) {
  require_value(submit_alert());
  ASSERT_TRUE(wait_for_events(1));
  disk.sync_count = 0;
  disk.is_sync_blocked = true;
  require_value(submit_alert());
  EXPECT_TRUE(wait_until([&] { return disk.sync_count == 1; }));
  require_value(submit_alert());
  require_value(submit_alert());

  EXPECT_THAT(list_sequences(store->get_reader()), ElementsAre(1));
  for (std::uint64_t sequence = 1; sequence <= 4; ++sequence) {
    EXPECT_TRUE(require_value(store->find_alert(make_identifier<AlertId>(sequence))));
  }
  io_context.restart();
  io_context.poll();
  EXPECT_THAT(events, ElementsAre("saved 1"));

  disk.is_sync_blocked = false;
  disk.is_sync_blocked.notify_all();
  ASSERT_TRUE(wait_for_events(4));
  EXPECT_THAT(events, ElementsAre("saved 1", "saved 2", "saved 3", "saved 4"));
  EXPECT_EQ(disk.sync_count, 2);
}

TEST_F(AsyncStoreTest, resumes_saving_after_full_disk_is_cleared) {
  check_recovery(disk.is_full, "disk is full");
}

TEST_F(AsyncStoreTest, resumes_saving_after_sync_errors_end) {
  check_recovery(disk.is_sync_failing, "I/O error");
}

TEST_F(AsyncStoreTest, bounds_unsaved_bytes) {
  disk.is_full = true;
  for (int index = 0; index < 4; ++index) {
    require_value(submit_alert());
  }
  EXPECT_TRUE(has_error(submit_alert(), "max_unsaved_bytes=20000"));
}

TEST_F(AsyncStoreTest, saves_on_destruction_without_calling_handlers) {
  require_value(submit_alert());
  store.reset();
  io_context.poll();
  EXPECT_THAT(events, ElementsAre());
  EXPECT_EQ(count_filters(require_value(Store::open(directory.get_path()))->get_reader()), 1);
}

}  // namespace
}  // namespace tocsin
