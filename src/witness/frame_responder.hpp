#pragma once

#include <functional>

#include "port/port.hpp"

namespace pomona::witness {

using RequestHandler = std::function<Result<std::string>(Bytes request, Endpoint source)>;

// Answers one batch of the ARP requests and UDP datagrams for `local` on queue 0 of `port`. It needs no ARP cache,
// because it only ever answers. Returns whether there were any frames.
bool answer_frames(port::Port& port, Endpoint local, const RequestHandler& answer_request);

}  // namespace pomona::witness
