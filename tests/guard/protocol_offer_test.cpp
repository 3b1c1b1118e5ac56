#include "tls/protocol_offer.h"

#include <gtest/gtest.h>

#include <random>

namespace tocsin {
namespace {

TEST(ProtocolOfferTest, parses_every_list_and_no_partial_name) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Bytes> names(random() % 8);
    Bytes extension(2, '\0');
    for (Bytes& name : names) {
      name.assign(1 + random() % 255, static_cast<char>(random()));
      extension += static_cast<char>(name.size()) + name;
    }
    EXPECT_EQ(tls::parse_protocol_offer({}, extension).protocols, names);
    extension.resize(random() % extension.size());
    const std::vector<Bytes> parsed_names =
        tls::parse_protocol_offer(extension, extension).protocols;
    names.resize(parsed_names.size());
    EXPECT_EQ(parsed_names, names);
  }
}

}  // namespace
}  // namespace tocsin
