#include "binding/translator.h"

#include <gtest/gtest.h>

#include <random>

#include "common/digest.h"

namespace tocsin::binding {
namespace {

using namespace std::string_literals;

Bytes make_token(std::uint64_t number) { return compute_sha256(std::to_string(number)).to_hex(); }

TEST(Translator, request_ids_do_not_displace_a_cookie) {
  Translator translator(std::size_t{64} << 10);
  translator.add_replies({1, 1}, "sid=" + make_token(0), "sid=" + make_token(1));
  for (std::uint64_t number = 2; number < 10000; number += 2) {
    translator.add_replies({2, 2}, "id=" + make_token(number), "id=" + make_token(number + 1));
  }
  EXPECT_EQ(translator.translate_request({3, 3}, make_token(0)), make_token(1));
  EXPECT_EQ(translator.translate_request({2, 2}, make_token(9998)), make_token(9999));
  EXPECT_EQ(translator.translate_request({2, 2}, make_token(2)), std::nullopt);
  EXPECT_FALSE(translator.take_evicted_tokens({}, "USE " + make_token(0)));
  EXPECT_TRUE(translator.take_evicted_tokens({}, "USE " + make_token(2)));
  EXPECT_FALSE(translator.take_evicted_tokens({}, "USE " + make_token(2)));
  // An evicted value that is issued again needs no replay of its first session.
  translator.add_replies({}, "TOKEN " + make_token(6), "TOKEN " + make_token(123456));
  EXPECT_FALSE(translator.take_evicted_tokens({}, "USE " + make_token(6)));
  EXPECT_TRUE(translator.take_evicted_tokens({}, "USE " + make_token(4)));
}

TEST(Translator, keeps_a_decimal_number_of_a_row_that_the_replica_lacks) {
  for (const Bytes number : {"2256", "-772", "1.25"}) {
    Translator translator;
    translator.add_replies(
        {1, 1}, "T\0\0\0\6\0\0D\0\0\0\16\0\1\0\0\0\4"s + number + "C\0\0\0\15SELECT 1\0Z\0\0\0\5T"s,
        "T\0\0\0\6\0\0C\0\0\0\15SELECT 0\0Z\0\0\0\5T"s);
    EXPECT_EQ(translator.translate_request({1, 1}, "Q\0\0\0\17ADD ("s + number + ")"),
              std::nullopt);
  }
}

TEST(Translator, keeps_a_number_that_starts_with_the_digit_of_a_binary_reply) {
  Translator translator;
  translator.add_replies({1, 1}, "C\0\0\0\15UPDATE 1\0"s, "C\0\0\0\15UPDATE 0\0"s);
  EXPECT_EQ(translator.translate_request({1, 1}, "Q\0\0\0\17GET 130886;"s), std::nullopt);
}

TEST(Translator, learns_nothing_from_a_row_that_one_reply_lacks) {
  const Bytes header = "T\0\0\0\6\0\0"s;
  const Bytes trailer = "C\0\0\0\13SELECT\0Z\0\0\0\5T"s;
  // The second row has the length field of the trailer.
  for (const Bytes& row : {"D\0\0\0\16\0\1\0\0\0\4"s + "4383", "D\0\0\0\13\0\1\0\0\0\1"s + "4"}) {
    const Bytes reply = Bytes(header).append(row).append(trailer);
    EXPECT_TRUE(find_chosen_values(reply, header + trailer).empty());
    EXPECT_TRUE(find_chosen_values(header + trailer, reply).empty());
  }
}

TEST(Translator, translates_a_ticket_before_a_part_that_one_reply_lacks) {
  const Bytes header = "\x81\0\0\0"s;
  Translator translator;
  // The replica's "t" is as far from the end as that of the notice.
  translator.add_replies({1, 1}, header + "k#Q!notice;READY", header + "t$xw;READY");
  EXPECT_EQ(translator.translate_request({1, 1}, header + "k#Q!"), header + "t$xw");
}

TEST(Translator, keeps_the_frame_headers_of_http2_if_only_one_reply_has_a_new_date) {
  const Bytes body = "\0\0\2\0\0\0\0\0\5OK\0\0\0\0\1\0\0\0\5"s;
  const Bytes indexed = "\0\0\2\1\4\0\0\0\5\x88\xbe"s + body;
  const Bytes literal = "\0\0\x19\1\4\0\0\0\5\x88\x61\x96"s + Bytes(22, '\xdc') + body;
  const Bytes request = "\0\0\2\1\4\0\0\0\x19\x83\x86\0\0\2\0\1\0\0\0\x19xy"s;
  Translator translator;
  for (int count = 0; count < 32; ++count) {
    translator.add_replies({1, 1}, count % 2 == 0 ? literal : indexed,
                           count % 2 == 0 ? indexed : literal);
    ASSERT_EQ(translator.translate_request({1, 1}, request), std::nullopt);
  }
}

TEST(Translator, keeps_an_http2_stream_id_that_equals_the_length_of_a_differing_body) {
  const auto make_reply = [](const Bytes& state) {
    const Bytes body = R"({"state":")" + state + R"(","depot":"Hamburg"})";
    return "\0\0\1\1\4\0\0\0\5\x88\0\0"s + static_cast<char>(body.size()) + "\0\0\0\0\0\5"s + body +
           "\0\0\0\0\1\0\0\0\5"s;
  };
  const Bytes request = "\0\0\2\1\4\0\0\0\x25\x83\x86\0\0\2\0\1\0\0\0\x25xy"s;
  Translator translator;
  for (int count = 0; count < 32; ++count) {
    translator.add_replies({1, 1}, make_reply("loading"), make_reply("idle"));
    ASSERT_EQ(translator.translate_request({1, 1}, request), std::nullopt);
  }
}

TEST(Translator, keeps_http2_frame_headers_if_both_the_date_and_the_body_differ) {
  const auto make_frame = [](const Bytes& type_and_flags, int stream_id, const Bytes& payload) {
    return "\0\0"s + static_cast<char>(payload.size()) + type_and_flags + "\0\0\0"s +
           static_cast<char>(stream_id) + payload;
  };
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto make_reply = [&](int stream_id) {
    // The same date with other seconds, whose Huffman codes shift the rest.
    const std::array endings = {"\x10\x54\xc5\xa3\x7f"s, "\x13\xca\x62\xd1\xbf"s,
                                "\x65\xb5\x31\x68\xdf"s, "\x68\x4a\x62\xd1\xbf"s};
    Bytes headers = "\x88\xbe";
    if (random() % 4 == 0) {
      headers = "\x88\x61\x96\xdc\x34\xfd\x28\x07\xd4\xca\x3a\x94\x10\x04\xea\x81\x76\xe3\x4d\x5c" +
                endings.at(random() % endings.size());
    }
    const std::array states = {"idle"s, "loading"s, "in transit"s};
    const Bytes body = R"({"state":")" + states.at(random() % 3) + R"(","depot":"Hamburg"})";
    return make_frame("\1\4", stream_id, headers) + make_frame("\0\0"s, stream_id, body) +
           (random() % 2 == 0 ? make_frame("\0\1"s, stream_id, "") : "");
  };
  for (int connection_index = 0; connection_index < 50; ++connection_index) {
    Translator translator;
    for (int stream_id = 1; stream_id < 256; stream_id += 2) {
      const Bytes request = make_frame("\1\4", stream_id, "\x83\x86\4\7/health\1\1a") +
                            make_frame("\0\1"s, stream_id, "x");
      ASSERT_EQ(translator.translate_request({1, 1}, request), std::nullopt) << stream_id;
      const Bytes live = make_reply(stream_id);
      translator.add_replies({1, 1}, live, make_reply(stream_id));
    }
  }
}

TEST(Translator, keeps_a_length_prefix_that_equals_that_of_a_differing_reply) {
  const auto make_message = [](const Bytes& text) {
    return "\0\0\0"s + static_cast<char>(text.size()) + text;
  };
  const std::array states = {"idle"s, "loading"s, "in transit"s};
  const auto make_reply = [&](std::size_t index) {
    return make_message(R"({"state":")" + states.at(index) + R"(","depot":"Hamburg"})");
  };
  Translator translator;
  for (std::size_t index = 0; index < 45; ++index) {
    translator.add_replies({1, 1}, make_reply(index % 3), make_reply(index / 3 % 3));
    for (std::size_t length = 4; length <= 16; ++length) {
      const Bytes request = R"({"get":"state","truck":")" + Bytes(length, 't') + R"("})";
      ASSERT_EQ(translator.translate_request({1, 1}, make_message(request)), std::nullopt);
    }
  }
}

TEST(Translator, translates_a_binary_token_behind_a_decimal_length) {
  const Bytes live_token = Bytes(compute_sha256("live").as_bytes().substr(0, 16));
  const Bytes replica_token = Bytes(compute_sha256("replica").as_bytes().substr(0, 16));
  Translator translator;
  translator.add_replies({1, 1}, "$24\r\n" + live_token + "user-150\r\n",
                         "$22\r\n" + replica_token + "user-1\r\n");
  EXPECT_EQ(translator.translate_request({1, 1}, "USE " + live_token), "USE " + replica_token);
}

TEST(Translator, a_negative_status_code_in_place_of_a_record_is_a_guess) {
  const Bytes header = "\x81\0\0\0"s;
  Translator translator;
  translator.add_replies({1, 1}, header + "\15Hamburg depot", header + "\x91\xff\xff\xff");
  Guesses guesses{.literal = kNumberGuesses};
  EXPECT_EQ(translator.translate_request({1, 1}, "\2\0\0\0\15Hamburg depot"s, &guesses),
            std::nullopt);
}

TEST(Translator, a_padded_positive_status_code_in_place_of_a_record_is_a_guess) {
  const Bytes header = "\x81\0\0\0"s;
  for (const Bytes& code : {"\x94\1\0\0"s, "\0\0\1\x94"s, "\2\0\0\0"s, "\x34\0\0\xc0"s}) {
    Translator translator;
    translator.add_replies({1, 1}, header + "\15Hamburg depot", header + code + Bytes(10, '\0'));
    Guesses guesses{.literal = kNumberGuesses};
    EXPECT_EQ(translator.translate_request({1, 1}, "\2\0\0\0\15Hamburg depot"s, &guesses),
              std::nullopt);
  }
}

TEST(Translator, a_padded_error_message_in_place_of_a_record_is_a_guess) {
  const Bytes header = "\x81\0\0\0"s;
  Translator translator;
  translator.add_replies({1, 1}, header + "\15Hamburg depot" + Bytes(26, '\0') + "open",
                         header + "not found" + Bytes(31, '\0'));
  Guesses guesses{.literal = kNumberGuesses};
  EXPECT_EQ(translator.translate_request({1, 1}, "\2\0\0\0\15Hamburg depot"s, &guesses),
            std::nullopt);
}

TEST(Translator, an_aligned_field_in_replies_of_different_lengths_is_no_guess) {
  const Bytes header = "\x81\0\0\0"s;
  for (const Bytes& ticket : {"k#Q!"s, "\x91\0\xc3\x17"s}) {
    Translator translator;
    translator.add_replies({1, 1}, Bytes(header).append(ticket).append(32, '\0'),
                           Bytes(header).append("\xe1\x85\xb2\xf4").append(20, '\0'));
    Guesses guesses;
    EXPECT_EQ(translator.translate_request({1, 1}, header + ticket, &guesses),
              header + "\xe1\x85\xb2\xf4");
    EXPECT_EQ(guesses.applied, 0U);
  }
}

TEST(Translator, keeps_the_line_ends_of_a_protocol_whose_stored_data_is_binary) {
  Translator translator;
  translator.add_replies({1, 1}, "$12\r\n\x81\x93\xa5\xb7\xc9\xdb\xed\xff\x91\xa3\xb5\xc7\r\n",
                         "$6\r\n\xe1\x84\x96\xa8\xba\xcc\r\n");
  Guesses guesses{.literal = kNumberGuesses};
  EXPECT_EQ(translator.translate_request({1, 2}, "*1\r\n$12\r\nPARCEL.LABEL\r\n", &guesses),
            std::nullopt);
}

TEST(Translator, keeps_a_cookie_that_is_in_use) {
  Translator translator(std::size_t{64} << 10);
  for (std::uint64_t number = 0; number < 10000; number += 2) {
    translator.add_replies({1, 1}, "sid=" + make_token(number), "sid=" + make_token(number + 1));
    ASSERT_EQ(translator.translate_request({1, 1}, make_token(0)), make_token(1));
  }
}

TEST(Translator, short_value_applies_only_to_its_client) {
  Translator translator;
  translator.add_replies({1, 1}, "TICKET 48213\n", "TICKET 6\n");
  EXPECT_EQ(translator.translate_request({1, 2}, "WEIGH 48213\n"), "WEIGH 6\n");
  EXPECT_EQ(translator.translate_request({2, 3}, "WEIGH 48213\n"), std::nullopt);
}

TEST(Translator, stored_data_cannot_turn_a_short_value_into_a_long_one) {
  Translator translator;
  translator.add_replies({1, 1}, "VALUE container1\n", "VALUE " + Bytes(200, '7') + "\n");
  EXPECT_EQ(translator.translate_request({2, 2}, "PUT container1\n"), std::nullopt);
}

TEST(Translator, shifts_towards_the_live_number_past_issued_numbers) {
  const auto shift_request = [](int live_stock) {
    Translator translator;
    translator.add_replies({1, 1}, fmt::format("STOCK {}\n", live_stock - 1), "STOCK 50000\n");
    translator.add_replies({1, 1}, fmt::format("STOCK {}\n", live_stock), "STOCK 50001\n");
    Guesses guesses{.shifted = kNumberGuesses};
    return translator.translate_request({1, 1}, fmt::format("PRINT {}\n", live_stock), &guesses);
  };
  EXPECT_EQ(shift_request(499), "PRINT 49999\n");
  // No unissued number lies between 49999 and 50001.
  EXPECT_EQ(shift_request(49999), "PRINT 50002\n");
}

TEST(Translator, learns_which_small_numbers_are_handles) {
  Translator translator;
  int divergence_count = 0;
  for (std::uint64_t handle = 20; handle < 60; ++handle) {
    const Scope scope{1, handle};
    translator.add_replies(scope, fmt::format("HANDLE {}\n", handle), "HANDLE 1\n");
    EXPECT_EQ(translator.translate_request(scope, fmt::format("COUNT {}\n", handle)), std::nullopt);
    translator.add_replies(scope, "OK\n", "OK\n");
    const bool is_valid =
        translator.translate_request(scope, fmt::format("READ {}\n", handle)) == "READ 1\n";
    translator.add_replies(scope, "OK\n", is_valid ? "OK\n" : "ERROR\n");
    divergence_count += is_valid ? 0 : 1;
  }
  EXPECT_EQ(divergence_count, 1);
}

TEST(FragmentTranslator, every_division_of_a_request_has_the_same_translation) {
  Translator translator;
  translator.add_replies({}, "TICKET 4821377\n", "TICKET 1234567890123\n");
  const ByteView request = "*2\r\n$3\r\nUSE\r\n$7\r\n4821377\r\n";
  for (std::size_t offset = 1; offset < request.size(); ++offset) {
    const auto translate = [&](ByteView lookahead) -> std::optional<Bytes> {
      FragmentTranslator stream;
      const auto first =
          stream.translate_fragment(translator, {}, request.substr(0, offset), lookahead);
      const auto second = stream.translate_fragment(translator, {}, request.substr(offset));
      return first && second ? std::optional(*first + *second) : std::nullopt;
    };
    const auto output = translate({});
    EXPECT_EQ(output ? output : translate(request.substr(offset)),
              "*2\r\n$3\r\nUSE\r\n$13\r\n1234567890123\r\n")
        << offset;
  }
}

TEST(FragmentTranslator, value_can_span_the_reply_to_a_pipelined_request) {
  Translator translator;
  translator.add_replies({}, "ID 4f1c9a77e2\n", "ID 0b3d8c55a1\n");
  FragmentTranslator stream;
  EXPECT_EQ(stream.translate_fragment(translator, {}, "PING\nUSE 4f1c"), "PING\nUSE 4f1c");
  stream.mark_reply();
  EXPECT_EQ(stream.translate_fragment(translator, {}, "9a77e2\n"), std::nullopt);
  EXPECT_EQ(stream.translate_fragment(translator, {}, "PING\nUSE 4f1c", "9a77e2\n"),
            "PING\nUSE 0b3d");
  stream.mark_reply();
  EXPECT_EQ(stream.translate_fragment(translator, {}, "9a77e2\n"), "8c55a1\n");
}

TEST(ReplyShape, ignores_an_interim_message_before_either_reply) {
  const Bytes header = "\0\0\0\x10\xfe\1\2\3\0\0\0\0"s;
  const Bytes interim = "\0\0\0\x09\xfe\1\2\3\7"s;
  const Bytes prompt = header + "\x81\x82\x83\x84";
  const Bytes delayed = interim + header + "\x91\x92\x93\x94";
  for (const auto& [live, replica] : {std::pair(prompt, delayed), std::pair(delayed, prompt)}) {
    EXPECT_TRUE(have_same_shape(live, replica));
    const std::vector<ValuePair> values = find_chosen_values(live, replica);
    ASSERT_EQ(values.size(), 1);
    EXPECT_EQ(values[0].live.slice(live), live.substr(live.size() - 4));
    EXPECT_EQ(values[0].replica.slice(replica), replica.substr(replica.size() - 4));
  }
  EXPECT_FALSE(have_same_shape(prompt, interim));
}

TEST(ReplyShape, takes_no_value_from_the_header_fields_of_an_asynchronous_reply) {
  const Bytes start = "\0\0\0\x1c\xfe\1\2\3"s;
  const Bytes asynchronous_fields = "\6\0\0\0\0\0\0\0\x91\x92\x93\x94"s;
  const Bytes body = "\1\1\1\1\1\1\1\1\1\1\1\1"s;
  const Bytes prompt = start + "\0\0\0\0\x85\x86\x87\x88\x81\x82\x83\x84"s + body;
  const Bytes delayed =
      "\0\0\0\x10\xfe\1\2\3"s + asynchronous_fields + start + asynchronous_fields + body;
  EXPECT_TRUE(find_chosen_values(prompt, delayed).empty());
  EXPECT_TRUE(find_chosen_values(delayed, prompt).empty());
}

TEST(ReplyShape, keeps_a_handle_that_the_header_of_an_unrecognised_interim_message_lacks) {
  const Bytes handles = "\x85\x86\x87\x88\x81\x82\x83\x84"s;
  const Bytes prompt = "\0\0\0\x1c\xfe\1\2\3\0\0\0\0"s + handles + Bytes(12, '\1');
  const Bytes asynchronous_fields = "\xfe\1\2\3\6\0\0\0\0\0\0\0\x91\x92\x93\x94"s;
  const Bytes interim = "\0\0\0\x14"s + asynchronous_fields + Bytes(4, '\1');
  const Bytes longer_result = "\0\0\0\x20"s + asynchronous_fields + Bytes(16, '\1');
  for (const Bytes& reply : {interim, interim + longer_result}) {
    const Bytes header = "\x81\0\0\0"s;
    const Bytes request = header + handles.substr(0, 4);
    const Bytes expected = header + "\xa5\xa6\xa7\xa8";
    Translator translator;
    translator.add_replies({1, 1}, request, expected);
    translator.add_replies({1, 1}, prompt, reply);
    EXPECT_EQ(translator.translate_request({1, 1}, request), expected);
    EXPECT_EQ(translator.translate_request({1, 1}, header + handles).value_or("").substr(0, 8),
              expected);
  }
}

TEST(Translator, translates_a_checksum_to_the_zeros_of_a_record_that_the_replica_lacks) {
  const Bytes live = "\x81\0\0\0\x85\x86\x87\x88"s;
  const Bytes replica = "\x81\0\0\0\0\0\0\0"s;
  Translator translator;
  translator.add_replies({1, 1}, live + "Hamburg depot", replica);
  EXPECT_EQ(translator.translate_request({1, 1}, live), replica);
}

TEST(ReplyShape, keeps_a_handle_before_a_list_that_the_replica_lacks) {
  const auto has_handle = [](const Bytes& live, const Bytes& replica) {
    const auto values = find_chosen_values("\x81\0\0\0"s + live + "Topic: parcels",
                                           "\x81\0\0\0"s + replica + "Topic: parcels");
    return !values.empty() && values.front().live.begin == 4;
  };
  EXPECT_TRUE(has_handle("\1\0\0\0alice"s + Bytes(27, '\0'), "\0\0\0\0"s));
  EXPECT_TRUE(has_handle("\5\0\0\0efgh"s, "\1\0\0\0"s));
}

TEST(Translator, an_error_in_a_reply_of_fixed_size_is_a_guess) {
  const auto make_reply = [](const Bytes& body) {
    return "\x81\0\0\0"s + body + Bytes(64 - body.size(), '\0');
  };
  for (const Bytes& error : {"\x91\xff\xff\xff"s, "no such record"s}) {
    Translator translator;
    translator.add_replies({1, 1}, make_reply("\15Hamburg depot"), make_reply(error));
    Guesses guesses{.literal = kNumberGuesses};
    EXPECT_EQ(translator.translate_request({1, 1}, "\2\0\0\0\15Hamburg depot"s, &guesses),
              std::nullopt);
  }
}

TEST(ReplyShape, differs_when_the_result_differs) {
  EXPECT_TRUE(have_same_shape("HTTP/1.1 200 OK\r\n\r\n[1]", "HTTP/1.1 200 OK\r\n\r\n[]"));
  EXPECT_TRUE(have_same_shape(":120\r\n", ":1\r\n"));
  EXPECT_FALSE(have_same_shape("HTTP/1.1 200 \r\n", "HTTP/1.1 401 \r\n"));
  EXPECT_FALSE(have_same_shape("250 done\r\n", "550 done\r\n"));
  EXPECT_FALSE(have_same_shape(R"({"status":"accepted"})", R"({"status":"rejected"})"));
  EXPECT_FALSE(have_same_shape("\0\4data"s, "\0\1E"s));
  EXPECT_FALSE(have_same_shape("OK\n", ""));
}

}  // namespace
}  // namespace tocsin::binding
