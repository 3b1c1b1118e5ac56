#pragma once

#include <memory>

#include "trace/trace.h"
#include "verifier/sink_model.h"

namespace tocsin {

// A checksum is an equality over many input bytes. It rejects every change to a single byte.
enum class ChecksumHandling : std::uint8_t { Enforce, Repair };

// Returns the model given by the expressions of `sink`. It admits an input that satisfies the first
// condition_count conditions, and so reaches the same instruction. The trace must outlive it.
// After 20 million node evaluations it admits nothing, which bounds the time to solve a challenge.
[[nodiscard]] std::unique_ptr<SinkModel> make_traced_model(const Trace& trace,
                                                           std::size_t condition_count,
                                                           const TracedBytes& sink, Bytes input,
                                                           ChecksumHandling checksum_handling);

}  // namespace tocsin
