#include "verifier/secret_references.h"

#include <algorithm>
#include <map>

#include "common/text.h"

namespace tocsin {
namespace {

// A reference is this tag, the word's length, a salt and its hash in one byte each, and padding.
constexpr ByteView kTag = "\xff<ref";
constexpr std::size_t kMinSecretBytes = kTag.size() + 3;

using WordsByLength = std::map<std::size_t, std::vector<Bytes>, std::greater<>>;

char hash_word(ByteView word, char salt) {
  std::uint32_t hash = 2166136261;  // FNV-1a.
  for (const char byte : salt + Bytes(word) + salt)
    hash = (hash ^ static_cast<std::uint8_t>(byte)) * 16777619;
  return static_cast<char>(hash >> 24);
}

auto find_word(const std::vector<Bytes>& words, char salt, char hash) {
  return std::ranges::find(words, hash, [&](const Bytes& word) { return hash_word(word, salt); });
}

// Chooses a salt with which no earlier one of `words` has the same hash.
Bytes make_reference(const std::vector<Bytes>& words, const Bytes& word) {
  char salt = 0;
  for (unsigned value = 0; value <= UINT8_MAX; ++value) {
    salt = static_cast<char>(value);
    if (*find_word(words, salt, hash_word(word, salt)) == word) break;
  }
  Bytes reference = Bytes(kTag) + static_cast<char>(word.size()) + salt + hash_word(word, salt);
  reference.resize(word.size(), '\xff');
  return reference;
}

WordsByLength list_secret_words(const std::vector<Bytes>& private_texts) {
  WordsByLength words_by_length;
  for (const Bytes& text : private_texts) {
    for (const Bytes& word : split_words(text, " \t\r\n\"'=:,;<>")) {
      if (word.size() >= kMinSecretBytes && word.size() <= UINT8_MAX && !word.starts_with('/'))
        words_by_length[word.size()].push_back(word);
    }
  }
  for (auto& [length, words] : words_by_length) {
    std::sort(words.begin(), words.end());
    words.erase(std::unique(words.begin(), words.end()), words.end());
  }
  return words_by_length;
}

bool may_be_other_client(const ReplayScript& script, std::size_t message_index) {
  const auto get_connection = [&](std::size_t index) {
    return script.layout.get_route(index).connection_index;
  };
  const std::uint8_t connection = get_connection(message_index);
  return connection != get_connection(script.messages.size() - 1) &&
         std::ranges::none_of(script.layout.bindings, [&](const Binding& binding) {
           return get_connection(binding.source_message_index) == connection &&
                  get_connection(binding.target.message_index) != connection;
         });
}

}  // namespace

bool redact_secrets(ReplayScript& script, const std::vector<Bytes>& private_texts,
                    const std::function<bool(ByteView)>& is_public_word) {
  const WordsByLength words_by_length = list_secret_words(private_texts);
  const Session original_messages = script.messages;
  for (std::size_t message_index = 0; message_index < script.messages.size(); ++message_index) {
    if (!may_be_other_client(script, message_index)) continue;
    Bytes& message = script.messages[message_index];
    for (const auto& [length, words] : words_by_length) {
      for (const Bytes& word : words) {
        if (message.find(word) == Bytes::npos || (is_public_word && is_public_word(word))) continue;
        for (std::size_t offset = 0; (offset = message.find(word, offset)) != Bytes::npos;
             offset += length)
          message.replace(offset, length, make_reference(words, word));
      }
    }
  }
  return script.messages != original_messages;
}

bool restore_secrets(ReplayScript& script, const std::vector<Bytes>& private_texts) {
  const WordsByLength words_by_length = list_secret_words(private_texts);
  const Session original_messages = script.messages;
  for (std::size_t message_index = 0; message_index < script.messages.size(); ++message_index) {
    if (!may_be_other_client(script, message_index)) continue;
    Bytes& message = script.messages[message_index];
    for (std::size_t offset = 0; (offset = message.find(kTag, offset)) != Bytes::npos &&
                                 offset + kMinSecretBytes <= message.size();
         ++offset) {
      const std::size_t length = static_cast<std::uint8_t>(message[offset + kTag.size()]);

      const auto words = words_by_length.find(length);
      if (words == words_by_length.end() || offset + length > message.size()) continue;
      const auto word = find_word(words->second, message[offset + kTag.size() + 1],
                                  message[offset + kTag.size() + 2]);
      if (word != words->second.end()) message.replace(offset, length, *word);
    }
  }
  return script.messages != original_messages;
}

}  // namespace tocsin
