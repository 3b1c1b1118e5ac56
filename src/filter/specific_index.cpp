#include "filter/specific_index.h"

#include <algorithm>
#include <bit>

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
                              [&](const auto& child) { return child.first < value; });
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

SpecificIndex::Node& SpecificIndex::get_child(Node& node, const SpecificFilter& filter) {
  std::unique_ptr<Node>* child = &node.wildcard;
  if (filter.get_byte_values(node.offset).size() == 1) {
    const auto value = static_cast<std::uint8_t>(filter.example[node.offset]);
    auto position = find_child_position(node.children, value);
    if (position == node.children.end() || position->first != value) {
      position = node.children.emplace(position, value, nullptr);
    }
    child = &position->second;
  }
  if (!*child) *child = std::make_unique<Node>(Node{.depth = node.depth + 1});
  return **child;
}

// Splits at the offset that minimises the number of entries that the worst lookup visits.
void SpecificIndex::split_leaf(Node& leaf) {
  std::size_t best_visit_count = leaf.entries.size();
  const std::size_t length = leaf.entries.front()->second.example.size();
  for (std::uint32_t offset = 0; offset < std::min(length, kMaxSplitOffset); ++offset) {
    std::array<std::uint32_t, kByteValueCount> counts{};
    std::uint32_t max_count = 0;
    std::size_t wildcard_count = 0;
    for (const Entry* entry : leaf.entries) {
      if (entry->second.get_byte_values(offset).size() == 1) {
        const auto value = static_cast<std::uint8_t>(entry->second.example[offset]);
        max_count = std::max(max_count, ++counts[value]);
      } else {
        ++wildcard_count;
      }
    }
    if (max_count + wildcard_count < best_visit_count) {
      best_visit_count = max_count + wildcard_count;
      leaf.offset = offset;
    }
  }
  if (best_visit_count == leaf.entries.size()) return;
  for (const Entry* entry : std::exchange(leaf.entries, {})) {
    get_child(leaf, entry->second).entries.push_back(entry);
  }
}

SpecificIndex::Node& SpecificIndex::get_leaf(const SpecificFilter& filter) {
  Node* node = &roots_[make_root_key(filter.message_lengths.size(), filter.example.size())];
  while (!node->children.empty()) node = &get_child(*node, filter);
  return *node;
}

void SpecificIndex::add_filter(const FilterId& filter_id, SpecificFilter filter) {
  const Entry& entry = *filters_.emplace(filter_id, std::move(filter)).first;
  Node& leaf = get_leaf(entry.second);
  leaf.entries.push_back(&entry);
  // A leaf that cannot be split is tried again only when it has doubled.
  if (leaf.entries.size() >= kMinSplitEntryCount && std::has_single_bit(leaf.entries.size()) &&
      leaf.depth < kMaxTreeDepth) {
    split_leaf(leaf);
  }
}

void SpecificIndex::remove_filter(const FilterId& filter_id) {
  const auto entry = filters_.find(filter_id);
  if (entry == filters_.end()) return;
  std::erase(get_leaf(entry->second).entries, &*entry);
  filters_.erase(entry);
  if (filters_.empty()) roots_.clear();
}

const SpecificIndex::Entry* SpecificIndex::find_entry(const Node& node,
                                                      const SessionView& session) {
  for (const Entry* entry : node.entries) {
    if (entry->second.matches_bytes(session.bytes) && has_message_lengths(session, entry->second)) {
      return entry;
    }
  }
  if (node.children.empty()) return nullptr;
  const auto value = static_cast<std::uint8_t>(session.bytes[node.offset]);
  const auto child = find_child_position(node.children, value);
  if (child != node.children.end() && child->first == value) {
    if (const Entry* entry = find_entry(*child->second, session)) return entry;
  }
  return node.wildcard ? find_entry(*node.wildcard, session) : nullptr;
}

std::optional<FilterId> SpecificIndex::find_match(const SessionView& session) const {
  if (session.total_frame_count != session.frames.size()) return std::nullopt;
  const auto root = roots_.find(make_root_key(session.frames.size(), session.bytes.size()));
  const Entry* entry = root == roots_.end() ? nullptr : find_entry(root->second, session);
  return entry != nullptr ? std::optional(entry->first) : std::nullopt;
}

}  // namespace tocsin
