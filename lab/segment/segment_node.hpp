#pragma once

#include <functional>
#include <memory>

#include "lab/node/node.hpp"

#include "lab/segment/switch.hpp"

namespace pomona::lab {

// Guards the group's virtual IPs on the ports of its relays.
SwitchConfig make_switch_config(const GroupPlan& group);

// Starts the segment of the group `index`. See SegmentConfig for `flush_relay_links`.
std::unique_ptr<Node> make_segment_node(const ClusterPlan& plan, std::uint32_t index,
                                        std::function<void()> flush_relay_links = {});

}  // namespace pomona::lab
