#include "lab/channel/messages.hpp"

#include <boost/describe.hpp>
#include <boost/json.hpp>

namespace json = boost::json;

namespace pomona {

static void tag_invoke(json::value_from_tag /*tag*/, json::value& value, Ipv4Address address) {
  value = to_string(address);
}

static Ipv4Address tag_invoke(json::value_to_tag<Ipv4Address> /*tag*/, const json::value& value) {
  return parse_ipv4_address(value.as_string()).value();
}

}  // namespace pomona

namespace pomona::lab {

BOOST_DESCRIBE_ENUM(NetworkType, segment, xdp)
BOOST_DESCRIBE_ENUM(ProcessAction, stop, resume, restart, reboot, replace_disk, stop_media, resume_media,
                    throttle_control)
BOOST_DESCRIBE_ENUM(LinkDirection, both, to_peer)
BOOST_DESCRIBE_ENUM(FaultNetwork, both, control, media)
BOOST_DESCRIBE_ENUM(FaultAction, kill, restart, pause, isolate, cut_link, drop_announcements, stall_media, impair,
                    starve, drain, switchover)
BOOST_DESCRIBE_ENUM(TargetType, active, standby, spare, relay, engine, busiest_engine, random_engine, segment,
                    border_controller, control_network, witness)

BOOST_DESCRIBE_STRUCT(LabSettings, (),
                      (seed, network, transport, hosts, core_count, is_interactive, has_direct_links, scale,
                       client_interface_name, scratch_directory, cluster_secret, api_token))
BOOST_DESCRIBE_STRUCT(Progress, (),
                      (is_established, is_finished, call_count, cost_in_use, acknowledged_setup_count,
                       refused_setup_count, received_packet_count, relay_poll_time_s))
BOOST_DESCRIBE_STRUCT(Impairment, (), (loss, duplicate, reorder, delay_ms))
BOOST_DESCRIBE_STRUCT(LinkRule, (), (source, destination, is_arp_only, impairment, reorder_delay_ms))
BOOST_DESCRIBE_STRUCT(ProxyRule, (), (source, destination, impairment, reorder_delay_ms))
BOOST_DESCRIBE_STRUCT(ProcessRequest, (), (node_name, action, period_ms))
BOOST_DESCRIBE_STRUCT(ProcessStatus, (), (node_name, pid, cpu_time_s, peak_rss_mib, exit_report))
BOOST_DESCRIBE_STRUCT(RecordRequest, (), (file_name, offset))
BOOST_DESCRIBE_STRUCT(FaultTarget, (), (type, index))
BOOST_DESCRIBE_STRUCT(Fault, (),
                      (action, target, group, duration_s, peer, direction, network, impairment, period_ms, reboot,
                       replace_disk))

template <typename Value>
std::string encode_json(const Value& value) {
  return json::serialize(json::value_from(value));
}

template <typename Value>
Value decode_json(std::string_view text) {
  return json::value_to<Value>(json::parse(text));
}

#define POMONA_INSTANTIATE_JSON(Value)            \
  template std::string encode_json(const Value&); \
  template Value decode_json(std::string_view)

POMONA_INSTANTIATE_JSON(bool);
POMONA_INSTANTIATE_JSON(std::int64_t);
POMONA_INSTANTIATE_JSON(LabSettings);
POMONA_INSTANTIATE_JSON(Progress);
POMONA_INSTANTIATE_JSON(Fault);
POMONA_INSTANTIATE_JSON(ProcessRequest);
POMONA_INSTANTIATE_JSON(RecordRequest);
POMONA_INSTANTIATE_JSON(std::vector<std::string>);
POMONA_INSTANTIATE_JSON(std::vector<LinkRule>);
POMONA_INSTANTIATE_JSON(std::vector<ProxyRule>);
POMONA_INSTANTIATE_JSON(std::vector<ProcessStatus>);

}  // namespace pomona::lab
