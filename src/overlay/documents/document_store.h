#pragma once

#include <array>
#include <memory>
#include <optional>

#include "common/bytes.h"
#include "overlay/types.h"

namespace tocsin::overlay {

// Signed documents of which every host needs the newest. The first kAnnouncedKindCount spread by
// themselves, and a joining host fetches all. Hosts differ in their AppliedPolicy during a
// roll-out.
enum class DocumentKind : std::uint8_t { Supplement, Policy, AppliedPolicy, Roster };
inline constexpr std::size_t kAnnouncedKindCount = 3;
inline constexpr std::size_t kDocumentKindCount = 4;

inline constexpr std::size_t kMaxDocumentBytes = std::size_t{32} << 20;
// Every announcement to another site offers an update of this size, and only a few a larger one.
inline constexpr std::size_t kSmallUpdateBytes = std::size_t{16} << 10;

using DocumentDigest = std::array<std::uint8_t, 16>;
using SharedBytes = std::shared_ptr<const Bytes>;

// All zero without a document.
struct DocumentId {
  std::uint64_t version = 0;
  std::uint64_t revision = 0;
  DocumentDigest digest{};

  [[nodiscard]] auto tie_fields() { return std::tie(version, revision, digest); }
  [[nodiscard]] auto tie_fields() const { return std::tie(version, revision, digest); }
  bool operator==(const DocumentId&) const = default;
  bool operator<(const DocumentId& other) const { return tie_fields() < other.tie_fields(); }
};

// A host's documents, whose formats the overlay does not know. An update is a whole document or a
// delta, and ends with a signature. No function may call the Node before it returns.
class DocumentStore {
 public:
  virtual ~DocumentStore() = default;

  // These three describe the newest document with a valid signature, adopted or not.
  [[nodiscard]] virtual DocumentId get_document_id(DocumentKind kind) = 0;
  [[nodiscard]] virtual SharedBytes find_document(DocumentKind kind) = 0;
  // The delta to the next revision after `base`.
  [[nodiscard]] virtual SharedBytes find_delta(DocumentKind kind, const DocumentId& base) = 0;

  [[nodiscard]] virtual bool needs_document(DocumentKind kind, const DocumentId& id) = 0;
  // Offers untrusted bytes from a host that has announced `id`. Returns whether they were of use.
  virtual bool offer_update(DocumentKind kind, const DocumentId& id, Bytes update) = 0;

  // A host that was away finds more changes in a supplement than the issuer may make at once. It
  // adopts them when so many witnesses have done so that one is honest.
  struct ConfirmationGoal {
    DocumentDigest digest{};
    std::optional<HostIndex> issuer;  // Its answer does not count.
  };
  [[nodiscard]] virtual std::optional<ConfirmationGoal> select_confirmation_goal() = 0;
  // Refers to the latest goal.
  virtual void handle_confirmation() = 0;
  [[nodiscard]] virtual bool has_adopted_supplement(const DocumentDigest& digest) = 0;
};

}  // namespace tocsin::overlay
