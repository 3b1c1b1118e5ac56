#include "drill/fault.h"

#include <array>
#include <numeric>
#include <regex>

#include "scenario/seeded_random.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kMaxFaultTextBytes = 200;

constexpr std::array<FaultType, 13> kFaultTypes{{
    {"partition", FaultKind::Partition, true, true},
    {"inbound-partition", FaultKind::InboundPartition, true, true},
    {"outbound-partition", FaultKind::OutboundPartition, true, true},
    {"flapping-partition", FaultKind::FlappingPartition, true, true},
    {"transit", FaultKind::Transit, true, false},
    {"pause", FaultKind::Pause, true, true},
    {"crash", FaultKind::Crash, true, true},
    {"empty-disk", FaultKind::EmptyDisk, true, true},
    {"old-disk", FaultKind::OldDisk, true, true},
    {"damaged-disk", FaultKind::DamagedDisk, true, true},
    {"full-disk", FaultKind::FullDisk, false, true},
    {"failing-disk", FaultKind::FailingDisk, false, true},
    {"slow-disk", FaultKind::SlowDisk, false, true},
}};

Result<FaultType> parse_type(std::string_view name) {
  std::string names;
  for (const FaultType& type : kFaultTypes) {
    if (type.name == name) return type;
    names.append(" ").append(type.name);
  }
  return make_error("kind={} is not one of:{}", name, names);
}

std::vector<std::size_t> list_all_hosts(const scenario::FleetLayout& layout) {
  std::vector<std::size_t> hosts(layout.hosts.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  return hosts;
}

Result<std::vector<std::size_t>> select_hosts(const std::string& target,
                                              const scenario::FleetLayout& layout,
                                              scenario::SeededRandom random) {
  std::vector<std::size_t> hosts = list_all_hosts(layout);
  if (std::regex_match(target, std::regex("([1-9][0-9]?|100)%"))) {
    const std::size_t count = scenario::apply_share(std::stod(target) / 100, hosts.size());
    std::erase(hosts, layout.origin);
    std::erase(hosts, layout.second_origin);
    return random.draw_sample(std::move(hosts), std::max<std::size_t>(count, 1));
  }
  std::erase_if(hosts, [&](std::size_t host) {
    return target != "all" && target != fmt::format("host-{}", host) &&
           target != fmt::format("site-{}", layout.hosts[host].site) &&
           (target != "windows" || !layout.hosts[host].is_windows) &&
           (target != "origin" || host != layout.origin) &&
           (target != "origin-site" || layout.hosts[host].site != layout.hosts[layout.origin].site);
  });
  if (hosts.empty()) {
    return make_error(
        "target={} is not all, origin, origin-site, windows, 1%..100%, site-0..site-{} or "
        "host-0..host-{}",
        target, layout.site_count - 1, layout.hosts.size() - 1);
  }
  return hosts;
}

Result<FaultTime> parse_time(const std::string& text) {
  FaultTime time;
  std::string delay_text = text;
  if (std::smatch match; std::regex_match(text, match, std::regex("(saved|protected)(\\+(.*))?"))) {
    time.anchor = match[1] == "saved" ? Anchor::Saved : Anchor::Protected;
    delay_text = match[2].matched ? match[3].str() : "0s";
  }
  TOCSIN_ASSIGN_OR_RETURN(delay, parse_duration(delay_text));
  time.delay = delay;
  return time;
}

Result<Fault> parse_fields(const std::string& text, const scenario::FleetLayout& layout,
                           std::uint64_t seed) {
  std::smatch fields;
  if (text.size() > kMaxFaultTextBytes ||
      !std::regex_match(text, fields, std::regex("([^:]+):([^:]+):([^:]+):([^:]+)"))) {
    return make_error("expected KIND:TARGET:START:END, such as partition:site-1:0s:6s");
  }
  TOCSIN_ASSIGN_OR_RETURN(type, parse_type(fields.str(1)));
  TOCSIN_ASSIGN_OR_RETURN(hosts, select_hosts(fields[2], layout, {seed, text}));
  TOCSIN_ASSIGN_OR_RETURN(start, parse_time(fields[3]));
  TOCSIN_ASSIGN_OR_RETURN(end, parse_time(fields[4]));
  if (start.anchor == end.anchor && end.delay < start.delay) {
    return make_error("end={} precedes start={}", fields.str(4), fields.str(3));
  }
  const bool affects_all_hosts = type.kind == FaultKind::Transit;
  return Fault{text, type, hosts, affects_all_hosts ? list_all_hosts(layout) : hosts, start, end};
}

}  // namespace

Result<Fault> parse_fault(const std::string& text, const scenario::FleetLayout& layout,
                          std::uint64_t seed) {
  Result<Fault> fault = parse_fields(text, layout, seed);
  if (!fault) return make_error("--fault={}: {}", escape_bytes(text), fault.error().message);
  return fault;
}

}  // namespace tocsin::drill
