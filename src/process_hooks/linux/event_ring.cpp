#include "process_hooks/linux/event_ring.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

namespace tocsin {

Result<std::unique_ptr<EventRing>> EventRing::create(const Path& pin_directory,
                                                     std::uint32_t service_id,
                                                     EventHandler handler) {
  const Path path = pin_directory / "event_rings";
  const FileDescriptor rings(bpf_obj_get(path.c_str()));
  if (!rings.is_valid()) return make_system_error("cannot open map={}", path.string());
  auto ring = std::make_unique<EventRing>();
  ring->handler_ = std::move(handler);
  ring->servers_ = FileDescriptor(bpf_obj_get((pin_directory / "service_servers").c_str()));
  ring->starts_ = FileDescriptor(bpf_obj_get((pin_directory / "service_starts").c_str()));
  ring->service_id_ = service_id;
  const int map =
      bpf_map_create(BPF_MAP_TYPE_RINGBUF, "tocsin_events", 0, 0, kEventRingBytes, nullptr);
  if (map < 0) return make_system_error("cannot create a BPF ring buffer");
  ring->map_ = FileDescriptor(map);
  // A negative result ends the batch after this event.
  const auto handle_record = [](void* context, void* record, std::size_t /*size_bytes*/) {
    auto& self = *static_cast<EventRing*>(context);
    self.handler_(*static_cast<const ProcessEvent*>(record));
    return ++self.batch_count_ < kMaxBatchCount ? 0 : -EAGAIN;
  };
  ring->buffer_ = ring_buffer__new(map, handle_record, ring.get(), nullptr);
  if (ring->buffer_ == nullptr || bpf_map_update_elem(rings.get(), &service_id, &map, BPF_ANY) != 0)
    return make_system_error("cannot install the event ring of service_id={}", service_id);
  return ring;
}

EventRing::~EventRing() { ring_buffer__free(buffer_); }

void EventRing::set_server(std::uint32_t process_id) {
  const ServerRecord record{process_id};
  bpf_map_update_elem(servers_.get(), &service_id_, &record, BPF_ANY);
}

void EventRing::record_server_end() {
  ServerRecord record{};
  if (bpf_map_lookup_elem(servers_.get(), &service_id_, &record) != 0 || record.end_time_ns != 0)
    return;
  record.end_time_ns = 1;  // No process began within that lifetime.
  bpf_map_update_elem(servers_.get(), &service_id_, &record, BPF_ANY);
}

bool EventRing::has_server_failed() const {
  ServerRecord record{};
  bpf_map_lookup_elem(servers_.get(), &service_id_, &record);
  return record.failure_time_ns != 0;
}

TimePoint EventRing::read_start_time() const {
  std::uint64_t time_ns = 0;
  bpf_map_lookup_elem(starts_.get(), &service_id_, &time_ns);
  return TimePoint(Duration(time_ns));
}

void EventRing::consume_events() {
  batch_count_ = 0;
  ring_buffer__consume(buffer_);
}

}  // namespace tocsin
