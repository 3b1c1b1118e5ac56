#include "network_hooks/linux/firewall_table.h"

#include <libmnl/libmnl.h>
#include <libnftnl/chain.h>
#include <libnftnl/expr.h>
#include <libnftnl/rule.h>
#include <libnftnl/table.h>
#include <netinet/in.h>
// The kernel's headers need the C library's.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/xt_NFQUEUE.h>
#include <linux/netfilter/xt_bpf.h>
#include <linux/netfilter/xt_socket.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "network_hooks/linux/netlink_socket.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

constexpr std::array<int, 2> kFamilies = {NFPROTO_IPV4, NFPROTO_IPV6};
// After the operator's filters and after NAT, so that only deliverable packets are held.
constexpr std::uint32_t kInputPriority = 1000;
constexpr const char* kInputChain = "input";
constexpr const char* kReassemblyChain = "enable_reassembly";
constexpr const char* kLookupChain = "find_socket";

using MessageBuffer = std::array<nlmsghdr, 1024>;

char* get_bytes(MessageBuffer& buffer) { return reinterpret_cast<char*>(buffer.data()); }

nlmsghdr* start_message(MessageBuffer& buffer, int type, int family, int flags) {
  return nftnl_nlmsg_build_hdr(get_bytes(buffer), type, family, flags, 0);
}

std::string get_chain_name(std::uint32_t chain_number) {
  return fmt::format("service_{}", chain_number);
}

// nftables has no native match for a kernel program, and its own `queue` is optional.
template <typename Parameters>
nftnl_expr* make_extension(const char* type, const char* name, std::uint32_t revision,
                           const Parameters& parameters) {
  static_assert(int{NFTNL_EXPR_MT_NAME} == int{NFTNL_EXPR_TG_NAME} &&
                int{NFTNL_EXPR_MT_INFO} == int{NFTNL_EXPR_TG_INFO});
  constexpr std::size_t kAlignedBytes = (sizeof(parameters) + 7) / 8 * 8;
  nftnl_expr* expression = nftnl_expr_alloc(type);
  nftnl_expr_set_str(expression, NFTNL_EXPR_MT_NAME, name);
  nftnl_expr_set_u32(expression, NFTNL_EXPR_MT_REV, revision);
  void* copy = std::memcpy(std::calloc(1, kAlignedBytes), &parameters, sizeof(parameters));
  nftnl_expr_set(expression, NFTNL_EXPR_MT_INFO, copy, kAlignedBytes);
  return expression;  // NOLINT(clang-analyzer-unix.Malloc): the expression owns the copy.
}

nftnl_expr* make_program_match(int program) {
  return make_extension("match", "bpf", 1,
                        xt_bpf_info_v1{.mode = XT_BPF_MODE_FD_ELF, .fd = program});
}

nftnl_expr* make_goto(const std::string& chain_name) {
  nftnl_expr* expression = nftnl_expr_alloc("immediate");
  nftnl_expr_set_u32(expression, NFTNL_EXPR_IMM_DREG, NFT_REG_VERDICT);
  nftnl_expr_set_u32(expression, NFTNL_EXPR_IMM_VERDICT, NFT_GOTO);
  nftnl_expr_set_str(expression, NFTNL_EXPR_IMM_CHAIN, chain_name.c_str());
  return expression;
}

// `direction` is NFTNL_EXPR_META_DREG to read the packet's priority, or NFTNL_EXPR_META_SREG.
nftnl_expr* make_priority_transfer(std::uint16_t direction, std::uint32_t register_number) {
  nftnl_expr* expression = nftnl_expr_alloc("meta");
  nftnl_expr_set_u32(expression, NFTNL_EXPR_META_KEY, NFT_META_PRIORITY);
  nftnl_expr_set_u32(expression, direction, register_number);
  return expression;
}

// A program of the firewall can neither look up a socket nor read a register, so it gets each
// ancestor of the socket's cgroup in the packet's priority. The rule ends at the first level that
// does not exist, with the priority restored.
std::vector<nftnl_expr*> make_cgroup_lookup(int program) {
  std::vector expressions = {make_priority_transfer(NFTNL_EXPR_META_DREG, NFT_REG_2)};
  for (std::uint32_t level = 0; level <= kMaxCgroupLevel; ++level) {
    nftnl_expr* cgroup = nftnl_expr_alloc("socket");
    nftnl_expr_set_u32(cgroup, NFTNL_EXPR_SOCKET_KEY, NFT_SOCKET_CGROUPV2);
    nftnl_expr_set_u32(cgroup, NFTNL_EXPR_SOCKET_LEVEL, level);
    nftnl_expr_set_u32(cgroup, NFTNL_EXPR_SOCKET_DREG, NFT_REG_1);
    expressions.insert(
        expressions.end(),
        {cgroup, make_priority_transfer(NFTNL_EXPR_META_SREG, NFT_REG_1),
         make_program_match(program), make_priority_transfer(NFTNL_EXPR_META_SREG, NFT_REG_2)});
  }
  return expressions;
}

