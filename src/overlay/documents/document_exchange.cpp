#include "overlay/documents/document_exchange.h"

#include "overlay/documents/confirmation_poll.h"
#include "overlay/documents/fetcher.h"
#include "overlay/documents/publisher.h"

namespace tocsin::overlay {

struct DocumentExchange::Roles {
  Roles(Context& context, DocumentStore& store)
      : publisher(context, store),
        fetcher(context, store, [this] { handle_change(false); }),
        poll(context, store) {}

  void handle_change(bool is_origin) {
    publisher.announce_changes(is_origin);
    poll.schedule_run();
  }

  documents::Publisher publisher;
  documents::Fetcher fetcher;
  documents::ConfirmationPoll poll;
};

DocumentExchange::DocumentExchange(Context& context) : Component(context) {}

DocumentExchange::~DocumentExchange() = default;

bool DocumentExchange::is_own_datagram(ByteView payload) {
  return documents::is_document_datagram(payload);
}

void DocumentExchange::announce_documents(DocumentStore& store, bool is_origin) {
  if (!roles_) roles_ = std::make_unique<Roles>(context_, store);
  roles_->handle_change(is_origin);
  schedule_run();
}

void DocumentExchange::offer_documents(HostIndex host) {
  if (roles_) roles_->publisher.allow_uploads(host);
  schedule_run();
}

void DocumentExchange::handle_link_ready(HostIndex peer) {
  if (roles_) roles_->publisher.handle_link_ready(peer);
}

void DocumentExchange::handle_datagram(HostIndex sender, ByteView payload) {
  if (!roles_) return;
  const Result<documents::Datagram> datagram = documents::decode_datagram(payload);
  if (!datagram) {
    ++context_.counters.malformed_message_count;
  } else if (const auto* announcement = std::get_if<documents::Announcement>(&*datagram)) {
    roles_->publisher.handle_announcement(sender, *announcement);
    roles_->fetcher.handle_announcement(sender, *announcement);
  } else if (const auto* request = std::get_if<documents::ChunkRequest>(&*datagram)) {
    roles_->publisher.handle_request(sender, *request);
  } else if (const auto* chunk = std::get_if<documents::Chunk>(&*datagram)) {
    roles_->fetcher.handle_chunk(sender, *chunk);
  } else if (const auto* question = std::get_if<documents::ConfirmationRequest>(&*datagram)) {
    roles_->poll.handle_request(sender, *question);
  } else {
    roles_->poll.handle_confirmation(sender, std::get<documents::Confirmation>(*datagram));
  }
  schedule_run();
}

void DocumentExchange::run() {
  if (!roles_) return;
  const std::array<Component*, 3> roles{&roles_->fetcher, &roles_->publisher, &roles_->poll};
  while (std::ranges::any_of(roles, std::mem_fn(&Component::run_if_due))) {
  }
  for (const Component* role : roles) schedule_run(role->get_due_time());
}

}  // namespace tocsin::overlay
