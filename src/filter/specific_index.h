#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "filter/filter_set.h"

namespace tocsin {

// Finds the specific filter that a session matches without testing each one: a hash table over the
// number and total length of the messages, then a decision tree over single bytes. A lookup in a
// set whose filters differ in their literal bytes tests a few filters, whatever the set's size.
class SpecificIndex {
 public:
  // Requires that filter_id is absent.
  void add_filter(const FilterId& filter_id, SpecificFilter filter);
  void remove_filter(const FilterId& filter_id);
  [[nodiscard]] std::optional<FilterId> find_match(const SessionView& session) const;

 private:
  using Entry = std::pair<const FilterId, SpecificFilter>;

  // A filter whose byte at `offset` has one value is below that value's child, any other below
  // `wildcard`. A node without children is a leaf, and only leaves have entries.
  struct Node {
    std::vector<const Entry*> entries;
    std::vector<std::pair<std::uint8_t, std::unique_ptr<Node>>> children;  // Sorted by value.
    std::unique_ptr<Node> wildcard;
    std::uint32_t offset = 0;
    std::uint32_t depth = 0;
  };

  static Node& get_child(Node& node, const SpecificFilter& filter);
  static void split_leaf(Node& leaf);
  static const Entry* find_entry(const Node& node, const SessionView& session);
  Node& get_leaf(const SpecificFilter& filter);

  std::map<FilterId, SpecificFilter> filters_;
  std::unordered_map<std::uint64_t, Node> roots_;
};

}  // namespace tocsin
