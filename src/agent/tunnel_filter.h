// What KernelForwarder and tunnel_filter.bpf.c share, apart from the routes.
#pragma once

#include "route.h"

// NOLINTBEGIN(modernize-*, cppcoreguidelines-*)
// In every network namespace.
enum { kLoopbackIndex = 1 };

// The tunnel ports. A relay sends both legs of a call to one of them.
enum { kFirstFilterPort = 4096, kFilterPortMask = 0x7e };

// Addresses are in host byte order, and times are CLOCK_MONOTONIC.
struct FilterGroup {
  __u32 epoch;
  __u32 relay_address;
  // Of the route to the relay.
  __u32 interface_index;
  __s64 expiry_time_ns;
};

struct FilterSessionKey {
  __u64 pin_token;
  __u64 group;
};

struct FilterState {
  // A tc filter outlives its process. After this time it leaves all packets alone.
  __s64 deadline_ns;
  __u32 media_address;
  __u32 party_address;
  // Set by each packet from the engine, and cleared by the agent.
  __u32 has_output;
  // By party port: 1 + 2 * the route's index + the party's index, or 0.
  __u32 parties_by_port[1 << 16];
  struct FilterGroup groups[1 << 16];
};
// NOLINTEND(modernize-*, cppcoreguidelines-*)
