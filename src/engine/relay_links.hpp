// Joins a ControlPlane to its links with the relays. No I/O and no clock.
#pragma once

#include "engine/control_plane.hpp"
#include "engine/link_mailbox.hpp"
#include "net/multipath_transport.hpp"

namespace pomona::engine {

class RelayLinks {
 public:
  // No method may call back into the links.
  class Io {
   public:
    virtual ~Io() = default;

    // Keeps a connection to `relay` open, dialing again whenever it closes.
    virtual void start_dialing(RelayAddress relay) = 0;
    virtual void stop_dialing(RelayAddress relay) = 0;
    virtual void send_frame(net::ConnectionId id, std::string frame) = 0;
    virtual void close_connection(net::ConnectionId id) = 0;
    virtual void send_datagram(LinkDatagram datagram) = 0;
    // Empties `commands`.
    virtual void submit_commands(std::vector<MediaCommand>& commands) = 0;
    // Returns the number of commands that the media plane has not yet taken.
    virtual std::size_t get_queued_command_count() = 0;
  };

  RelayLinks(ControlPlane& plane, Ipv4Address media_address, const ClusterSecret& secret, Io& io);

  // For direct calls of the ControlPlane.
  Effects& get_effects() { return effects_; }

  void handle_open(net::ConnectionId id, RelayAddress relay);
  void handle_frame(net::ConnectionId id, std::string_view frame, TimePoint now);
  void handle_close(net::ConnectionId id, std::string_view reason, TimePoint now);
  void handle_datagram(const LinkDatagram& datagram, TimePoint now);
  // Performs the effects. Call it after each input, and again no later than the time that it returns.
  TimePoint poll(TimePoint now);

 private:
  struct Link {
    RelayAddress relay;
    // That of the relay's last datagram.
    LinkDatagram::Path return_path;
  };

  void handle_message(net::ConnectionId id, std::string_view bytes);
  void handle_link_close(net::ConnectionId id, std::string_view reason);
  void perform_effects();
  // Returns 0 if there is none.
  net::ConnectionId find_link(RelayAddress relay) const;

  ControlPlane& plane_;
  Io& io_;
  net::MultipathTransport transport_;
  Effects effects_;
  // The newest link of each relay. It stays after it has closed, because it may resume.
  std::map<net::ConnectionId, Link> links_;
  // Of the running input.
  TimePoint now_;
};

}  // namespace pomona::engine
