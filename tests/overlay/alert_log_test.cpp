#include "overlay/flood/alert_log.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace tocsin::overlay {
namespace {

RC_GTEST_PROP(AlertLog, paging_offers_every_missing_record_and_few_others, (std::uint64_t salt)) {
  const auto missing_keys = *rc::gen::container<std::set<std::uint64_t>>(
      rc::gen::resize(100, rc::gen::inRange<std::uint64_t>(1, 1000)));
  AlertLog complete;
  AlertLog partial;
  for (std::uint64_t key = 1; key < 1000; ++key) {
    complete.append_record({}, key);
    if (!missing_keys.contains(1000 - key)) partial.append_record({}, 1000 - key);
  }
  SyncRequest request{.salt = salt};
  partial.summarise_log(request);
  std::set<std::uint64_t> offered_keys;
  while (request.after_sequence < complete.get_head()) {
    const RecordBatch batch = complete.list_offers(request);
    RC_ASSERT(batch.records.size() <= kMaxBatchRecordCount);
    for (const Record& record : batch.records) offered_keys.insert(record.sequence);
    request.after_sequence = batch.through_sequence;
  }
  RC_ASSERT(std::includes(offered_keys.begin(), offered_keys.end(), missing_keys.begin(),
                          missing_keys.end()));
  RC_ASSERT(offered_keys.size() <= 20 * missing_keys.size());
}

TEST(AlertLog, removal_keeps_the_head_and_the_other_sequences) {
  AlertLog log;
  for (const std::uint64_t key : {10, 20, 30}) log.append_record({.origin_id = key}, key);
  log.remove_record(2);
  EXPECT_EQ(log.find_record(2), std::nullopt);
  EXPECT_FALSE(log.contains_key(20));
  EXPECT_EQ(log.find_record(3)->origin_id, 30);
  EXPECT_EQ(log.get_head(), 3);
}

TEST(AlertLog, returns_every_field_of_a_record_and_a_later_signature) {
  AlertLog log;
  Record bare{1, {{1}}, {"first", {{2}}, {{3}}}, true, 4, "", "", 5};
  const Record complete{2, {{6}}, {"second", {{2}}, {{7}}}, false, 8, "signature", "alert", 9};
  log.append_record(bare, 10);
  log.append_record(complete, 20);
  EXPECT_EQ(log.find_record(1), bare);
  EXPECT_EQ(log.find_record(2), complete);
  bare.signature = "later";
  log.set_signature(1, bare.signature);
  EXPECT_EQ(log.find_record(1), bare);
}

}  // namespace
}  // namespace tocsin::overlay
