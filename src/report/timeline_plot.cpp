#include "report/timeline_plot.h"

#include <fmt/core.h>

#include <cmath>

#include "report/markup.h"

namespace tocsin::report {
namespace {

constexpr double kImageWidth = 960;
constexpr double kImageHeight = 370;
constexpr double kPanelTop = 74;
constexpr double kPanelBottom = 316;
constexpr double kPanelMargin = 62;
constexpr int kMaxTickCount = 6;
// About 300 years. It keeps the arithmetic on untrusted times finite.
constexpr double kMaxTimeMs = 1e13;

struct Point {
  double time_ms;
  double host_count;
};

// A step function that is 0 before its first point.
struct Series {
  std::string label;
  std::string color;
  std::vector<Point> points;
  bool is_dashed = false;
};

struct Panel {
  std::string title;
  double left;
  double right;
  double start_ms;
  double end_ms;
  double max_host_count;

  [[nodiscard]] double get_x(double time_ms) const {
    return std::lerp(left, right, std::clamp((time_ms - start_ms) / (end_ms - start_ms), 0.0, 1.0));
  }
  [[nodiscard]] double get_y(double host_count) const {
    return std::lerp(kPanelBottom, kPanelTop, host_count / max_host_count);
  }
};

// Returns the entries at which the count changes.
std::vector<Point> read_points(const Json& timeline, const char* count_key) {
  std::vector<Point> points;
  for (const Json& entry : timeline) {
    const double host_count = std::clamp(entry.at(count_key).get<double>(), 0.0, 1e9);
    if (host_count == (points.empty() ? 0 : points.back().host_count)) continue;
    points.push_back(
        {std::clamp(entry.at("time_ms").get<double>(), -kMaxTimeMs, kMaxTimeMs), host_count});
  }
  return points;
}

// Returns 1, 2 or 5 times a power of ten.
double choose_tick_step(double range) {
  const double magnitude = std::pow(10, std::floor(std::log10(range / kMaxTickCount)));
  for (const int factor : {1, 2, 5}) {
    if (factor * magnitude * kMaxTickCount >= range) return factor * magnitude;
  }
  return 10 * magnitude;
}

double choose_time_step(double range_ms) {
  for (const double unit_ms : {86400e3, 3600e3, 60e3}) {
    if (range_ms > 3 * unit_ms) return unit_ms * choose_tick_step(range_ms / unit_ms);
  }
  return choose_tick_step(range_ms);
}

std::string render_label(double x_position, double y_position, std::string_view anchor,
                         std::string_view text, std::string_view attributes = "") {
  return fmt::format("<text x='{:.1f}' y='{:.1f}' text-anchor='{}' {}>{}</text>\n", x_position,
                     y_position, anchor, attributes, escape_markup(text));
}

std::string render_axes(const Panel& panel) {
  std::string markup = render_label(panel.left, kPanelTop - 14, "start", panel.title,
                                    "fill='#1c2530' font-weight='600'");
  const double count_step = std::max(1.0, choose_tick_step(panel.max_host_count));
  for (int index = 0; index * count_step <= panel.max_host_count; ++index) {
    const double y_position = panel.get_y(index * count_step);
    markup += fmt::format("<path d='M{} {:.1f}H{}' stroke='{}'/>\n", panel.left, y_position,
                          panel.right, index == 0 ? "#8d99a6" : "#e6eaee");
    markup += render_label(panel.left - 8, y_position + 4, "end",
                           format_count(std::llround(index * count_step)));
  }
  const double step_ms = choose_time_step(panel.end_ms - panel.start_ms);
  for (int index = static_cast<int>(panel.start_ms / step_ms); index * step_ms <= panel.end_ms;
       ++index) {
    const double x_position = panel.get_x(index * step_ms);
    markup += fmt::format("<path d='M{:.1f} {}V{}' stroke='#8d99a6' stroke-dasharray='5 3'/>\n",
                          x_position, kPanelBottom + 5, index == 0 ? kPanelTop : kPanelBottom);
    markup += render_label(x_position, kPanelBottom + 20, "middle",
                           index == 0 ? "0" : format_milliseconds(index * step_ms));
  }
  return markup;
}

std::string render_line(const Series& series, std::string_view path) {
  return fmt::format("<path d='{}' fill='none' stroke='{}' stroke-width='2.2'{}/>\n", path,
                     series.color, series.is_dashed ? " stroke-dasharray='5 4'" : "");
}

std::string render_series(const Panel& panel, const Series& series) {
  std::string path;
  double start_count = 0;
  for (const auto& [time_ms, host_count] : series.points) {
    if (time_ms > panel.end_ms) break;
    if (time_ms <= panel.start_ms) {
      start_count = host_count;
    } else {
      path += fmt::format("H{:.1f}V{:.1f}", panel.get_x(time_ms), panel.get_y(host_count));
    }
  }
  path = fmt::format("M{} {:.1f}{}H{}", panel.left, panel.get_y(start_count), path, panel.right);
  if (series.is_dashed) return render_line(series, path);
  return fmt::format("<path d='{}V{}H{}Z' fill='{}' opacity='.1'/>\n", path, kPanelBottom,
                     panel.left, series.color) +
         render_line(series, path);
}

std::string render_legend(const std::vector<Series>& all_series) {
  constexpr double kCharacterWidth = 7;
  std::string markup;
  double x_position = kPanelMargin;
  for (const Series& series : all_series) {
    const double host_count = series.points.empty() ? 0 : series.points.back().host_count;
    const std::string text = series.label + ": " + format_count(std::llround(host_count));
    markup += render_line(series, fmt::format("M{} 20h24", x_position)) +
              render_label(x_position + 32, 24, "start", text, "fill='#1c2530'");
    x_position += 64 + kCharacterWidth * static_cast<double>(text.size());
  }
  return markup;
}

// Protection usually takes a small part of the whole period, which a second panel then magnifies.
std::vector<Panel> arrange_panels(const std::vector<Series>& all_series) {
  Panel whole{"Hosts", kPanelMargin, kImageWidth - kPanelMargin / 2, 0, 1, 1};
  for (const Series& series : all_series) {
    for (const auto& [time_ms, host_count] : series.points) {
      whole.start_ms = std::min(whole.start_ms, time_ms);
      whole.end_ms = std::max(whole.end_ms, time_ms);
      whole.max_host_count = std::max(whole.max_host_count, 1.08 * host_count);
    }
  }
  const double period_ms = whole.end_ms - whole.start_ms;
  whole.start_ms -= 0.03 * period_ms;
  whole.end_ms += 0.1 * period_ms;
  const std::vector<Point>& protection = all_series.front().points;
  if (protection.empty()) return {whole};
  // A host that was offline can be hours later than the median.
  const double spread_ms =
      std::min(protection.back().time_ms, 10 * protection[(protection.size() - 1) / 2].time_ms);
  if (spread_ms < 1 || 3 * spread_ms > period_ms) return {whole};
  const Panel detail{
      "Detail: the alert spreads", 630, whole.right, -0.06 * spread_ms, 1.15 * spread_ms,
      whole.max_host_count};
  whole.right = detail.left - kPanelMargin - 16;
  return {whole, detail};
}

}  // namespace

std::string render_timeline_plot(const Json& outbreak) {
  const Json& timeline = outbreak.at("timeline");
  std::vector<Series> all_series = {
      {"Protected", kProtectedColor, read_points(timeline, "protected_count")},
      {get_infected_label(outbreak), kInfectedColor, read_points(timeline, "infected_count")}};
  if (outbreak.contains("control_timeline")) {
    all_series.push_back({"Infected without flooding", kInfectedColor,
                          read_points(outbreak["control_timeline"], "infected_count"), true});
  }
  std::string markup = fmt::format(
      "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' "
      "role='img' font-family='system-ui, sans-serif' font-size='13' fill='#566270'>\n"
      "<title>Hosts by state over time</title><rect width='{0}' height='{1}' fill='#fff'/>\n",
      kImageWidth, kImageHeight);
  markup += render_legend(all_series);
  for (const Panel& panel : arrange_panels(all_series)) {
    markup += render_axes(panel);
    for (const Series& series : all_series) markup += render_series(panel, series);
  }
  return markup +
         render_label(kImageWidth / 2, kImageHeight - 10, "middle",
                      "Time from the first caught exploit") +
         "</svg>\n";
}

}  // namespace tocsin::report
