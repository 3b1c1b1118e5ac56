#pragma once

#include "filter/filter.h"

namespace tocsin {

// Matches {"ID", two digits whose sum is 9}.
inline Filter make_digit_filter() {
  Filter filter =
      make_exact_match_filter(ViolationType::ExecutionControl, "toy+0x10", {"ID", "45"});
  filter.write_location = "toy+0x8";
  filter.specific->runs = {{2, 2, ByteSet::make_range('0', '9')}};
  auto residual = std::make_shared<ResidualConditions>();
  ExpressionPool& pool = residual->expressions;
  const ExpressionId first = pool.make_input_byte(2);
  const ExpressionId sum = pool.make_binary(Operation::Add, first, pool.make_input_byte(3));
  residual->roots = {pool.make_binary(Operation::Equal, sum, pool.make_constant('0' + '9', 8))};
  filter.specific->residual = residual;
  return filter;
}

}  // namespace tocsin
