#include "agent/alert_archive.h"

#include "tests/store/store_fixture.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

TEST(AlertArchiveTest, saves_proofs_beyond_max_unsaved_bytes_in_order_once_disk_recovers) {
  InstrumentedDisk disk;
  const TemporaryDirectory directory;
  asio::io_context io_context;
  AsyncStore store(io_context, require_value(Store::open(directory.get_path())),
                   {.retry_interval = std::chrono::milliseconds(1), .max_unsaved_bytes = 10000});
  AlertArchive archive(store);
  constexpr int kProofCount = 12;
  int failure_count = 0;
  std::vector<int> saved_indices;
  disk.is_full = true;
  // The second half replaces the filters of the first.
  for (int index = 0; index < kProofCount; ++index) {
    const EncodedAlert alert({.service = "manifest",
                              .type = ViolationType::BufferOverflow,
                              .messages = {std::to_string(index)}});
    const FilterKey key = make_filter_key(index % (kProofCount / 2));
    const Bytes filter(3000, static_cast<char>(index));
    archive.save_proof(key, alert, filter, [&, index](const Result<>& commit) {
      if (commit) return saved_indices.push_back(index);
      ++failure_count;
    });
    EXPECT_EQ(archive.find_encoded_alert(alert.id), alert.encoding);
    EXPECT_EQ(archive.find_encoded_filter(key), filter);
  }
  ASSERT_TRUE(wait_until(io_context, [&] { return failure_count == kProofCount; }));
  EXPECT_THAT(saved_indices, testing::IsEmpty());

  disk.is_full = false;
  ASSERT_TRUE(wait_until(io_context, [&] { return saved_indices.size() == kProofCount; }));
  EXPECT_TRUE(std::ranges::is_sorted(saved_indices));
  EXPECT_EQ(list_sequences(store.get_reader()).size(), kProofCount);
  EXPECT_EQ(require_value(store.get_reader().find_filter(make_filter_key(0)))->encoded_filter,
            Bytes(3000, kProofCount / 2));
}

}  // namespace
}  // namespace tocsin