// Appends the messages for one table to a batch.
struct TableWriter {
  void add_table() const {
    const std::unique_ptr<nftnl_table, decltype(&nftnl_table_free)> table(nftnl_table_alloc(),
                                                                          &nftnl_table_free);
    nftnl_table_set_str(table.get(), NFTNL_TABLE_NAME, table_name.c_str());
    nftnl_table_set_u32(table.get(), NFTNL_TABLE_FLAGS, NFT_TABLE_F_OWNER);
    MessageBuffer buffer{};
    nlmsghdr* message = start_message(buffer, NFT_MSG_NEWTABLE, family, NLM_F_CREATE);
    nftnl_table_nlmsg_build_payload(message, table.get());
    batch += get_message_bytes(*message);
  }

  void add_chain(const std::string& chain_name) const {
    append_chain_message(NFT_MSG_NEWCHAIN, NLM_F_CREATE, chain_name);
  }

  void append_chain_message(int type, int flags, const std::string& chain_name) const {
    const std::unique_ptr<nftnl_chain, decltype(&nftnl_chain_free)> chain(nftnl_chain_alloc(),
                                                                          &nftnl_chain_free);
    nftnl_chain_set_str(chain.get(), NFTNL_CHAIN_TABLE, table_name.c_str());
    nftnl_chain_set_str(chain.get(), NFTNL_CHAIN_NAME, chain_name.c_str());
    if (chain_name == kInputChain) {
      nftnl_chain_set_str(chain.get(), NFTNL_CHAIN_TYPE, "filter");
      nftnl_chain_set_u32(chain.get(), NFTNL_CHAIN_HOOKNUM, NF_INET_LOCAL_IN);
      nftnl_chain_set_u32(chain.get(), NFTNL_CHAIN_PRIO, kInputPriority);
    }
    MessageBuffer buffer{};
    nlmsghdr* message = start_message(buffer, type, family, flags);
    nftnl_chain_nlmsg_build_payload(message, chain.get());
    batch += get_message_bytes(*message);
  }

  // Takes ownership of the expressions.
  void add_rule(const std::string& chain_name, const std::vector<nftnl_expr*>& expressions) const {
    append_rule_message(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND, chain_name, expressions);
  }

  // Replaces the chain's rules. A new chain that they lead to is empty, and so accepts the packet.
  void set_branches(std::uint32_t chain_number, const MatchPrograms& programs) const {
    flush_chain(get_chain_name(chain_number));
    for (auto bit = std::bit_width(chain_number); bit < kServiceIdBitCount; ++bit) {
      const std::uint32_t child = chain_number + (1U << bit);
      add_chain(get_chain_name(child));
      add_rule(get_chain_name(chain_number), {make_program_match(programs.service_id_bits.at(bit)),
                                              make_goto(get_chain_name(child))});
    }
  }

  void remove_branches(std::uint32_t chain_number) const {
    flush_chain(get_chain_name(chain_number));
    for (auto bit = std::bit_width(chain_number); bit < kServiceIdBitCount; ++bit)
      append_chain_message(NFT_MSG_DELCHAIN, 0, get_chain_name(chain_number + (1U << bit)));
  }

  void flush_chain(const std::string& chain_name) const {
    append_rule_message(NFT_MSG_DELRULE, 0, chain_name, {});
  }

  void append_rule_message(int type, int flags, const std::string& chain_name,
                           const std::vector<nftnl_expr*>& expressions) const {
    const std::unique_ptr<nftnl_rule, decltype(&nftnl_rule_free)> rule(nftnl_rule_alloc(),
                                                                       &nftnl_rule_free);
    nftnl_rule_set_str(rule.get(), NFTNL_RULE_TABLE, table_name.c_str());
    nftnl_rule_set_str(rule.get(), NFTNL_RULE_CHAIN, chain_name.c_str());
    for (nftnl_expr* expression : expressions) nftnl_rule_add_expr(rule.get(), expression);
    MessageBuffer buffer{};
    nlmsghdr* message = start_message(buffer, type, family, flags);
    nftnl_rule_nlmsg_build_payload(message, rule.get());
    batch += get_message_bytes(*message);
  }

  Bytes& batch;
  const std::string& table_name;
  int family;
};

}  // namespace

