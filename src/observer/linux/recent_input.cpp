#include "observer/linux/recent_input.h"

#include <bpf/bpf.h>

#include <algorithm>
#include <map>

#include "effects/effect_class.h"
#include "guard/kernel/linux/capture_rings.h"
#include "guard/kernel/linux/segment_map.h"
#include "network_hooks/linux/flow_key.h"
#include "network_hooks/linux/pin_layout.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kMaxInputAge = std::chrono::seconds(10);

Result<CaptureRings> map_capture(const Path& pin_directory, std::uint32_t service_id) {
  const Path path =
      get_layout_directory(pin_directory) / kMemoryDirectory / std::to_string(service_id);
  const FileDescriptor file(bpf_obj_get(path.c_str()));
  bpf_map_info information{};
  std::uint32_t length = sizeof(information);
  if (bpf_obj_get_info_by_fd(file.get(), &information, &length) != 0)
    return make_system_error("cannot open the capture at path={}", path.string());
  std::uint32_t main_block_count = 1;
  while (get_first_block_index(kRingCount, main_block_count) < information.max_entries)
    main_block_count *= 2;
  return CaptureRings::map_file(file, main_block_count);
}

}  // namespace

void mark_capture_event(const Path& pin_directory, std::uint32_t service_id) {
  if (const Result<CaptureRings> rings = map_capture(pin_directory, service_id))
    store_shared(rings->get_control().event_time_ns, to_kernel_time(get_current_time()));
}

bool is_named_by_recent_input(const Path& pin_directory, std::uint32_t service_id,
                              const Effect& effect) {
  const Result<CaptureRings> rings = map_capture(pin_directory, service_id);
  if (!rings) return false;
  const __u64 min_time_ns = to_kernel_time(get_current_time() - kMaxInputAge);
  const RingCursors end = rings->get_cursors();
  std::vector<CapturedRecord> records;
  rings->copy_records(
      rings->get_oldest_cursors(end), end,
      [&](const CaptureRecord& header) {
        return header.time_ns >= min_time_ns &&
               (header.kind == kInputRecord || header.kind == kDatagramRecord);
      },
      records);
  sort_records(records);
  // Segments may be repeated or out of order.
  std::map<std::pair<FlowKey, std::uint32_t>, SegmentMap> streams;
  std::map<FlowKey, Bytes> inputs;
  for (const auto& [header, data] : records) {
    if (header.kind == kDatagramRecord || !streams[{header.flow, header.initial_sequence}].insert(
                                              header.sequence - header.initial_sequence, data, {}))
      inputs[header.flow] += data;
  }
  for (const auto& [connection, stream] : streams) {
    for (const auto& [offset, piece] : stream.get_pieces()) inputs[connection.first] += piece.bytes;
  }
  return std::ranges::any_of(inputs, [&](const auto& entry) {
    return find_effect_class(effect.type)->find_input_role(entry.second, effect) != InputRole::None;
  });
}

}  // namespace tocsin
