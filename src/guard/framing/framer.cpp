#include "guard/framing/framer.h"

#include <algorithm>

namespace tocsin {

Framer::Framer(Framing framing, const LengthPrefix& length_prefix, std::size_t max_frame_bytes)
    : scanner_(make_request_scanner(framing, length_prefix, max_frame_bytes)),
      max_frame_bytes_(max_frame_bytes),
      is_datagram_(framing == Framing::Datagram) {}

std::size_t Framer::split_input(ByteView input, std::vector<Frame>& frames,
                                std::size_t max_frame_count) {
  if (is_datagram_) {
    frames.push_back({static_cast<std::uint32_t>(input.size()), FrameKind::Request});
    return 0;
  }
  while (scanner_ && !input.empty()) {
    if (frames.size() >= max_frame_count) return input.size();
    const auto [length, outcome] = scanner_->scan_input(input);
    input.remove_prefix(length);
    partial_bytes_ += length;
    if (outcome == ScanOutcome::Unframed) {
      scanner_.reset();
    } else if (outcome == ScanOutcome::Complete) {
      if (is_fragmented_ || partial_bytes_ > max_frame_bytes_) flush_partial_frame(frames);
      emit_frames(FrameKind::Request, frames);
      is_fragmented_ = false;
    } else if (outcome == ScanOutcome::MustForward || is_fragmented_ ||
               partial_bytes_ >= max_frame_bytes_) {
      flush_partial_frame(frames);
    }
  }
  if (!scanner_) {
    partial_bytes_ += input.size();
    emit_frames(FrameKind::Chunk, frames);
  }
  return 0;
}

void Framer::flush_partial_frame(std::vector<Frame>& frames) {
  if (partial_bytes_ == 0) return;
  emit_frames(is_fragmented_ ? FrameKind::LaterFragment : FrameKind::FirstFragment, frames);
  is_fragmented_ = true;
}

void Framer::emit_frames(FrameKind kind, std::vector<Frame>& frames) {
  while (partial_bytes_ > 0) {
    const std::size_t size = std::min(partial_bytes_, max_frame_bytes_);
    frames.push_back({static_cast<std::uint32_t>(size), kind});
    partial_bytes_ -= size;
    if (kind == FrameKind::FirstFragment) kind = FrameKind::LaterFragment;
  }
}

}  // namespace tocsin