FirewallTable::FirewallTable(StoredDescriptor socket, const MatchPrograms& programs)
    : socket_(std::move(socket)),
      programs_(programs),
      name_(fmt::format("tocsin_{:08x}", get_socket_cookie(socket_->get()))),
      chains_{{0, std::nullopt}} {}

Result<FirewallTable> FirewallTable::create(StoredDescriptor socket,
                                            const MatchPrograms& programs) {
  FirewallTable table(std::move(socket), programs);
  Bytes batch;
  for (const int family : kFamilies) {
    const TableWriter writer{batch, table.name_, family};
    writer.add_table();
    writer.add_chain(kInputChain);
    writer.add_chain(get_chain_name(0));
    writer.add_chain(kLookupChain);
    writer.flush_chain(kLookupChain);
    writer.add_rule(kLookupChain, make_cgroup_lookup(programs.socket_cgroup));
    writer.add_rule(kLookupChain,
                    {make_program_match(programs.held_input), make_goto(get_chain_name(0))});
    writer.flush_chain(kInputChain);
    writer.add_rule(kInputChain,
                    {make_program_match(programs.possibly_held_input), make_goto(kLookupChain)});
    writer.set_branches(0, programs);
    if (family != NFPROTO_IPV6) continue;
    // IPv6 fragments pass the input hook one by one, unless a rule such as this one exists.
    writer.add_chain(kReassemblyChain);
    writer.flush_chain(kReassemblyChain);
    writer.add_rule(kReassemblyChain, {make_extension("match", "socket", 1, xt_socket_mtinfo1{})});
  }
  TOCSIN_RETURN_IF_ERROR(table.commit_batch(batch));
  return table;
}

Result<> FirewallTable::set_queue(std::uint32_t service_id, std::uint16_t queue_number) {
  service_ids_.insert(service_id);
  const auto entry = chains_.find(service_id);
  if (entry != chains_.end() && entry->second == queue_number) return {};
  const bool has_other_queue = entry != chains_.end() && entry->second.has_value();
  std::vector<std::uint32_t> new_chains;  // The lowest first.
  for (std::uint32_t number = service_id; !chains_.contains(number);
       number -= std::bit_floor(number))
    new_chains.insert(new_chains.begin(), number);
  Bytes batch;
  for (const int family : kFamilies) {
    const TableWriter writer{batch, name_, family};
    for (const std::uint32_t number : new_chains) writer.set_branches(number, programs_);
    if (has_other_queue) writer.set_branches(service_id, programs_);
    writer.add_rule(get_chain_name(service_id),
                    {make_extension("target", "NFQUEUE", 3, xt_NFQ_info_v3{queue_number, 1, 0})});
  }
  TOCSIN_RETURN_IF_ERROR(commit_batch(batch));
  for (const std::uint32_t number : new_chains) chains_.try_emplace(number);
  chains_[service_id] = queue_number;
  return {};
}

Result<> FirewallTable::remove_service(std::uint32_t service_id) {
  if (service_ids_.erase(service_id) == 0) return {};
  const auto is_needed = [&](std::uint32_t number) {
    const std::uint32_t modulus = 1U << std::bit_width(number);
    return number == 0 || std::ranges::any_of(service_ids_, [&](std::uint32_t id) {
             return id % modulus == number;
           });
  };
  std::vector<std::uint32_t> unused_chains;  // The highest first.
  for (std::uint32_t number = service_id; !is_needed(number); number -= std::bit_floor(number))
    unused_chains.push_back(number);
  if (unused_chains.empty()) return {};
  Bytes batch;
  for (const int family : kFamilies) {
    for (const std::uint32_t number : unused_chains)
      TableWriter{batch, name_, family}.remove_branches(number);
  }
  TOCSIN_RETURN_IF_ERROR(commit_batch(batch));
  for (const std::uint32_t number : unused_chains) chains_.erase(number);
  return {};
}

Result<> FirewallTable::commit_batch(const Bytes& batch) const {
  MessageBuffer buffer{};
  Bytes messages(get_message_bytes(*nftnl_batch_begin(get_bytes(buffer), 0)));
  messages += batch;
  messages += get_message_bytes(*nftnl_batch_end(get_bytes(buffer), 0));
  errno = exchange_netlink_messages(socket_->get(), messages);
  if (errno == 0) return {};
  return make_system_error(
      "cannot write the firewall table {}; it needs nftables (CONFIG_NF_TABLES, CONFIG_NFT_COMPAT) "
      "and the modules nft_socket, xt_bpf, xt_NFQUEUE and xt_socket",
      name_);
}

}  // namespace tocsin
