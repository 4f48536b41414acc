#pragma once

#include "fleet/context.hpp"
#include "fleet/fleet_state.hpp"

namespace pomona::fleet {

struct Configuration {
  std::vector<GroupPrefix> prefixes;
  // The first virtual IP of each group that exchanges claims.
  std::map<GroupId, Ipv4Address> addresses;
  // See FleetState.has_shared_claims.
  bool has_shared_claims = true;

  bool operator==(const Configuration&) const = default;
};

// Keeps the table's FleetState current, and knows which of the other groups answer.
//
// A declaration makes a group's generation odd, and every datagram spreads the generations. A group that learns of
// its own declaration voids its claims, and rejoins with the next generation. A group that has left the configuration
// stays a member for as long as it answers, because it may still have calls. It then counts as declared gone.
class Membership {
 public:
  explicit Membership(Context& context) : context_(context) {}

  void apply_configuration(Configuration configuration);
  // For a table that may have lost changes: it may record claims that were revoked, and lack some that it granted.
  void void_claims();
  // Opens all addresses of this group, once the others have repeated their claims.
  void finish_synchronization();
  // Closes the open ranges that overlap the addresses from `first` to `last`, until the synchronization has finished.
  void close_ranges(Ipv4Address first, Ipv4Address last);
  Result<> declare_gone(GroupId group);

  // Returns false if the datagram's messages do not count.
  bool handle_header(const proto::ClaimDatagram& datagram);
  // Call it only while the relay can send and receive.
  void send_due_pings();

  std::uint64_t get_digest() const { return digest_; }
  // Changes whenever a synchronization has to start anew.
  std::uint64_t get_version() const { return version_; }
  // Returns the other members that are not gone.
  std::vector<GroupId> list_peers() const;
  bool is_silent(GroupId group) const;
  // Returns whether `group` is silent, or says that it does not hear this one.
  bool is_unreachable(GroupId group) const;
  bool has_same_configuration(GroupId group) const;
  // Returns whether this active has had a datagram from each peer, and so knows whether its group was declared gone.
  bool has_heard_all_peers() const;
  // Returns whether `group` has sent another digest than this group's.
  bool has_other_configuration(GroupId group) const;

 private:
  struct Peer {
    // Counting pings, and not time, keeps a stall of this relay from making the others silent.
    std::uint32_t unanswered_ping_count = 0;
    // 0 until its first datagram.
    std::uint64_t digest = 0;
    // Set while its datagrams list this group as silent: the number of pings that this group has sent it since.
    std::optional<std::uint32_t> unheard_ping_count;
  };

  Members list_members() const;
  void store_members(const Members& members, bool voids_claims = false);
  void update_header();
  void store_fleet(const proto::FleetState& fleet);
  // Tells a group that has been removed, and runs again, that its claims have ended.
  void notify_former_member(GroupId group);
  void merge_generations(const proto::ClaimDatagram& datagram);

  Context& context_;
  std::optional<Configuration> configuration_;
  std::uint64_t digest_ = 0;
  std::uint64_t version_ = 0;
  absl::flat_hash_map<GroupId, Peer> peers_;
  GroupTime next_ping_time_ = GroupTime::min();
};

}  // namespace pomona::fleet
