#include "filter/specific_index.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tocsin {
namespace {

constexpr std::size_t kMinSplitEntryCount = 8;
constexpr std::size_t kMaxTreeDepth = 32;
constexpr std::size_t kMaxSplitOffset = 4096;

std::uint64_t make_root_key(std::uint64_t message_count, std::uint64_t total_length) {
  return message_count << 32 | total_length;
}

template <typename Children>
auto find_child_position(Children& children, std::uint8_t value) {
  return std::partition_point(children.begin(), children.end(),
                              [&](const auto& child) { return child.byte_value < value; });
}

bool has_message_lengths(const SessionView& session, const SpecificFilter& filter) {
  std::uint32_t end_offset = 0;
  return std::equal(session.frames.begin(), session.frames.end(), filter.message_lengths.begin(),
                    filter.message_lengths.end(), [&](FrameBoundary frame, std::uint32_t length) {
                      end_offset += length;
                      return frame.end_offset == end_offset;
                    });
}

}  // namespace

void SpecificIndex::Node::push_entry(Entry& entry) {
  entry.second.next = std::exchange(first_entry, &entry);
  ++entry_count;
}

SpecificIndex::Node& SpecificIndex::get_child(Branch& branch, const SpecificFilter& filter) {
  if (filter.get_byte_values(branch.offset).size() != 1) return branch.wildcard;
  const auto value = static_cast<std::uint8_t>(filter.example[branch.offset]);
  const auto position = find_child_position(branch.children, value);
  if (position != branch.children.end() && position->byte_value == value) return *position;
  return *branch.children.insert(position, Node{.byte_value = value});
}

// Minimises the number of entries that the worst lookup visits, if any offset reduces it.
std::optional<std::uint32_t> SpecificIndex::choose_split_offset(const Node& leaf) {
  std::optional<std::uint32_t> best_offset;
  std::size_t best_visit_count = leaf.entry_count;
  const std::size_t length = leaf.first_entry->second.example.size();
  for (std::uint32_t offset = 0; offset < std::min(length, kMaxSplitOffset); ++offset) {
    std::array<std::uint32_t, kByteValueCount> counts{};
    std::uint32_t max_count = 0;
    std::size_t wildcard_count = 0;
    for (const Entry* entry = leaf.first_entry; entry != nullptr; entry = entry->second.next) {
      if (entry->second.get_byte_values(offset).size() == 1) {
        const auto value = static_cast<std::uint8_t>(entry->second.example[offset]);
        max_count = std::max(max_count, ++counts[value]);
      } else {
        ++wildcard_count;
      }
    }
    if (max_count + wildcard_count < best_visit_count) {
      best_visit_count = max_count + wildcard_count;
      best_offset = offset;
    }
  }
  return best_offset;
}

void SpecificIndex::split_leaf(Node& leaf) {
  const std::optional<std::uint32_t> offset = choose_split_offset(leaf);
  if (!offset) return;
  leaf.branch = std::make_unique<Branch>(Branch{.offset = *offset});
  for (; leaf.entry_count > 0; --leaf.entry_count) {
    Entry& entry = *leaf.first_entry;
    leaf.first_entry = entry.second.next;
    get_child(*leaf.branch, entry.second).push_entry(entry);
  }
}

std::pair<SpecificIndex::Node&, std::size_t> SpecificIndex::get_leaf(const SpecificFilter& filter) {
  Node* node = &roots_[make_root_key(filter.message_lengths.size(), filter.example.size())];
  std::size_t depth = 0;
  for (; node->branch; ++depth) node = &get_child(*node->branch, filter);
  return {*node, depth};
}

void SpecificIndex::add_filter(const FilterId& filter_id, SpecificFilter filter) {
  Entry& entry = *filters_.emplace(filter_id, LinkedFilter{std::move(filter)}).first;
  const auto [leaf, depth] = get_leaf(entry.second);
  leaf.push_entry(entry);
  // A leaf that cannot be split is tried again only when it has doubled.
  if (leaf.entry_count >= kMinSplitEntryCount && std::has_single_bit(leaf.entry_count) &&
      depth < kMaxTreeDepth) {
    split_leaf(leaf);
  }
}

void SpecificIndex::remove_filter(const FilterId& filter_id) {
  const auto entry = filters_.find(filter_id);
  if (entry == filters_.end()) return;
  Node& leaf = get_leaf(entry->second).first;
  Entry** link = &leaf.first_entry;
  while (*link != &*entry) link = &(*link)->second.next;
  *link = entry->second.next;
  --leaf.entry_count;
  filters_.erase(entry);
  if (filters_.empty()) roots_.clear();
}

const SpecificIndex::Entry* SpecificIndex::find_entry(const Node& node,
                                                      const SessionView& session) {
  for (const Entry* entry = node.first_entry; entry != nullptr; entry = entry->second.next) {
    if (entry->second.matches_bytes(session.bytes) && has_message_lengths(session, entry->second)) {
      return entry;
    }
  }
  if (!node.branch) return nullptr;
  const auto& [offset, children, wildcard] = *node.branch;
  const auto value = static_cast<std::uint8_t>(session.bytes[offset]);
  const auto child = find_child_position(children, value);
  if (child != children.end() && child->byte_value == value) {
    if (const Entry* entry = find_entry(*child, session)) return entry;
  }
  return find_entry(wildcard, session);
}

std::optional<FilterId> SpecificIndex::find_match(const SessionView& session) const {
  if (session.total_frame_count != session.frames.size()) return std::nullopt;
  const auto root = roots_.find(make_root_key(session.frames.size(), session.bytes.size()));
  const Entry* entry = root == roots_.end() ? nullptr : find_entry(root->second, session);
  return entry != nullptr ? std::optional(entry->first) : std::nullopt;
}

}  // namespace tocsin
