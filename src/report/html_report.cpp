#include "report/html_report.h"

#include "report/alert_section.h"
#include "report/markup.h"
#include "report/timeline_plot.h"

namespace tocsin::report {
namespace {

constexpr std::string_view kPageHead = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { max-width: 1020px; margin: 0 auto; padding: 28px 16px; background: #f3f5f7; color: #1c2530;
       font: 15px/1.45 system-ui, sans-serif; print-color-adjust: exact }
h1 { margin: 0; font-size: 28px }
h2 { margin: 0 0 10px; font-size: 18px }
h3 { margin: 18px 0 6px; font-size: 14px }
p { margin: 4px 0 10px }
p, dt, th, .figures span, pre span { color: #566270 }
section, .figures div { padding: 18px 22px; border: 1px solid #dde2e7; border-radius: 8px;
                        background: #fff }
section { margin-top: 16px; overflow-x: auto }
.figures { display: grid; grid-template-columns: repeat(auto-fit, minmax(200px, 1fr)); gap: 16px;
           margin-top: 20px }
.figures b { display: block; font-size: 26px }
svg { width: 100%; min-width: 640px; height: auto }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: 6px 10px; text-align: left }
th { font-size: 13px; font-weight: 600; vertical-align: bottom }
td { border-top: 1px solid #e6eaee }
td.number { white-space: nowrap }
.number { text-align: right }
.bar { display: flex; width: 200px; height: 14px; border-radius: 3px; overflow: hidden }
.swatch { display: inline-block; width: 10px; height: 10px; margin-right: 6px; border-radius: 2px }
dl { display: grid; grid-template-columns: max-content 1fr; gap: 4px 24px; margin: 0;
     align-items: baseline }
dd, pre { margin: 0; font: 13px/1.5 ui-monospace, monospace }
dd, li, h1 { overflow-wrap: anywhere }
pre { padding: 12px 14px; border-radius: 6px; background: #f3f5f7; overflow-x: auto }
mark { background: #ffd9d6; color: #a3201c; font-weight: 700 }
ul { margin: 0; padding-left: 20px; color: #a3201c }
</style>
)";

std::string render_text(const Json& text) { return escape_markup(text.get<std::string>()); }

std::string render_count(const Json& count) { return format_count(count.get<std::uint64_t>()); }

std::string render_time(const Json& time_ms) {
  return time_ms.is_null() ? "&ndash;" : format_milliseconds(time_ms.get<double>());
}

std::string render_site_name(const Json& outbreak, const Json& site_index) {
  if (site_index.is_null()) return "&ndash;";
  return render_text(outbreak.at("sites").at(site_index.get<std::size_t>()).at("name"));
}

std::string render_state(const HostState& state) {
  return fmt::format("<i class='swatch' style='background:{}'></i>{}", state.color, state.label);
}

std::string render_section(std::string_view title, std::string_view content) {
  return fmt::format("<section><h2>{}</h2>\n{}</section>\n", title, content);
}

std::string render_heading(const Json& outbreak) {
  std::string title;
  std::string subtitle;
  if (is_incident(outbreak)) {
    const Json& incident = outbreak.at("incident");
    title = "Tocsin incident: " + render_text(outbreak.at("alert").at("service"));
    subtitle = fmt::format(
        "First seen {}. From the logs of {} of {} hosts.<br>These are the hosts' own reports, on "
        "their own clocks. A compromised host can lie.",
        render_text(incident.at("first_seen")), render_count(incident.at("logged_host_count")),
        render_count(outbreak.at("host_count")));
  } else {
    const bool is_drill = outbreak.contains("hosts");
    title = fmt::format("Tocsin {} {}", is_drill ? "drill" : "simulation",
                        outbreak.at("passed").get<bool>() ? "passed" : "failed");
    if (is_drill) {
      subtitle = fmt::format(
          "A synthetic worm against {}. Hosts: {}. Sites: {}. Seed: {}.{}",
          render_text(outbreak.at("source")), render_count(outbreak.at("host_count")),
          render_count(outbreak.at("site_count")), outbreak.at("seed").get<std::uint64_t>(),
          outbreak.value("flooding", true) ? "" : " Flooding was off.");
    }
  }
  return fmt::format("<title>{0}</title>\n<h1>{0}</h1>\n<p>{1}</p>\n", title, subtitle);
}

std::string render_figures(const Json& outbreak) {
  std::string markup = "<div class='figures'>\n";
  const auto add_figure = [&](std::string_view label, std::string_view value,
                              std::string_view color = "inherit") {
    markup +=
        fmt::format("<div><b style='color:{}'>{}</b><span>{}</span></div>\n", color, value, label);
  };
  const bool is_drill = !is_incident(outbreak);
  add_figure(is_drill ? "Protected, of " + render_count(outbreak.at("honest_count")) + " honest"
                      : "Protected",
             render_count(outbreak.at("protected_count")), kProtectedColor);
  add_figure("Last host protected", render_time(outbreak.at("last_host_ms")));
  add_figure(get_infected_label(outbreak), render_count(outbreak.at("infected_count")),
             kInfectedColor);
  if (is_drill) {
    add_figure("Benign requests blocked, of " + render_count(outbreak.at("benign_sent_count")),
               render_count(outbreak.at("benign_blocked_count")));
  } else {
    add_figure("Exploits blocked", render_count(outbreak.at("incident").at("blocked_count")));
  }
  return markup + "</div>\n";
}

std::string render_messages(const Json& messages) {
  std::string markup = "<ul>";
  for (const Json& message : messages) markup += "<li>" + render_text(message) + "</li>\n";
  return markup + "</ul>\n";
}

std::uint64_t get_state_count(const Json& site, const HostState& state) {
  return site.value(state.name + "_count", std::uint64_t{0});
}

std::string render_sites(const Json& outbreak) {
  const Json& sites = outbreak.at("sites");
  std::vector<HostState> states = list_host_states(outbreak);
  std::erase_if(states, [&](const HostState& state) {
    return std::all_of(sites.begin(), sites.end(),
                       [&](const Json& site) { return get_state_count(site, state) == 0; });
  });
  TableRow titles = {"Site", "", "Hosts"};
  for (const HostState& state : states) titles.push_back(render_state(state));
  titles.emplace_back("Last protected");
  std::vector<TableRow> rows;
  for (const Json& site : sites) {
    TableRow row = {render_text(site.at("name")), "", render_count(site.at("host_count"))};
    std::string segments;
    for (const HostState& state : states) {
      const std::uint64_t count = get_state_count(site, state);
      segments += fmt::format("<i style='flex:{};background:{}'></i>", count, state.color);
      row.push_back(format_count(count));
    }
    row[1] = "<div class='bar'>" + segments + "</div>";
    row.push_back(render_time(site.at("last_host_ms")));
    rows.push_back(std::move(row));
  }
  return render_table(titles, 2, rows, rows.size());
}

std::string render_sources(const Json& outbreak) {
  std::vector<Json> sources = outbreak.at("sources");
  std::stable_sort(sources.begin(), sources.end(), [](const Json& left, const Json& right) {
    return left.at("first_seen_ms") < right.at("first_seen_ms");
  });
  std::vector<TableRow> rows;
  rows.reserve(sources.size());
  for (const Json& source : sources) {
    rows.push_back({render_text(source.at("address")),
                    source.at("name").is_null() ? "not identified" : render_text(source["name"]),
                    render_site_name(outbreak, source.at("site")),
                    render_count(source.at("probe_count")),
                    render_time(source.at("first_seen_ms"))});
  }
  return "<p>Addresses that sent the exploit, earliest first. NAT and proxies hide the sender, and "
         "a UDP source can be forged.</p>\n" +
         render_table({"Address", "Host", "Site", "Exploits seen", "First seen"}, 3, rows,
                      outbreak.value("source_count", rows.size()));
}

std::string render_affected_hosts(const Json& outbreak) {
  std::vector<TableRow> rows;
  std::uint64_t host_count = 0;
  for (const HostState& state : list_host_states(outbreak)) {
    if (state.name != "infected" && state.name != "unprotected" && state.name != "unverifiable" &&
        state.name != "unknown")
      continue;
    for (const Json& site : outbreak.at("sites")) host_count += get_state_count(site, state);
    for (const Json& host : outbreak.at("hosts")) {
      if (host.at("state") != state.name || rows.size() == kMaxTableRowCount) continue;
      rows.push_back({render_text(host.at("name")), render_site_name(outbreak, host.at("site")),
                      render_text(host.at("address")), render_state(state),
                      render_time(host.at("infected_ms"))});
    }
  }
  if (rows.empty()) return "";
  return render_section(
      "Hosts to investigate",
      render_table({"Host", "Site", "Address", "State", "Since"}, 4, rows, host_count));
}

}  // namespace

std::string render_html_report(const Json& outbreak) {
  const auto has_entries = [&](const char* key) {
    return outbreak.contains(key) && !outbreak[key].empty();
  };
  std::string page = std::string(kPageHead) + render_heading(outbreak) + render_figures(outbreak);
  if (has_entries("failures"))
    page += render_section("Failures", render_messages(outbreak["failures"]));
  if (has_entries("warnings"))
    page += render_section("Warnings", render_messages(outbreak["warnings"]));
  page += render_section("Timeline", render_timeline_plot(outbreak));
  if (has_entries("sites")) page += render_section("Sites", render_sites(outbreak));
  if (has_entries("alert")) page += render_section("Alert", render_alert(outbreak["alert"]));
  if (has_entries("sources"))
    page += render_section("Attacking addresses", render_sources(outbreak));
  if (has_entries("hosts")) page += render_affected_hosts(outbreak);
  return page + "</html>\n";
}

Result<> write_report(const Json& outbreak, const Path& output_path) {
  try {
    if (output_path.extension() == ".svg")
      return write_file(output_path, render_timeline_plot(outbreak));
    return write_file(output_path, render_html_report(outbreak), 0600);
  } catch (const Json::exception& error) {
    return make_error("the JSON report is invalid: {}", escape_bytes(error.what()));
  }
}

}  // namespace tocsin::report
