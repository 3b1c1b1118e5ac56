#pragma once

#include "overlay/protocol/messages.h"

namespace tocsin::overlay {

inline Record make_record() {
  return {7, {{1}}, {"freight", {{2}}, {{3}}}, true, 9, Bytes(kMaxSignatureBytes, 's'), "alert"};
}

inline std::vector<Message> list_example_messages() {
  return {Hello{3, {{1, 2}, {3, 4}}, {Interest::Repair}, 1},
          LinkState{},
          LinkState{Interest::Flood},
          Ping{0},
          Ping{1},
          Pong{5, {6, 7}},
          RecordBatch{LogKind::Relayed, 1, 2, 3, true, {make_record(), make_record()}, {4, 5}},
          SyncRequest{LogKind::Relayed, 1, 2, {3, 4}},
          FetchRequest{LogKind::Verified, {1, 2}},
          CohortRequest{1},
          CohortReply{1, 2},
          RosterRequest{0},
          RosterChunk{2, 10, 14, "data"},
          UncheckedAlert{make_record()},
          TestAlert{"test"}};
}

}  // namespace tocsin::overlay
