#include "overlay/wan/stripe_chunks.h"

#include "overlay/merkle_tree.h"

namespace tocsin::overlay::wan {
namespace {

using ChunkTree = MerkleTree<ChunkHash>;

constexpr std::size_t kPathLength = 5;
constexpr std::size_t kGroupChunkCount = std::size_t{1} << kPathLength;

}  // namespace

std::vector<StripeChunk> split_alert(ByteView transferred_alert, StripeManifest& manifest) {
  std::vector<StripeChunk> chunks(count_stripe_chunks(transferred_alert.size()));
  for (std::size_t first_index = 0; first_index < chunks.size(); first_index += kGroupChunkCount) {
    const std::size_t count = std::min(kGroupChunkCount, chunks.size() - first_index);
    std::array<ChunkHash, kGroupChunkCount> leaves{};
    for (std::size_t offset = 0; offset < count; ++offset) {
      StripeChunk& chunk = chunks[first_index + offset];
      chunk.chunk_index = static_cast<std::uint16_t>(first_index + offset);
      chunk.data =
          transferred_alert.substr(chunk.chunk_index * kStripeChunkBytes, kStripeChunkBytes);
      leaves[offset] = ChunkTree::compute_hash(chunk.data);
    }
    const ChunkTree tree(leaves);
    manifest.group_hashes.push_back(tree.get_root());
    for (std::size_t offset = 0; offset < count; ++offset)
      chunks[first_index + offset].path = tree.get_path(offset);
  }
  const std::uint64_t transfer_key = compute_transfer_key(manifest);
  for (StripeChunk& chunk : chunks) chunk.transfer_key = transfer_key;
  return chunks;
}

bool is_valid_chunk(const StripeManifest& manifest, const StripeChunk& chunk) {
  const std::size_t alert_bytes = manifest.offer.record.alert_bytes;
  const std::size_t offset = chunk.chunk_index * kStripeChunkBytes;
  const std::size_t group_index = chunk.chunk_index / kGroupChunkCount;
  return offset < alert_bytes &&
         chunk.data.size() == std::min(kStripeChunkBytes, alert_bytes - offset) &&
         chunk.path.size() == kPathLength && group_index < manifest.group_hashes.size() &&
         ChunkTree::compute_root(ChunkTree::compute_hash(chunk.data), chunk.chunk_index,
                                 chunk.path) == manifest.group_hashes[group_index];
}

Bytes encode_statement(const StripeManifest& manifest) {
  Bytes statement = "tocsin stripe manifest 1\n";
  write_field(statement, manifest.offer);
  write_field(statement, manifest.stripe_count);
  write_field(statement, manifest.group_hashes);
  return statement;
}

std::uint64_t compute_transfer_key(const StripeManifest& manifest) {
  return compute_key(encode_statement(manifest));
}

}  // namespace tocsin::overlay::wan
