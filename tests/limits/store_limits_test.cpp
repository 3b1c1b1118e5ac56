// The limits of the store, at their defaults, under ten times the demand.

#include "store/async_store.h"
#include "tests/limits/resource_cap.h"
#include "tests/store/store_fixture.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

TEST(StoreLimitTest, saves_all_that_it_accepted_of_640_mib_for_a_full_disk) {
  InstrumentedDisk disk;
  const TemporaryDirectory directory;
  asio::io_context io_context;
  AsyncStore store(io_context, require_value(Store::open(directory.get_path())));
  std::size_t accepted_count = 0;
  std::size_t saved_count = 0;
  disk.is_full = true;
  {
    const ResourceCap cap(80);
    for (int index = 0; index < 640; ++index) {
      StoreTransaction transaction = make_alert_transaction(store.allocate_sequence());
      std::get<StoredAlert>(transaction[0]).encoded_alert.assign(kMebibyte, 'a');
      const Result<> result = store.submit_transaction(
          std::move(transaction), [&](const Result<>& commit) { saved_count += commit ? 1 : 0; });
      accepted_count += result ? 1 : 0;
      EXPECT_TRUE(result || has_error(result, "max_unsaved_bytes=67108864"));
    }
    ASSERT_TRUE(wait_until([&] { return store.get_status().failed_commit_count > 0; }));
  }
  EXPECT_EQ(accepted_count, 63);
  disk.is_full = false;
  ASSERT_TRUE(wait_until(io_context, [&] { return saved_count == accepted_count; }));
  EXPECT_EQ(count_filters(store.get_reader()), accepted_count);
}

TEST(StoreLimitTest, reopens_and_lists_100000_alerts_in_constant_memory) {
  constexpr std::size_t kAlertCount = 100'000;
  const TemporaryDirectory directory;
  auto store = require_value(Store::open(directory.get_path()));
  StoreTransaction batch;
  for (std::uint64_t sequence = 1; sequence <= kAlertCount; ++sequence) {
    const auto alert_id = make_identifier<AlertId>(sequence);
    batch.emplace_back(StoredAlert{{sequence, alert_id, make_filter_key(sequence)}, "alert"});
    batch.emplace_back(StoredFilter{make_filter_key(sequence), alert_id, "filter"});
    if (sequence % 10'000 == 0) require_value(store->commit_transaction(std::exchange(batch, {})));
  }
  store.reset();
  const ResourceCap cap(8);
  store = require_value(Store::open(directory.get_path()));
  EXPECT_EQ(list_sequences(store->get_reader()).size(), kAlertCount);
  EXPECT_EQ(count_filters(store->get_reader()), kAlertCount);
}

}  // namespace
}  // namespace tocsin
