// One function per operation of the HTTP API.
#pragma once

#include <boost/url/url_view.hpp>

#include "api/failover_history.hpp"
#include "api/front_end_loop.hpp"
#include "api/http_message.hpp"
#include "api/server_config.hpp"

namespace pomona::api {

struct HandlerContext {
  const ServerConfig& config;
  Backend& backend;
  FrontEndLoop& loop;
  const FailoverHistory& failovers;
};

// An authorized request. `request` and `url` are valid only until the handler returns.
struct Exchange {
  const HandlerContext& context;
  const HttpRequest& request;
  boost::urls::url_view url;
  // The decoded and validated parameter of the path, if the route has one.
  std::string path_parameter;
  Responder send_response;
};

void put_call(Exchange& exchange);
void update_call(Exchange& exchange);
void get_call(Exchange& exchange);
void delete_call(Exchange& exchange);
void list_calls(Exchange& exchange);
void get_records(Exchange& exchange);

void list_engines(Exchange& exchange);
void drain_engine(Exchange& exchange);
void resume_engine(Exchange& exchange);
void request_switchover(Exchange& exchange);
void recover_group(Exchange& exchange);
void list_groups(Exchange& exchange);
void declare_group_gone(Exchange& exchange);

void get_status(Exchange& exchange);
void stream_events(Exchange& exchange);
void get_metrics(Exchange& exchange);
void get_health(Exchange& exchange);
void get_status_page(Exchange& exchange);
void get_status_script(Exchange& exchange);

}  // namespace pomona::api
