#include "tests/fuzz/mutator.h"

#include <google/protobuf/unknown_field_set.h>

#include "tests/fuzz/fuzz_target.h"

namespace tocsin::fuzz {
namespace {

using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;

// Returns a value next to `value`, to zero or to a power of two.
std::uint64_t mutate_integer(std::uint64_t value, std::minstd_rand& random) {
  const std::uint64_t bases[] = {value, 0, std::uint64_t{1} << random() % 64};
  const std::uint64_t base = bases[random() % std::size(bases)];
  return base + random() % 5 - 2;
}

void mutate_message(Bytes& message, std::minstd_rand& random, const ByteMutator& mutate_bytes) {
  UnknownFieldSet fields;
  if (random() % 8 == 0 || !fields.ParseFromString(message) || fields.empty())
    return mutate_bytes(message);
  const auto field_index = static_cast<int>(random() % fields.field_count());
  UnknownField& field = *fields.mutable_field(field_index);
  const auto choice = random() % 16;
  if (choice == 0) {
    fields.DeleteSubrange(field_index, 1);
  } else if (choice == 1) {
    fields.AddField(UnknownField(field));
  } else if (choice == 2) {
    const auto field_number = static_cast<int>(1 + random() % 16);
    fields.AddVarint(field_number, mutate_integer(0, random));
  } else if (field.type() == UnknownField::TYPE_VARINT) {
    field.set_varint(mutate_integer(field.varint(), random));
  } else if (field.type() == UnknownField::TYPE_FIXED64) {
    field.set_fixed64(mutate_integer(field.fixed64(), random));
  } else if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
    mutate_message(*field.mutable_length_delimited(), random, mutate_bytes);
  }
  fields.SerializeToString(&message);
}

}  // namespace

Bytes mutate_input(Bytes input, std::minstd_rand& random, const ByteMutator& mutate_bytes) {
  if (random() % 4 == 0) {
    mutate_bytes(input);
    return input;
  }
  std::vector<Bytes> parts = split_parts(input);
  auto part = parts.begin() + static_cast<std::ptrdiff_t>(random() % parts.size());
  if (parts.size() > 1 && random() % 8 == 0) part = parts.insert(part + 1, Bytes(*part));
  mutate_message(*part, random, mutate_bytes);
  return join_parts(parts);
}

}  // namespace tocsin::fuzz
