#pragma once

// The "compute" behaviour of the tracer's fixture. A request is a routine index and its input. The
// reply is the routine's output, which is also stored at kFixtureOutputAddress.
enum {
  kFixtureInputSize = 96,
  kFixtureOutputSize = 4096,
  kFixtureOutputAddress = 0x20000000,
  kFixtureRoutineCount = 13,
};
