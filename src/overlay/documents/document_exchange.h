#pragma once

#include "overlay/context.h"

namespace tocsin::overlay {

class DocumentStore;

// Spreads the roster's supplement and the policy in datagrams (docs/enrolment.md). It needs no
// lease and no link, and does nothing without a store.
class DocumentExchange : public Component {
 public:
  explicit DocumentExchange(Context& context);
  ~DocumentExchange() override;

  [[nodiscard]] static bool is_own_datagram(ByteView payload);

  // See the functions of Node.
  void announce_documents(DocumentStore& store, bool is_origin);
  void offer_documents(HostIndex host);

  void handle_link_ready(HostIndex peer);
  void handle_datagram(HostIndex sender, ByteView payload);

 private:
  struct Roles;

  void run() override;

  std::unique_ptr<Roles> roles_;
};

}  // namespace tocsin::overlay
