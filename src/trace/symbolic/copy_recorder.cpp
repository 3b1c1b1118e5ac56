#include "trace/symbolic/copy_recorder.h"

#include <algorithm>

namespace tocsin {

void CopyRecorder::record_store(std::uint64_t address, std::span<const Shadow> shadows,
                                Writer writer) {
  auto begin = std::find_if(shadows.begin(), shadows.end(), is_input_derived);
  while (begin != shadows.end()) {
    const auto end = std::find_if_not(begin, shadows.end(), is_input_derived);
    stores_.push_back({address + (begin - shadows.begin()), point_.get_context(),
                       static_cast<std::uint32_t>(end - begin),
                       static_cast<std::uint32_t>(stored_shadows_.size()),
                       static_cast<std::uint32_t>(trace_.conditions.size()),
                       point_.is_runtime_library, writer});
    stored_shadows_.insert(stored_shadows_.end(), begin, end);
    check_protected_objects(stores_.back());
    begin = std::find_if(end, shadows.end(), is_input_derived);
  }
}

void CopyRecorder::check_protected_objects(const Store& store) {
  std::uint64_t end = store.address + store.size;
  if (corruption_) {
    // memcpy stores in any order, so the same library call can still reach a lower object.
    const Store& first_store = corruption_->store;
    if (!store.is_runtime_library ||
        store.context.activation_id != first_store.context.activation_id) {
      return;
    }
    end = std::min(end, corruption_->address);
  }
  if (!point_.call_stack->may_protect(store.address, end)) return;
  for (std::uint64_t address = store.address; address < end; ++address) {
    if (const auto object = point_.call_stack->find_protected_object(address)) {
      corruption_ = {*object, address, store};
      return;
    }
  }
}

void CopyRecorder::record_pointer_load(std::uint64_t address, std::span<const Shadow> shadows) {
  const auto first = std::find_if(shadows.begin(), shadows.end(), is_input_derived);
  if (first == shadows.end()) return;
  pointer_loads_[*first] = {address + (first - shadows.begin()), stores_.size()};
}

void CopyRecorder::note_hijacked_target(std::span<const Shadow> shadows) {
  const auto first = std::find_if(shadows.begin(), shadows.end(), is_input_derived);
  if (corruption_ || first == shadows.end()) return;
  const PointerLoad load = pointer_loads_[*first];
  for (std::size_t index = load.store_count; index-- > 0;) {
    if (load.address - stores_[index].address < stores_[index].size) {
      corruption_ = {CorruptedObject::CodePointer, load.address, stores_[index]};
      return;
    }
  }
}

void CopyRecorder::note_hardening_abort() {
  if (corruption_ && corruption_->object == CorruptedObject::StackCanary) return;
  for (const Store& store : stores_) {
    const auto canary = probable_canaries_.upper_bound(store.address - 8);
    if (canary != probable_canaries_.end() && *canary < store.address + store.size) {
      corruption_ = {CorruptedObject::StackCanary, std::max(*canary, store.address), store};
      return;
    }
  }
}

// Orders the stores of each library call by address, which makes its copies contiguous.
void CopyRecorder::sort_library_stores() {
  for (auto begin = stores_.begin(); begin != stores_.end();) {
    const auto end = std::find_if(begin + 1, stores_.end(), [&](const Store& store) {
      return !begin->is_runtime_library || !store.is_runtime_library ||
             store.writer != begin->writer || store.writer == Writer::Kernel ||
             store.context.activation_id != begin->context.activation_id;
    });
    std::sort(begin, end, [](const Store& left, const Store& right) {
      return std::tie(left.address, left.shadow_index) <
             std::tie(right.address, right.shadow_index);
    });
    begin = end;
  }
}

// Whether two stores can belong to one loop: they share a function activation or a call path.
bool CopyRecorder::is_continuation(const Store& previous, const Store& store) {
  const CodeContext& context = store.context;
  return previous.writer == store.writer &&
         (previous.context.activation_id == context.activation_id ||
          (previous.context.caller == context.caller &&
           previous.context.call_stack_hash == context.call_stack_hash));
}

ExpressionId CopyRecorder::get_byte_expression(const Store& store, std::size_t index) {
  const Shadow shadow = stored_shadows_[store.shadow_index + index];
  return values_.intern(
      values_.extract(values_.get_value(get_symbol(shadow)), get_byte_index(shadow) * 8, 8));
}

// Vector copies overlap their previous store with the same bytes; a rewrite changes them.
bool CopyRecorder::repeats_bytes(const InputCopy& copy, const Store& store) {
  const std::uint64_t offset = store.address - copy.destination_address;
  if (offset >= copy.expressions.size()) return false;
  for (std::size_t index = 0; index < store.size && offset + index < copy.expressions.size();
       ++index) {
    if (copy.expressions[offset + index] != get_byte_expression(store, index)) return false;
  }
  return true;
}

void CopyRecorder::append_store(InputCopy& copy, const Store& store) {
  if (copy.expressions.empty()) {
    copy = {.input_begin = kMaxSessionBytes,
            .destination_address = store.address,
            .is_read = store.writer == Writer::Kernel};
  }
  const std::size_t overlap = copy.destination_address + copy.expressions.size() - store.address;
  for (std::size_t index = overlap; index < store.size; ++index) {
    copy.expressions.push_back(get_byte_expression(store, index));
    const ExpressionNode& node = trace_.expressions.get_node(copy.expressions.back());
    if (node.input_end == 0) continue;
    copy.input_begin = std::min<std::size_t>(copy.input_begin, node.input_begin);
    copy.input_end = std::max<std::size_t>(copy.input_end, node.input_end);
  }
  copy.destination_length = copy.expressions.size();
}

CorruptingWrite CopyRecorder::describe_corruption(const Corruption& corruption,
                                                  std::size_t copy_index) {
  const Store& store = corruption.store;
  const ExpressionId byte = get_byte_expression(store, corruption.address - store.address);
  return {corruption.object,
          store.context.location,
          store.context.caller,
          store.condition_count,
          copy_index,
          corruption.address,
          trace_.expressions.get_node(byte).input_begin};
}

void CopyRecorder::finish_copies() {
  struct OpenCopy {
    std::size_t index = 0;
    const Store* last_store = nullptr;
  };
  sort_library_stores();
  std::vector<InputCopy>& copies = trace_.copies;
  std::unordered_map<std::uint64_t, OpenCopy> copies_by_end;
  OpenCopy current;
  for (const Store& store : stores_) {
    const auto adjacent = copies_by_end.find(store.address);
    if (adjacent != copies_by_end.end() && is_continuation(*adjacent->second.last_store, store)) {
      current = adjacent->second;
    } else if (current.last_store == nullptr ||
               current.last_store->context.activation_id != store.context.activation_id ||
               !repeats_bytes(copies[current.index], store)) {
      current.index = copies.size();
      copies.emplace_back();
    }
    current.last_store = &store;
    InputCopy& copy = copies[current.index];
    copies_by_end.erase(copy.destination_address + copy.destination_length);
    append_store(copy, store);
    copies_by_end[copy.destination_address + copy.destination_length] = current;
    if (corruption_ && corruption_->store.shadow_index == store.shadow_index) {
      trace_.corrupting_write = describe_corruption(*corruption_, current.index);
    }
  }
  for (InputCopy& copy : copies) copy.input_begin = std::min(copy.input_begin, copy.input_end);
}

}  // namespace tocsin
