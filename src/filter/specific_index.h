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
  struct LinkedFilter;
  struct Branch;
  using Entry = std::pair<const FilterId, LinkedFilter>;

  struct LinkedFilter : SpecificFilter {
    Entry* next = nullptr;  // In the same leaf.
  };

  // A node without a branch is a leaf, and only leaves have entries. Most filters have a leaf to
  // themselves, so a leaf needs no allocation.
  struct Node {
    void push_entry(Entry& entry);

    std::unique_ptr<Branch> branch;
    Entry* first_entry = nullptr;
    std::uint32_t entry_count = 0;
    std::uint8_t byte_value = 0;  // At the offset of the parent branch.
  };

  // A filter whose byte at `offset` has one value is below that value's child, any other below
  // `wildcard`.
  struct Branch {
    std::uint32_t offset = 0;
    std::vector<Node> children;  // Sorted by byte_value.
    Node wildcard;
  };

  static Node& get_child(Branch& branch, const SpecificFilter& filter);
  static std::optional<std::uint32_t> choose_split_offset(const Node& leaf);
  static void split_leaf(Node& leaf);
  static const Entry* find_entry(const Node& node, const SessionView& session);
  // Also returns the leaf's depth.
  std::pair<Node&, std::size_t> get_leaf(const SpecificFilter& filter);

  std::map<FilterId, LinkedFilter> filters_;
  std::unordered_map<std::uint64_t, Node> roots_;
};

}  // namespace tocsin
